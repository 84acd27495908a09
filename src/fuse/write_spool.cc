#include "fuse/write_spool.h"

#include <linux/fuse.h>

#include <cstring>

#include "base/counter.h"

namespace arenafs::fuse {

Result<void> WriteSpool::push_request(ByteSpan request) {
  fuse_in_header header{};
  std::memcpy(&header, request.data(), sizeof(header));
  fuse_write_in arguments{};
  std::memcpy(&arguments, request.subspan(sizeof(header)).data(),
              sizeof(arguments));
  Summary summary{.id = header.unique};
  if ((arguments.write_flags & FUSE_WRITE_CACHE) != 0)
    summary.page_inode_id = InodeId{header.nodeid};
  ASSIGN_OR_RETURN(const uint64_t offset, file_.append_data(request));
  COUNT_EVENT("fuse.write_spooled");
  entries_.push_back({summary, offset, request.size()});
  return {};
}

Result<size_t> WriteSpool::pop_request(MutableByteSpan destination) {
  const Entry entry = entries_.front();
  const Result<void> consumed =
      file_.consume_data(entry.offset, destination.first(entry.size));
  entries_.pop_front();
  if (consumed.has_error()) return consumed.get_error();
  return entry.size;
}

}  // namespace arenafs::fuse
