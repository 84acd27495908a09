#include "fuse/spliced_reply.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <vector>

#include "base/counter.h"

namespace arenafs::fuse {

bool splice_reply(int device_descriptor, uint64_t request_id,
                  std::span<const iovec> data, PipePool::Pipe& pipe) {
  fuse_out_header header{.len = sizeof(header), .unique = request_id};
  std::vector<iovec> vectors{{&header, sizeof(header)}};
  for (const iovec& vector : data) {
    vectors.push_back(vector);
    header.len += vector.iov_len;
  }
  // Each vector can start and end with a partial page.
  if (header.len + 2 * kBlockSize * vectors.size() >
      pipe.descriptors.capacity) {
    return false;
  }
  // After a failure, this keeps the pipe from being reused.
  pipe.size = header.len;
  if (vmsplice(pipe.descriptors.write_end.get(), vectors.data(), vectors.size(),
               SPLICE_F_NONBLOCK) != header.len ||
      splice(pipe.descriptors.read_end.get(), nullptr, device_descriptor,
             nullptr, header.len, SPLICE_F_NONBLOCK) != header.len) {
    return false;
  }
  pipe.size = 0;
  COUNT_EVENT("fuse.reply_spliced");
  return true;
}

}  // namespace arenafs::fuse
