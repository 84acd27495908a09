#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/lru_cache.h"
#include "fuse/caller_set.h"
#include "fuse/page_cache.h"
#include "fuse/page_writer.h"
#include "fuse/read_preload.h"
#include "fuse/size_probe.h"

namespace arenafs::fuse {

// Keeps reads through the page cache coherent: sendfile(2) and splice(2) from
// Linux 6.5 on, and read(2) before 6.6, where only a buffered handle can be
// mapped shared. See journal/buffered-reads.md.
//
// The kernel fills pages with zeros past the end of the data, and a read
// returns every byte below the kernel's size of the file. So that size must
// never exceed the offset of such zeros. The kernel also discards any attribute
// reply that overlaps another, so a lower size is certain only after a probe.
//
// Without the privilege for probes, the methods do nothing.
class BufferedIo {
 public:
  BufferedIo(SystemRuntime& runtime, PageCache& pages, PageWriter& page_writer,
             KernelInodes& inodes)
      : runtime_(runtime),
        pages_(pages),
        page_writer_(page_writer),
        inodes_(inodes) {}

  void set_mount(MountLocation mount) { mount_ = std::move(mount); }
  // Only logs a warning if the process lacks the privilege for probes.
  void enable_buffering();
  // Returns whether a handle with these open(2) flags uses the page cache.
  bool is_buffered(int flags) const;

  // Call them for the first and the last handle of an inode.
  void add_inode(const proto::Attributes& attributes);
  void remove_inode(InodeId inode_id);

  // Call it before each reply that carries `attributes` to `thread_id`.
  Task<void> prepare_attributes(const proto::Attributes& attributes,
                                pid_t thread_id);
  // Call it instead for the GETATTR that precedes a read(2).
  Task<Result<void>> prepare_read(const proto::Attributes& attributes,
                                  pid_t thread_id);
  // Call it instead for a truncation, during which the kernel blocks writeback,
  // and so an invalidation.
  void record_truncation(const proto::Attributes& attributes, pid_t thread_id);

  // Waits for the current holder of the inode's lock. Returns false if the
  // daemon cannot open the inode.
  Task<bool> pass_inode_lock(InodeId inode_id);

  // The following methods require an open handle of `inode_id`.

  // Call it before the reply to a change that the kernel applies to its pages
  // itself, and that ends at `end_offset`. The caller can hold a page's lock.
  void record_buffered_write(InodeId inode_id, uint64_t end_offset,
                             pid_t thread_id);
  // Call it after record_buffered_write() for a write(2). Returns whether a
  // thread other than `thread_id` can have loaded a page of the range since the
  // previous write.
  bool take_page_reads(InodeId inode_id, uint64_t offset, uint64_t length,
                       pid_t thread_id);
  // Waits for the READs of the range that are in progress, and then for at most
  // 1 s until each caller has left the page that it was loading or reading.
  Task<void> wait_for_readers(InodeId inode_id, uint64_t offset,
                              uint64_t length);
  // Call them around a READ that fills pages. The second takes the result of
  // the first, and the end of the data in the reply, or zero.
  uint64_t begin_page_read(InodeId inode_id, uint64_t offset, uint64_t length,
                           pid_t thread_id);
  void end_page_read(InodeId inode_id, uint64_t read_id, uint64_t data_end);
  // Call them before and after a change that bypasses the page cache.
  Task<void> prepare_direct_write(InodeId inode_id, uint64_t offset,
                                  uint64_t length);
  Task<void> complete_direct_write(InodeId inode_id, uint64_t offset,
                                   uint64_t length, pid_t thread_id);

  // Call it before a short reply to a READ that fills pages, with the time at
  // which the data was requested. If it returns false, the kernel's size can
  // exceed `end_offset`: call lower_size() with the number of earlier attempts,
  // and read again.
  bool accept_short_read(InodeId inode_id, uint64_t end_offset,
                         TimePoint start_time);
  Task<Result<void>> lower_size(InodeId inode_id, uint64_t end_offset,
                                int attempt_index);
  // Call it instead if the reply is sent anyway. Lowers the size afterwards.
  void force_short_read(InodeId inode_id, uint64_t end_offset);

 private:
  static constexpr uint64_t kNoOffset = UINT64_MAX;

  // An inclusive range. The default is empty.
  struct SizeRange {
    void add_size(uint64_t size);
    // The effect of a write that ends at `size`.
    void raise_size(uint64_t size);

    uint64_t min_size = UINT64_MAX;
    uint64_t max_size = 0;
  };
  using SizeUpdate = void (SizeRange::*)(uint64_t);

  // Differs whenever the data can differ. The time covers dropped writes.
  struct ContentVersion {
    bool operator==(const ContentVersion&) const = default;

    uint64_t data_version = 0;
    int64_t modification_seconds = 0;
    int64_t modification_nanoseconds = 0;
    uint64_t write_count = 0;
  };

  struct PageReads {
    SizeRange offsets;
    // Zero if there were several threads.
    std::optional<pid_t> thread_id;
  };

