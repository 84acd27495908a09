#include "fuse/truncation_proofs.h"

#include <algorithm>

namespace arenafs::fuse {

size_t TruncationProofs::issue_token(InodeId inode_id) {
  Record record = get_record(inode_id);
  record.tokens.push_back(kMinToken + issued_token_count_++ % kTokenCount);
  set_record(inode_id, record);
  return record.tokens.back();
}

void TruncationProofs::cancel_token(InodeId inode_id, size_t token) {
  Record record = get_record(inode_id);
  const auto position = std::ranges::find(record.tokens, token);
  if (position == record.tokens.end()) return;
  record.tokens.erase(position);
  set_record(inode_id, record);
}

bool TruncationProofs::record_removal(InodeId inode_id) {
  Record record = get_record(inode_id);
  record.has_removal = true;
  set_record(inode_id, record);
  return !record.tokens.empty();
}

bool TruncationProofs::has_removal(InodeId inode_id) {
  return get_record(inode_id).has_removal;
}

TruncationProofs::Proof TruncationProofs::consume_proof(InodeId inode_id) {
  const Record record = get_record(inode_id);
  records_.erase(inode_id);
  if (!record.has_removal) return Proof::kNone;
  return record.tokens.size() == 1 ? Proof::kRemovalAfterOneQuery
                                   : Proof::kRemovalAfterTwoQueries;
}

TruncationProofs::Record TruncationProofs::get_record(InodeId inode_id) {
  const Record* record = records_.find(inode_id);
  return record == nullptr ? Record() : *record;
}

void TruncationProofs::set_record(InodeId inode_id, const Record& record) {
  if (record.tokens.empty()) {
    records_.erase(inode_id);
  } else {
    records_.insert(inode_id, record, record.tokens.size() * sizeof(size_t));
  }
}

}  // namespace arenafs::fuse
