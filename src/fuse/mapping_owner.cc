#include "fuse/mapping_owner.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// No lock of a program reaches this offset.
proto::FileLock make_owner_lock() {
  constexpr uint64_t kOwnerLockOffset = uint64_t{1} << 63;
  proto::FileLock lock;
  lock.set_type(proto::FileLock::EXCLUSIVE);
  lock.set_first_offset(kOwnerLockOffset);
  lock.set_last_offset(kOwnerLockOffset);
  return lock;
}

bool have_overlap(const proto::FileLock& first, const proto::FileLock& second) {
  return first.first_offset() <= second.last_offset() &&
         second.first_offset() <= first.last_offset();
}

// Each user of an LMDB database keeps a shared lock on the first byte of its
// lock file. That file has mutexes, whose waiters no other kernel can wake.
Task<bool> is_lmdb_open(Client& client, FileHandle* handle,
                        proto::FileLock lock) {
  constexpr uint32_t kLmdbMagic = 0xBEEFC0DE;
  if (lock.type() != proto::FileLock::SHARED || lock.last_offset() != 0)
    co_return false;
  const Result<BufferList> data =
      co_await client.read(handle, 0, sizeof(kLmdbMagic));
  co_return !data.has_error() && data.get_value().size() == 1 &&
      std::ranges::equal(data.get_value()[0].get_span(),
                         std::as_bytes(std::span(&kLmdbMagic, 1)));
}

}  // namespace

Task<Result<void>> MappingOwner::claim_file(InodeId inode_id,
                                            proto::FileLock lock) {
  const std::shared_ptr<File> file = find_nested_file(inode_id, lock);
  if (!file) co_return {};
  co_return co_await acquire_ownership(inode_id, file);
}

Task<Result<void>> MappingOwner::acquire_ownership(InodeId inode_id,
                                                   std::shared_ptr<File> file) {
  const Semaphore::Permit permit = co_await file->claim_mutex.acquire();
  if (is_owner(*file)) co_return {};
  co_await close_handle(*file);
  // A handle of a program can be closed before the others.
  const Generation generation = client_.get_generation();
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await client_.open_file(inode_id, OpenMode()));
  const Result<void> locked =
      co_await client_.set_lock(opened.handle, make_owner_lock(), nullptr);
  file->handle = opened.handle;
  file->generation = locked.has_error() ? Generation{} : generation;
  if (locked.has_error()) co_await close_handle(*file);
  co_return locked;
}

Task<Result<void>> MappingOwner::check_lock(InodeId inode_id,
                                            FileHandle* handle,
                                            proto::FileLock lock) {
  std::shared_ptr<File> file = find_nested_file(inode_id, lock);
  const bool is_lmdb = co_await is_lmdb_open(client_, handle, lock);
  if (is_lmdb) {
    file = files_.try_emplace(inode_id, std::make_shared<File>(scheduler_))
               .first->second;
    const Result<void> acquired = co_await acquire_ownership(inode_id, file);
    if (!acquired.has_error(ErrorCode::kWouldBlock)) co_return acquired;
  } else {
    if (!file || is_owner(*file)) co_return {};
    // The store finds no conflict with a claim of this mount.
    CO_ASSIGN_OR_RETURN(const proto::FileLock conflict,
                        co_await client_.test_lock(handle, make_owner_lock()));
    if (conflict.type() == proto::FileLock::UNLOCKED) co_return {};
  }
  COUNT_EVENT("fuse.shared_memory_refused");
  if (!std::exchange(file->has_warned, true)) {
    spdlog::warn(
        "refusing locks of inode_id={} with ENOLCK: another mount uses its "
        "mapping as shared memory, as LMDB and SQLite in WAL mode do",
        inode_id);
  }
  co_return make_error(ErrorCode::kTooManyLocks,
                       "another mount uses inode_id={} as shared memory",
                       inode_id);
}

void MappingOwner::record_lock(InodeId inode_id, const proto::FileLock& lock) {
  if (lock.is_flock()) return;
  const bool is_tracked = lock.type() == proto::FileLock::SHARED &&
                          lock.last_offset() - lock.first_offset() + 1 <
                              static_cast<uint64_t>(getpagesize());
  if (!is_tracked && !files_.contains(inode_id)) return;
  std::shared_ptr<File>& file = files_[inode_id];
  if (!file) file = std::make_shared<File>(scheduler_);
  std::vector<proto::FileLock>& locks = file->shared_locks[lock.owner()];
  std::erase_if(locks, [&](const proto::FileLock& held_lock) {
    return have_overlap(held_lock, lock);
  });
  if (is_tracked) locks.push_back(lock);
  if (locks.empty()) file->shared_locks.erase(lock.owner());
}

Task<void> MappingOwner::remove_inode(InodeId inode_id) {
  const auto node = files_.extract(inode_id);
  if (!node.empty()) co_await close_handle(*node.mapped());
}

std::shared_ptr<MappingOwner::File> MappingOwner::find_nested_file(
    InodeId inode_id, const proto::FileLock& lock) const {
  const auto file = files_.find(inode_id);
  if (file == files_.end() || lock.is_flock()) return nullptr;
  const auto locks = file->second->shared_locks.find(lock.owner());
  const bool is_nested =
      locks != file->second->shared_locks.end() &&
      std::ranges::any_of(locks->second, [&](const proto::FileLock& held_lock) {
        return !have_overlap(held_lock, lock);
      });
  return is_nested ? file->second : nullptr;
}

bool MappingOwner::is_owner(const File& file) const {
  return file.handle != nullptr && file.generation == client_.get_generation();
}

Task<void> MappingOwner::close_handle(File& file) {
  FileHandle* const handle = std::exchange(file.handle, nullptr);
  if (handle == nullptr) co_return;
  // A close releases only the offsets of programs. The client continues a
  // failed unlock in the background.
  proto::FileLock lock = make_owner_lock();
  lock.set_type(proto::FileLock::UNLOCKED);
  std::ignore = co_await client_.set_lock(handle, lock, nullptr);
  std::ignore = co_await client_.close_file(handle);
}

}  // namespace arenafs::fuse
