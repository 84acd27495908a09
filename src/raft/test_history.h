// An application for tests, and the checker of what all its instances observe.
#pragma once

#include <fmt/core.h>

#include <cstring>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "raft/application.h"
#include "runtime/runtime.h"

namespace arenafs::raft {

// The state after one command.
struct TestState {
  uint64_t index = 0;
  // Covers every command so far, with its position.
  uint64_t digest = 0;
};

// Outlives every process. An applied command counts as acknowledged.
class TestHistory {
 public:
  const std::vector<std::string>& get_violations() const { return violations_; }
  uint64_t get_last_index() const {
    return digests_.empty() ? 0 : digests_.rbegin()->first;
  }
  uint64_t get_last_term() const {
    return leader_terms_.empty() ? 0 : *leader_terms_.rbegin();
  }

  void check_condition(bool condition, std::string_view violation) {
    if (!condition) violations_.emplace_back(violation);
  }
  // All replicas must pass through one sequence of states.
  void record_state(TestState state) {
    if (state.index > get_last_index()) digests_[state.index] = state.digest;
    const auto iterator = digests_.find(state.index);
    if (iterator == digests_.end() || iterator->second != state.digest) {
      violations_.push_back(fmt::format("diverged at index={}", state.index));
    }
  }
  void record_extension(TestState previous_state, TestState state) {
    check_condition(state.index <= get_last_index() ||
                        previous_state.index == get_last_index(),
                    "lost an acknowledged command");
    record_state(state);
  }
  void record_leader(uint64_t term) {
    check_condition(leader_terms_.insert(term).second, "two leaders in a term");
  }

  // If not zero, each snapshot starts with a further chunk of this size.
  uint64_t snapshot_padding_size = 0;

 private:
  std::map<uint64_t, uint64_t> digests_;
  std::set<uint64_t> leader_terms_;
  std::vector<std::string> violations_;
};

class TestApplication final : public Application {
 public:
  explicit TestApplication(TestHistory& history) : history_(history) {}

  TestState get_state() const { return state_; }
  // Zero unless the application has been told that it leads.
  uint64_t get_leader_term() const { return leader_term_; }

  void reject_commands() { rejects_commands_ = true; }
  void delay_batches(Runtime& runtime, Duration delay) {
    runtime_ = &runtime;
    batch_delay_ = delay;
  }

  Task<void> prepare_to_apply() override {
    if (runtime_ != nullptr) co_await runtime_->sleep_for(batch_delay_);
  }
  Result<void> check_command(std::string_view /*command*/) const override {
    if (!rejects_commands_) return {};
    return Error{ErrorCode::kNotSupported, "unsupported command"};
  }
  void apply_command(LogPosition position, std::string_view command) override {
    history_.check_condition(leader_term_ == 0 || leader_term_ == position.term,
                             "a leader applied a command of another term");
    history_.check_condition(!is_discarded_, "applied to a discarded state");
    const TestState previous_state = state_;
    state_ = {position.index,
              compute_checksum(to_bytes(command),
                               state_.digest + position.term + position.index)};
    history_.record_extension(previous_state, state_);
  }
  std::unique_ptr<SnapshotSource> begin_snapshot() override {
    history_.check_condition(!is_discarded_, "snapshot of a discarded state");
    return std::make_unique<Source>(state_, history_.snapshot_padding_size);
  }
  Task<void> discard_state() override {
    state_ = {};
    is_discarded_ = true;
    co_return;
  }
  std::unique_ptr<SnapshotSink> begin_restore(uint64_t /*index*/) override {
    history_.check_condition(state_.index == 0, "restored beside a state");
    return std::make_unique<Sink>(*this);
  }
  void on_leadership_gained(uint64_t term) override {
    history_.check_condition(leader_term_ == 0, "gained leadership twice");
    history_.record_leader(leader_term_ = term);
  }
  void on_leadership_lost() override { leader_term_ = 0; }

 private:
  // Yields the state one byte at a time.
  class Source final : public SnapshotSource {
   public:
    Source(TestState state, uint64_t padding_size)
        : bytes_(to_string_view(std::as_bytes(std::span(&state, 1)))),
          padding_(padding_size, ' ') {}
    std::optional<std::string> read_chunk() override {
      if (!padding_.empty()) return std::exchange(padding_, {});
      if (offset_ == bytes_.size()) return std::nullopt;
      return bytes_.substr(offset_++, 1);
    }

   private:
    std::string bytes_;
    std::string padding_;
    size_t offset_ = 0;
  };

  class Sink final : public SnapshotSink {
   public:
    explicit Sink(TestApplication& application) : application_(application) {}
    ChunkInstaller decode_chunk(std::string_view chunk) override {
      return [this, chunk] {
        if (chunk.size() <= sizeof(TestState)) bytes_ += chunk;
        return Result<void>();
      };
    }
    Result<void> install_state() override {
      TestState& state = application_.state_;
      CHECK(bytes_.size() == sizeof(state) && application_.leader_term_ == 0);
      std::memcpy(&state, bytes_.data(), sizeof(state));
      application_.is_discarded_ = false;
      if (state.index > 0) application_.history_.record_state(state);
      return {};
    }

   private:
    TestApplication& application_;
    std::string bytes_;
  };

  TestHistory& history_;
  TestState state_;
  uint64_t leader_term_ = 0;
  bool is_discarded_ = false;
  bool rejects_commands_ = false;
  Runtime* runtime_ = nullptr;
  Duration batch_delay_{};
};

}  // namespace arenafs::raft
