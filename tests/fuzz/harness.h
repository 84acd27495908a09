#pragma once

#include <fmt/core.h>
#include <google/protobuf/message.h>
#include <google/protobuf/text_format.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"

namespace arenafs::fuzz {

using Input = google::protobuf::Message;

// Feeds inputs of one type in fuzz_inputs.proto to the production code.
struct Harness {
  std::string name;
  // Not empty. Each is accepted.
  std::vector<std::shared_ptr<const Input>> seeds;
  // Returns whether the whole input was accepted, and aborts on a defect.
  // Deterministic.
  std::function<bool(const Input&)> run_input;
};

std::vector<Harness> make_stream_harnesses();
std::vector<Harness> make_request_harnesses();
std::vector<Harness> make_replica_harnesses();
std::vector<Harness> make_lun_harnesses();
std::vector<Harness> make_preload_harnesses();

// Returns all of the above, and turns off Protobuf's log of parse errors.
const std::vector<Harness>& get_harnesses();
// Aborts on an unknown `name`.
const Harness& get_harness(std::string_view name);

// Adds an unknown field of `size_mib` MiB, so that small inputs reach the size
// limits. Does nothing if that exceeds a frame.
void add_padding(google::protobuf::Message& message, uint32_t size_mib);

// Aborts unless `text` is in the Protobuf text format.
template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  CHECK(google::protobuf::TextFormat::ParseFromString(text, &message),
        "cannot parse text={}", text);
  return message;
}

template <typename Message>
Harness make_harness(std::string name, bool (*run_input)(const Message&),
                     const std::vector<std::string>& seed_texts) {
  Harness harness{std::move(name), {}, [run_input](const Input& input) {
                    return run_input(dynamic_cast<const Message&>(input));
                  }};
  for (const std::string& text : seed_texts) {
    harness.seeds.push_back(
        std::make_shared<Message>(parse_text<Message>(text)));
  }
  return harness;
}

}  // namespace arenafs::fuzz
