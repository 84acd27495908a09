#include "tests/fuzz/harness.h"

#include <algorithm>

#include "net/rpc.h"

namespace arenafs::fuzz {

const std::vector<Harness>& get_harnesses() {
  static const std::vector<Harness> harnesses = [] {
    google::protobuf::SetLogHandler(nullptr);
    std::vector<Harness> all_harnesses;
    for (const auto make_group :
         {make_stream_harnesses, make_request_harnesses, make_replica_harnesses,
          make_lun_harnesses, make_preload_harnesses}) {
      std::ranges::move(make_group(), std::back_inserter(all_harnesses));
    }
    return all_harnesses;
  }();
  return harnesses;
}

const Harness& get_harness(std::string_view name) {
  const auto harness = std::ranges::find(get_harnesses(), name, &Harness::name);
  CHECK(harness != get_harnesses().end(), "no harness has name={}", name);
  return *harness;
}

void add_padding(google::protobuf::Message& message, uint32_t size_mib) {
  constexpr int kUnknownFieldNumber = 1000;
  if (size_mib == 0 || size_mib * kMiB >= kMaxMessageSize) return;
  message.GetReflection()
      ->MutableUnknownFields(&message)
      ->AddLengthDelimited(kUnknownFieldNumber)
      ->resize(size_mib * kMiB);
}

}  // namespace arenafs::fuzz
