#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <string>

#include "base/units.h"

namespace arenafs::block {

enum class TrafficClass { kPriorityRead, kShortRead, kRead, kWrite, kScrub };
inline constexpr std::array<uint64_t, 5> kTrafficWeights = {128, 8, 4, 2, 1};

struct DiskRequest {
  TrafficClass traffic_class = TrafficClass::kScrub;
  uint64_t size = 0;
  std::string_view member_name;
};

// Serves the classes by weighted bytes, and the members of a class equally. See
// journal/fair-disk-queue.md.
template <typename Value>
class FairQueue {
 public:
  bool is_empty() const { return size_ == 0; }

  void push(const DiskRequest& request, Value value) {
    const auto index = static_cast<size_t>(request.traffic_class);
    ClassQueue& queue = queues_[index];
    queue.start_tag = std::max(queue.start_tag, served_tag_);
    const uint64_t cost = std::max(request.size, kMinCost);
    uint64_t& tag = queue.member_tags[std::string(request.member_name)];
    tag = std::max(tag, queue.served_tag) + cost;
    queue.entries.emplace(
        tag, std::pair(cost * kTrafficWeights[0] / kTrafficWeights[index],
                       std::move(value)));
    ++size_;
  }

  // Removes the next value of the classes for which `is_eligible` is true.
  std::optional<Value> pop(auto is_eligible) {
    ClassQueue* next = nullptr;
    for (size_t index = 0; index < queues_.size(); ++index) {
      ClassQueue& queue = queues_[index];
      if (queue.entries.empty() ||
          !is_eligible(static_cast<TrafficClass>(index)))
        continue;
      // A class earns no credit while it is ineligible.
      queue.start_tag = std::max(queue.start_tag, served_tag_);
      if (next == nullptr || queue.start_tag < next->start_tag) next = &queue;
    }
    if (next == nullptr) return std::nullopt;
    ClassQueue& queue = *next;
    auto entry = queue.entries.extract(queue.entries.begin());
    queue.served_tag = entry.key();
    served_tag_ = queue.start_tag;
    queue.start_tag += entry.mapped().first;
    if (queue.entries.empty()) queue.member_tags.clear();
    --size_;
    return std::move(entry.mapped().second);
  }

 private:
  // The fixed cost of a disk call, in bytes.
  static constexpr uint64_t kMinCost = 64 * kKiB;

  struct ClassQueue {
    // The weighted cost and the value, by finish tag.
    std::multimap<uint64_t, std::pair<uint64_t, Value>> entries;
    std::map<std::string, uint64_t> member_tags;
    uint64_t served_tag = 0;
    // Orders the classes.
    uint64_t start_tag = 0;
  };

  std::array<ClassQueue, kTrafficWeights.size()> queues_;
  uint64_t served_tag_ = 0;
  size_t size_ = 0;
};

}  // namespace arenafs::block
