#include "tests/simulation/array_checker.h"

#include <cstring>

#include "protocol/extent_format.h"

namespace arenafs {
namespace {

bool are_equal(ByteSpan left, ByteSpan right) {
  return to_string_view(left) == to_string_view(right);
}

bool has_valid_checksums(const proto::Extent& extent, ByteSpan contents) {
  const ChecksumTable table =
      compute_table_entries(ExtentFormat::kKeyed, extent.nonce(),
                            contents.first(extent.data_length()));
  const ByteSpan table_bytes = std::as_bytes(std::span(table));
  return compute_root_checksum(extent, table) == extent.root_checksum() &&
         are_equal(table_bytes,
                   contents.subspan(extent.data_length(), table_bytes.size()));
}

}  // namespace

void ArrayChecker::register_lun(const proto::Lun& lun) {
  luns_[LunId{lun.lun_id()}].first_arena_offset = lun.first_arena_offset();
}

ArrayChecker::Grant* ArrayChecker::find_grant(uint64_t address,
                                              uint64_t length) {
  for (auto& [epoch, grant] : grants_by_epoch_) {
    if (grant.ranges.contains(address, length)) return &grant;
  }
  return nullptr;
}

bool ArrayChecker::overlaps_referenced_extent(uint64_t address,
                                              uint64_t length) const {
  const auto next = reference_counts_by_address_.lower_bound(address + length);
  if (next == reference_counts_by_address_.begin()) return false;
  const uint64_t start = std::prev(next)->first;
  return start + get_footprint(data_lengths_by_address_.at(start)) > address;
}

Buffer ArrayChecker::read_intended_contents(uint64_t address, uint64_t length) {
  Buffer contents = Buffer::allocate(length);
  luns_[get_lun_id(address)].intended_contents.read(get_lun_offset(address),
                                                    contents.get_span());
  return contents;
}

void ArrayChecker::check_single_content(Grant& grant, uint64_t address,
                                        ByteSpan data) {
  for (uint64_t offset = 0; offset + kBlockSize <= data.size();
       offset += kBlockSize) {
    // Not a CRC: that is constant for data that its own CRC follows.
    const uint64_t checksum = std::hash<std::string_view>()(
        to_string_view(data.subspan(offset, kBlockSize)));
    if (grant.block_checksums.emplace(address + offset, checksum)
            .first->second != checksum) {
      violations_.report(
          "I2: address={:#x} got two contents in one grant of generation={}",
          address + offset, grant.generation);
      return;
    }
  }
}

void ArrayChecker::observe_write(uint64_t address, uint64_t length,
                                 ByteSpan data) {
  Lun& lun = luns_[get_lun_id(address)];
  const uint64_t offset = get_lun_offset(address);
  if (lun.is_removed || offset + length <= lun.first_arena_offset) return;

  // A delayed retry may repeat the committed bytes.
  if (overlaps_referenced_extent(address, length) &&
      !are_equal(data, read_intended_contents(address, length).get_span())) {
    violations_.report(
        "I1: a write of length={} at address={:#x} changed a committed extent",
        length, address);
  }
  if (Grant* grant = find_grant(address, length)) {
    check_single_content(*grant, address, data);
  } else {
    violations_.report(
        "P3/I4: a write of length={} at address={:#x} is in no unconfirmed "
        "grant",
        length, address);
  }
  lun.intended_contents.write(offset, Buffer::copy_from(data));
  lun.intended_contents.sync(lun.intended_contents.get_change_count());
}

void ArrayChecker::open_grant(const proto::Grant& grant, bool is_for_discards) {
  Grant record{.generation = Generation{grant.generation()}};
  for (const proto::Range& range : grant.ranges()) {
    bool is_in_use =
        overlaps_referenced_extent(range.address(), range.length());
    for (const auto& [epoch, other] : grants_by_epoch_) {
      // A late write of an unfenced server only leaves another orphan there.
      if (is_for_discards && other.is_confirmed) continue;
      for (const auto& [start, end] : other.ranges.get_ranges()) {
        is_in_use |=
            start < range.address() + range.length() && range.address() < end;
      }
    }
    if (is_in_use) {
      violations_.report(
          "I5: grant epoch={} has the range at address={:#x}, which is "
          "referenced or in an unconfirmed grant",
          grant.epoch(), range.address());
    }
    record.ranges.insert(range.address(), range.length());
  }
  record.uncommitted_ranges = record.ranges;
  grants_by_epoch_.emplace(grant.epoch(), std::move(record));
}

void ArrayChecker::revoke_grants(uint64_t log_index, Generation generation,
                                 uint64_t epoch) {
  for (auto& [grant_epoch, grant] : grants_by_epoch_) {
    if (grant.generation == generation && grant.revocation_index == 0 &&
        (epoch == 0 || epoch == grant_epoch)) {
      grant.revocation_index = log_index;
    }
  }
}

void ArrayChecker::remove_ended_grants() {
  std::erase_if(grants_by_epoch_, [](const auto& entry) {
    return entry.second.is_confirmed &&
           entry.second.unfenced_incarnations.empty();
  });
}

void ArrayChecker::confirm_lun(LunId lun_id, uint64_t log_index) {
  for (auto& [epoch, grant] : grants_by_epoch_) {
    grant.is_confirmed |= grant.revocation_index != 0 &&
                          grant.revocation_index <= log_index &&
                          grant.get_lun() == lun_id;
  }
  remove_ended_grants();
}

void ArrayChecker::set_unfenced_writers(
    LunId lun_id, const std::set<uint64_t>& incarnations) {
  const std::set<uint64_t> previous =
      std::exchange(luns_[lun_id].unfenced_incarnations, incarnations);
  for (auto& [epoch, grant] : grants_by_epoch_) {
    if (grant.get_lun() != lun_id) continue;
    std::erase_if(grant.unfenced_incarnations, [&](uint64_t incarnation) {
      return !incarnations.contains(incarnation);
    });
    for (const uint64_t incarnation : incarnations) {
      if (!grant.is_confirmed && !previous.contains(incarnation)) {
        grant.unfenced_incarnations.insert(incarnation);
      }
    }
  }
  remove_ended_grants();
}

void ArrayChecker::confirm_fence(Generation generation) {
  std::erase_if(grants_by_epoch_, [&](const auto& entry) {
    return entry.second.generation == generation;
  });
}

void ArrayChecker::check_durability(const proto::Extent& extent,
                                    ByteSpan contents) {
  const Buffer durable_contents = Buffer::allocate(contents.size());
  find_lun_(get_lun_id(extent.address()))
      ->read_durable(get_lun_offset(extent.address()),
                     durable_contents.get_span());
  if (!are_equal(contents, durable_contents.get_span())) {
    violations_.report(
        "I3: the extent at address={:#x} was committed before it was durable",
        extent.address());
  }
}

Buffer ArrayChecker::check_new_extent(Generation generation,
                                      const proto::Extent& extent) {
  const uint64_t address = extent.address();
  const uint64_t footprint = get_footprint(extent.data_length());
  Grant* grant = find_grant(address, footprint);
  if (grant == nullptr || grant->generation != generation ||
      grant->revocation_index != 0 ||
      !grant->uncommitted_ranges.contains(address, footprint)) {
    violations_.report(
        "I6: the extent at address={:#x} is not in an unused part of an open "
        "grant of generation={}",
        address, generation);
  } else {
    grant->uncommitted_ranges.erase(address, footprint);
  }
  const Buffer contents = read_intended_contents(address, footprint);
  if (!has_valid_checksums(extent, contents.get_span())) {
    violations_.report(
        "I3: the bytes written at address={:#x} do not match the committed "
        "extent",
        address);
  } else if (!is_damaged_) {
    check_durability(extent, contents.get_span());
  }
  data_lengths_by_address_[address] = extent.data_length();
  return contents.get_slice(0, extent.data_length());
}

Content ArrayChecker::commit_extent(Generation generation,
                                    const proto::Extent& extent) {
  const Buffer data = check_new_extent(generation, extent);
  const uint64_t extent_id = addresses_by_id_.size() + 1;
  addresses_by_id_[extent_id] = extent.address();
  ids_by_address_[extent.address()] = extent_id;
  return Content::decode(data.get_span(), extent_id);
}

void ArrayChecker::move_extent(Generation generation,
                               const proto::MoveExtent& move) {
  const uint64_t source = move.source().address();
  const uint64_t target = move.target().address();
  const Buffer data = check_new_extent(generation, move.target());
  const Buffer expected = read_intended_contents(source, data.size());
  // The checks of reads fail if a file needs these bytes.
  for (const proto::Damage& damage : move.damages())
    std::memset(expected.data() + damage.extent_offset(), 0, damage.length());
  if (!are_equal(data.get_span(), expected.get_span())) {
    violations_.report("P4: the move from address={:#x} changed the data",
                       source);
  }
  has_moved_extent_ = true;
  const uint64_t extent_id = ids_by_address_.at(source);
  addresses_by_id_[extent_id] = target;
  ids_by_address_[target] = extent_id;
  if (const auto count = reference_counts_by_address_.extract(source))
    reference_counts_by_address_[target] = count.mapped();
  for (auto& [inode_id, addresses] : addresses_by_inode_) {
    if (addresses.erase(source) > 0) addresses.insert(target);
  }
}

void ArrayChecker::remove_lun(LunId lun_id) {
  for (const auto& [address, count] : reference_counts_by_address_) {
    if (get_lun_id(address) != lun_id) continue;
    violations_.report("P1: the removed lun_id={} holds address={:#x}", lun_id,
                       address);
  }
  luns_[lun_id].is_removed = true;
  std::erase_if(grants_by_epoch_, [&](const auto& entry) {
    return entry.second.get_lun() == lun_id;
  });
}

void ArrayChecker::set_references(InodeId inode_id, const Content& content) {
  std::set<uint64_t> addresses;
  for (const Run& run : content.get_runs()) {
    if (run.extent_id != 0)
      addresses.insert(addresses_by_id_.at(run.extent_id));
  }
  for (const uint64_t address : addresses) {
    ++reference_counts_by_address_[address];
  }
  for (const uint64_t address :
       std::exchange(addresses_by_inode_[inode_id], addresses)) {
    if (--reference_counts_by_address_[address] == 0) {
      reference_counts_by_address_.erase(address);
    }
  }
}

std::map<uint64_t, uint64_t> ArrayChecker::get_referenced_extents() const {
  std::map<uint64_t, uint64_t> extents;
  for (const auto& [address, count] : reference_counts_by_address_) {
    extents[address] = data_lengths_by_address_.at(address);
  }
  return extents;
}

}  // namespace arenafs