  struct OpenFile {
    explicit OpenFile(SystemRuntime& runtime)
        : callers(runtime), zero_fill_mutex(runtime, 1) {}
    void update_size(SizeUpdate update, uint64_t size);
    void record_write(uint64_t end_offset, pid_t thread_id);
    // The thread that applies a new `size` from a reply truncates the pages
    // later, when the file can have grown again.
    void record_reply(uint64_t size, pid_t thread_id);
    ContentVersion get_version(const proto::Attributes& attributes) const;

    // The size that the client has reported last.
    uint64_t latest_size = 0;
    // The sizes that the kernel can have, now or through a reply in flight.
    SizeRange kernel_size;
    TimePoint size_lowering_time = TimePoint::min();
    // The sizes that replies have carried since each running probe began.
    std::list<SizeRange> probe_sizes;
    // The lowest offset from which a page can be filled with zeros.
    uint64_t zero_fill_offset = kNoOffset;
    // Its previous value, while those pages are being invalidated.
    uint64_t invalidation_offset = kNoOffset;
    // The lowest size to which a caller can still be truncating the pages.
    uint64_t truncation_offset = kNoOffset;
    uint64_t truncation_count = 0;
    // No page is older than this version.
    ContentVersion page_version;
    uint64_t write_count = 0;
    // The thread of the last write, until it has certainly applied the reply.
    std::optional<pid_t> writer_id;
    // The same for the last write that extended the file, until a refresh.
    std::optional<pid_t> extender_id;
    // The end of the last buffered write that extended the file, until the
    // kernel has certainly applied its reply.
    uint64_t buffered_write_end = 0;
    TimePoint buffered_write_deadline = TimePoint::min();
    // The highest end of the direct writes whose replies the kernel may not
    // have applied, until that deadline. An append ends above the file if its
    // offset is a stale size.
    uint64_t direct_write_end = 0;
    TimePoint direct_write_deadline = TimePoint::min();
    // See start_locked_refresh().
    std::shared_ptr<std::atomic<pid_t>> locked_refresh_id;
    // The READ requests since the last buffered write.
    PageReads page_reads;
    // The first and last offset of each READ in progress, by its ID.
    std::map<uint64_t, SizeRange> active_reads;
    uint64_t last_read_id = 0;
    // No page has data above it.
    uint64_t loaded_end = 0;
    // A page that has been dropped since the last READ.
    uint64_t dropped_page_offset = kNoOffset;
    CallerSet callers;
    Semaphore zero_fill_mutex;
  };

  // Returns null unless the inode is an open regular file.
  std::shared_ptr<OpenFile> find_file(InodeId inode_id) const;
  // Adds the size to the inode's range, and returns find_file().
  std::shared_ptr<OpenFile> record_size(const proto::Attributes& attributes);
  // Makes it safe to reply with `size`. Returns whether the kernel discards
  // the reply because of that.
  Task<bool> prepare_size(InodeId inode_id, OpenFile& file, uint64_t size,
                          pid_t thread_id);
  // Completes once the kernel's size includes the buffered writes that `size`
  // includes. fstat(2) returns `size` even if the kernel discards the reply.
  Task<void> wait_for_extension(InodeId inode_id, OpenFile& file,
                                uint64_t size);
  // Completes once no page has zeros below `min_size` or `file.latest_size`.
  // Returns whether that needed an invalidation.
  Task<bool> remove_zero_fill(InodeId inode_id, OpenFile& file,
                              uint64_t min_size);
  // The kernel zeroes the page at a lower `size` in place, although a pipe can
  // hold its old bytes. Drops that page first, and returns whether it did.
  Task<bool> drop_cut_page(InodeId inode_id, OpenFile& file, uint64_t size);
  // Whether a reply in flight can raise the kernel's size above `size`.
  bool has_write_above(const OpenFile& file, uint64_t size) const;
  // Completes once the kernel has `size` or a later one.
  Task<Result<void>> refresh_attributes(InodeId inode_id, OpenFile& file,
                                        uint64_t size);
  Task<void> run_refresh(InodeId inode_id, std::shared_ptr<OpenFile> file);
  // Awaits start_size_probe().
  Task<Result<ProbedSize>> read_kernel_size(InodeId inode_id, OpenFile& file,
                                            bool should_refresh);
  // Narrows `file.kernel_size`. With `refresh_time`, waits only so long for the
  // probe's GETATTR.
  Task<Result<ProbedSize>> probe_size(InodeId inode_id, OpenFile& file,
                                      std::optional<Duration> refresh_time);

  SystemRuntime& runtime_;
  PageCache& pages_;
  PageWriter& page_writer_;
  KernelInodes& inodes_;
  MountLocation mount_;
  ReadPreloader preloader_{runtime_, pages_, mount_};
  const bool can_probe_ = can_probe_sizes();
  bool is_buffering_ = false;
  absl::flat_hash_map<InodeId, std::shared_ptr<OpenFile>> open_files_;
  // A reply can still be in flight when its file is opened.
  LruCache<InodeId, SizeRange> closed_file_sizes_{4 * kMiB};
};

}  // namespace arenafs::fuse
