// The ioctl(2) commands of the preload library. See
// shared_cache/file_control.h.
#include <cstring>

#include "fuse/operations/operations.h"
#include "fuse/shared_reads/block_loader.h"

namespace arenafs::fuse {
namespace {

// Returns false if `input` is no Argument.
template <typename Argument>
bool start_command(Task<Result<void>> (*handler)(Request, OpenHandle&,
                                                 Argument),
                   Request request, OpenHandle& handle, ByteSpan input) {
  Argument argument;
  if (input.size() != sizeof(argument)) return false;
  std::memcpy(&argument, input.data(), sizeof(argument));
  request.start_handler(handler(request, handle, argument));
  return true;
}

bool dispatch_command(unsigned command, Request request, OpenHandle& handle,
                      ByteSpan input) {
  switch (command) {
    case shared_cache::kAttachCommand:
      return start_command(attach_block_cache, request, handle, input);
    case shared_cache::kLoadCommand:
      return start_command(load_blocks, request, handle, input);
    default:
      return false;
  }
}

void dispatch_ioctl(fuse_req_t raw_request, fuse_ino_t /*inode*/,
                    unsigned command, void* /*address*/, fuse_file_info* info,
                    unsigned flags, const void* input, size_t input_size,
                    size_t /*output_size*/) {
  const bool is_started =
      (flags & FUSE_IOCTL_DIR) == 0 &&
      _IOC_TYPE(command) == shared_cache::kControlType &&
      dispatch_command(command, Request(raw_request), get_handle(*info),
                       {static_cast<const std::byte*>(input), input_size});
  if (!is_started) fuse_reply_err(raw_request, ENOTTY);
}

}  // namespace

void add_ioctl_operations(fuse_lowlevel_ops& operations) {
  operations.ioctl = dispatch_ioctl;
}

}  // namespace arenafs::fuse
