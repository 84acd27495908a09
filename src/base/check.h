#pragma once

#include <fmt/core.h>

#include <string_view>

namespace arenafs {

[[noreturn]] void abort_on_failed_check(const char* file, int line,
                                        const char* condition,
                                        std::string_view message = {});

}  // namespace arenafs

// CHECK(condition[, format, arguments...]) aborts on a programming error, in
// release builds too. Never apply it to disk contents or network input.
#define CHECK(condition, ...)              \
  (static_cast<bool>(condition)            \
       ? void()                            \
       : ::arenafs::abort_on_failed_check( \
             __FILE__, __LINE__,           \
             #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
