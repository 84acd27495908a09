// Starts a block server on a label and a reserved area, beside a leader.
#include "base/checksum.h"
#include "block_server/records/records.h"
#include "tests/fuzz/damage.h"
#include "tests/fuzz/harness.h"
#include "tests/fuzz/servers.h"

namespace arenafs::fuzz {
namespace {

// The checksum follows the magic number and covers the rest of the block.
void recompute_checksum(MutableByteSpan block) {
  constexpr size_t kChecksumOffset = 8;
  const uint64_t checksum =
      compute_checksum(block.subspan(kChecksumOffset + sizeof(checksum)));
  std::memcpy(block.data() + kChecksumOffset, &checksum, sizeof(checksum));
}

void write_record(SimulatedFile& file, uint64_t offset, const Input& message,
                  const Damage& damage) {
  const Result<Buffer> block = block::encode_record(message);
  if (block.has_error()) return;
  file.write(offset,
             apply_damage(damage, block.get_value(), recompute_checksum));
}

bool run_lun(const LunInput& input) {
  Servers servers;
  SimulatedFile& file =
      *servers.get_simulation().get_disk("block").find_file("/lun");
  write_record(file, block::kLabelOffset, input.label(), input.label_damage());
  write_record(file, block::get_progress_offset(0),
               input.even_copy().progress(), input.even_copy().damage());
  write_record(file, block::get_progress_offset(1), input.odd_copy().progress(),
               input.odd_copy().damage());
  file.set_size(std::min<uint64_t>(input.file_size(), INT64_MAX));
  return servers.start_block_server() && servers.start_replica() &&
         servers.wait_until_lun_open();
}

}  // namespace

std::vector<Harness> make_lun_harnesses() {
  return {make_harness("lun", run_lun, {R"(
      label <volume_id: 'fuzz' uuid: 7 size: 0x400000 arena_count: 2
             first_arena_offset: 0x200000 arena_size: 0x100000>
      label_damage <edits <offset: 20>>
      even_copy <progress <uuid: 7> damage <edits <offset: 24>>>
      odd_copy <progress <uuid: 7 sequence: 1 claimed_term: 1>>
      file_size: 0x400000)"})};
}

}  // namespace arenafs::fuzz
