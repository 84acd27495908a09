// The listing of directories. An offset is the cookie of the preceding entry,
// or one of short_offsets.h.
#include "client/session/snapshot_inodes.h"
#include "fuse/operations/operations.h"

namespace arenafs::fuse {
namespace {

// The kernel's format of a list of entries.
class EntryBuffer {
 public:
  EntryBuffer(fuse_req_t request, size_t capacity)
      : request_(request), buffer_(Buffer::allocate(capacity)) {}

  // Returns false if the entry does not fit.
  bool add_entry(const char* name, uint64_t inode_id, mode_t mode,
                 uint64_t offset) {
    struct stat status {};
    status.st_ino = inode_id;
    status.st_mode = mode;
    const size_t free_size = buffer_.size() - size_;
    const size_t entry_size = fuse_add_direntry(
        request_, data() + size_, free_size, name, &status, offset);
    if (entry_size > free_size) return false;
    size_ += entry_size;
    return true;
  }

  char* data() const { return reinterpret_cast<char*>(buffer_.data()); }
  size_t size() const { return size_; }

 private:
  fuse_req_t request_;
  Buffer buffer_;
  size_t size_ = 0;
};

bool has_entries_after(const ListedPage& listed, uint64_t cookie) {
  return !listed.page.entries.empty() && listed.cookie <= cookie &&
         cookie < listed.page.entries.back().cookie();
}

// Returns a page with the entries that follow `cookie`.
Task<Result<std::shared_ptr<const ListedPage>>> read_page(
    FileSystem& file_system, const OpenHandle& handle, uint64_t cookie) {
  const auto* cached = file_system.listed_pages.find(&handle);
  // After rewinddir the listing must be current.
  if (cookie != 0 && cached != nullptr && has_entries_after(**cached, cookie)) {
    co_return *cached;
  }
  const auto listed = std::make_shared<ListedPage>();
  listed->cookie = cookie > kParentCookie ? cookie : 0;
  CO_ASSIGN_OR_RETURN(listed->page, co_await file_system.client.list_directory(
                                        handle.inode_id, listed->cookie));
  uint64_t heap_size = 0;
  for (const proto::DirectoryEntry& entry : listed->page.entries) {
    heap_size += 2 * sizeof(entry) + sizeof(std::string) + entry.name().size();
  }
  file_system.listed_pages.insert(&handle, listed, heap_size);
  co_return listed;
}

Task<Result<uint64_t>> convert_offset(Request request, OpenHandle& handle,
                                      uint64_t offset) {
  FileSystem& file_system = request.get_file_system();
  if (!std::exchange(handle.is_listed, true)) {
    const pid_t thread_id = request.get_context().pid;
    bool can_be_32_bit = false;
    const auto inspect = [&] {
      can_be_32_bit = can_be_32_bit_process(thread_id);
    };
    co_await file_system.runtime.run_unlocked(/*byte_count=*/0, inspect);
    handle.has_short_offsets = can_be_32_bit;
  }
  if (!ShortOffsets::is_short(offset)) co_return offset;
  const std::optional<uint64_t> cookie =
      file_system.short_offsets.find_cookie(offset);
  if (cookie) co_return *cookie;
  co_return make_error(ErrorCode::kInvalidArgument,
                       "offset={} is not from a recent listing", offset);
}

// Returns the cookie of the first entry after `cookie`, or UINT64_MAX.
Task<Result<uint64_t>> read_next_cookie(Client& client, InodeId inode_id,
                                        uint64_t cookie) {
  CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                      co_await client.list_directory(inode_id, cookie));
  co_return page.entries.empty() ? UINT64_MAX : page.entries.front().cookie();
}

// A page can fill several replies. The kernel serializes the reads of a handle.
Task<Result<void>> read_directory(Request request, fuse_ino_t /*inode*/,
                                  size_t capacity, off_t offset,
                                  fuse_file_info info) {
  OpenHandle& handle = get_handle(info);
  CO_ASSIGN_OR_RETURN(const uint64_t cookie,
                      co_await convert_offset(request, handle, offset));
  CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<const ListedPage> listed,
      co_await read_page(request.get_file_system(), handle, cookie));

  EntryBuffer buffer(request.get(), capacity);
  if (cookie < kSelfCookie) {
    buffer.add_entry(".", to_integer(handle.inode_id), S_IFDIR, kSelfCookie);
  }
  // In a snapshot, ".." is the last entry: Samba's shadow_copy2 ends a listing
  // at the first entry that has no previous version.
  const bool is_parent_last = is_snapshot_inode(handle.inode_id);
  if (is_parent_last && cookie == kParentCookie) {
    co_await request.reply(fuse_reply_buf, buffer.data(), buffer.size());
    co_return {};
  }
  const std::vector<proto::DirectoryEntry>& entries = listed->page.entries;
  if (is_parent_last ? entries.empty() : cookie < kParentCookie) {
    buffer.add_entry("..", to_integer(listed->page.parent_id), S_IFDIR,
                     kParentCookie);
  }
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    if (entry->cookie() <= cookie) continue;
    uint64_t next_offset = entry->cookie();
    if (handle.has_short_offsets || ShortOffsets::is_short(next_offset)) {
      uint64_t next_cookie = 0;
      if (entry + 1 != entries.end()) {
        next_cookie = entry[1].cookie();
      } else {
        CO_ASSIGN_OR_RETURN(next_cookie, co_await read_next_cookie(
                                             request.get_client(),
                                             handle.inode_id, entry->cookie()));
      }
      next_offset = request.get_file_system().short_offsets.get_offset(
          entry->cookie(), next_cookie);
    }
    if (!buffer.add_entry(entry->name().c_str(), entry->inode_id(),
                          entry->mode(), next_offset)) {
      break;
    }
  }
  co_await request.reply(fuse_reply_buf, buffer.data(), buffer.size());
  co_return {};
}

}  // namespace

// Directory changes are durable when acknowledged, so there is no fsyncdir.
void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.readdir = dispatch<read_directory>;
}

}  // namespace arenafs::fuse
