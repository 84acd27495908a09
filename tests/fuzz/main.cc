// The entry points of libFuzzer. ARENAFS_FUZZ_HARNESS names the harness;
// without it, the program lists the names.
#include <cstdlib>
#include <cstring>

#include "tests/fuzz/harness.h"
#include "tests/fuzz/mutator.h"

namespace arenafs::fuzz {
namespace {

const Harness& get_selected_harness() {
  static const Harness& harness = []() -> const Harness& {
    const char* name = std::getenv("ARENAFS_FUZZ_HARNESS");
    if (name != nullptr) return get_harness(name);
    for (const Harness& known : get_harnesses()) fmt::print("{}\n", known.name);
    std::exit(EXIT_SUCCESS);
  }();
  return harness;
}

// Returns null if `data` is malformed.
std::unique_ptr<Input> parse_input(const uint8_t* data, size_t size) {
  std::unique_ptr<Input> input(get_selected_harness().seeds.front()->New());
  if (!input->ParseFromArray(data, static_cast<int>(size))) return nullptr;
  return input;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines the names.
extern "C" {

size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  get_selected_harness();
  return 0;
}

// With ARENAFS_FUZZ_PRINT set, prints each input in the text format first.
int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::unique_ptr<Input> input = parse_input(data, size);
  if (input == nullptr) return 0;
  if (std::getenv("ARENAFS_FUZZ_PRINT") != nullptr) {
    fmt::print(stderr, "{}\n", input->ShortDebugString());
  }
  get_selected_harness().run_input(*input);
  return 0;
}

// The seeds enter the corpus through this function. libFuzzer's own mutations
// contribute the operands of the comparisons that it has traced.
size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size,
                               unsigned int seed) {
  Random random(seed);
  if (random.get_bool(0.2)) return LLVMFuzzerMutate(data, size, max_size);
  std::unique_ptr<Input> input = parse_input(data, size);
  if (input == nullptr || size == 0 || random.get_bool(0.05)) {
    const Input& seed_input =
        *random.pick_element(get_selected_harness().seeds);
    input.reset(seed_input.New());
    input->CopyFrom(seed_input);
  }
  mutate_message(*input, random);
  if (!input->SerializeToArray(data, static_cast<int>(max_size))) return size;
  return input->ByteSizeLong();
}

}  // extern "C"
// NOLINTEND(readability-identifier-naming)

}  // namespace arenafs::fuzz
