// The life cycle of a generation: live, then fenced, then released and
// confirmed in either order. After both it is retired, and kept only for status
// reports.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/result.h"
#include "metadata/context.h"

namespace arenafs::metadata {

// Beyond this count, the oldest retired generations are forgotten, except
// those that keep a name from joining.
inline constexpr size_t kMaxRetiredMemberCount = 4096;

// Returns null unless `generation` is live.
const MemberRow* find_live_member(const State& state, Generation generation);
std::optional<Generation> find_latest_generation(const State& state,
                                                 const std::string& name);

// Returns kNotPermitted if an administrator has retired `name`.
Result<void> check_name_not_retired(const State& state,
                                    const std::string& name);

std::set<std::string> list_retired_names(const State& state);
// Retires exactly `names`. Requires that no member is live, and that the log
// index is the base of a store epoch.
void replace_retired_names(Context& context,
                           const std::set<std::string>& names);

// Adds a live member under a new generation, after the previous one of its name
// has been fenced.
Generation insert_member(Context& context, MemberRow member);

// Fences a live member, and records the fence and the files that it was
// writing.
void fence_member(Context& context, Generation generation,
                  std::string_view cause);
// Fences and releases a live member without recording any event.
void remove_member(Context& context, Generation generation);
// Frees the write leases and locks of a fenced, unreleased member.
void release_member(Context& context, Generation generation);
// Confirms the fences that every LUN enforces.
void confirm_fences(Context& context);

}  // namespace arenafs::metadata
