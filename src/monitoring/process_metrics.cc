#include "monitoring/process_metrics.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/counter.h"
#include "protocol/metadata.pb.h"

namespace arenafs {
namespace {

const ProcessMetrics& recorded = process_metrics;

constexpr auto kFuseOperations =
    std::to_array<std::pair<uint32_t, const char*>>({
        {FUSE_LOOKUP, "lookup"},     {FUSE_GETATTR, "getattr"},
        {FUSE_SETATTR, "setattr"},   {FUSE_READLINK, "readlink"},
        {FUSE_SYMLINK, "symlink"},   {FUSE_MKNOD, "mknod"},
        {FUSE_MKDIR, "mkdir"},       {FUSE_UNLINK, "unlink"},
        {FUSE_RMDIR, "rmdir"},       {FUSE_RENAME, "rename"},
        {FUSE_RENAME2, "rename2"},   {FUSE_LINK, "link"},
        {FUSE_OPEN, "open"},         {FUSE_CREATE, "create"},
        {FUSE_READ, "read"},         {FUSE_WRITE, "write"},
        {FUSE_FLUSH, "flush"},       {FUSE_FSYNC, "fsync"},
        {FUSE_RELEASE, "release"},   {FUSE_OPENDIR, "opendir"},
        {FUSE_READDIR, "readdir"},   {FUSE_READDIRPLUS, "readdirplus"},
        {FUSE_GETXATTR, "getxattr"}, {FUSE_SETXATTR, "setxattr"},
        {FUSE_SETLK, "setlk"},       {FUSE_SETLKW, "setlkw"},
        {FUSE_STATFS, "statfs"},     {FUSE_COPY_FILE_RANGE, "copy_file_range"},
    });

void add_path_counter(MetricSet& metrics, const char* name, const char* help,
                      const std::string& path) {
  metrics.add_counter(name, help, get_counter(path).load());
}

void add_array_metrics(MetricSet& metrics, const std::string& prefix) {
  metrics.add_counter((prefix + "_read_bytes_total").c_str(),
                      "Bytes read from the array, with checksum tables.",
                      recorded.block_read_bytes.get_value());
  metrics.add_counter((prefix + "_written_bytes_total").c_str(),
                      "Bytes written to the array, with checksum tables.",
                      recorded.block_written_bytes.get_value());
  metrics.add_counter(
      (prefix + "_scrubbed_bytes_total").c_str(),
      "Bytes of which the array computed checksums for a scrubber.",
      recorded.block_scrubbed_bytes.get_value());
  for (const auto& [operation, histogram] :
       {std::pair("read", &recorded.block_reads),
        std::pair("write", &recorded.block_writes),
        std::pair("flush", &recorded.block_flushes),
        std::pair("scrub", &recorded.block_scrubs)}) {
    metrics.add_histogram((prefix + "_request_duration_seconds").c_str(),
                          "Duration of successful requests to the array.",
                          *histogram, {{"operation", operation}});
  }
}

void add_member_metrics(MetricSet& metrics) {
  for (const auto& [operation, histogram] :
       {std::pair("query", &recorded.queries),
        std::pair("mutation", &recorded.mutations)}) {
    metrics.add_histogram(
        "arenafs_member_store_request_duration_seconds",
        "Duration of operations that reached the metadata store, with retries.",
        *histogram, {{"operation", operation}});
  }
  add_array_metrics(metrics, "arenafs_member_array");
  add_path_counter(metrics, "arenafs_member_fences_total",
                   "Generations of this process that were fenced.",
                   "client.fenced");
  add_path_counter(metrics, "arenafs_member_resumptions_total",
                   "Lapses of the lease that ended without a fence.",
                   "client.resumed");
}

void add_fuse_metrics(MetricSet& metrics) {
  const auto add_operation = [&](const char* operation, uint64_t count) {
    metrics.add_counter("arenafs_mount_operations_total",
                        "FUSE requests from the kernel.", count,
                        {{"operation", operation}});
  };
  KindCounters::Counts counts = recorded.fuse_requests.get_counts();
  for (const auto& [opcode, operation] : kFuseOperations) {
    add_operation(operation, std::exchange(counts.at(opcode), 0));
  }
  add_operation("other", sum_counts(counts));
}

void add_mount_metrics(MetricSet& metrics) {
  add_fuse_metrics(metrics);
  metrics.add_counter("arenafs_mount_read_bytes_total",
                      "Bytes of files that programs have read.",
                      recorded.file_read_bytes.get_value());
  metrics.add_counter("arenafs_mount_written_bytes_total",
                      "Bytes of files that programs have written.",
                      recorded.file_written_bytes.get_value());
  metrics.add_histogram("arenafs_mount_flush_duration_seconds",
                        "Duration of close and fsync of writable files.",
                        recorded.file_flushes);
  add_path_counter(metrics, "arenafs_mount_metadata_cache_hits_total",
                   "Queries that the mount's cache answered without the store.",
                   "client.cache_hit");
  metrics.add_counter(
      "arenafs_mount_data_cache_hits_total",
      "Reads that the mount's cache answered without the array.",
      get_counter("client.data_cache_hit") +
          get_counter("client.chunk_cache_hit"));
  for (const std::string result : {"served", "shortened", "forwarded"}) {
    metrics.add_counter("arenafs_mount_preload_calls_total",
                        "Calls that the preload library has reported.",
                        get_counter("preload.call_" + result),
                        {{"result", result}});
  }
  add_path_counter(metrics, "arenafs_mount_preload_written_bytes_total",
                   "Zero, because the kernel gets every write.",
                   "preload.byte_written");
  add_path_counter(metrics, "arenafs_mount_preload_read_bytes_total",
                   "Read bytes that the preload library has served.",
                   "preload.byte_read");
  add_path_counter(metrics, "arenafs_mount_io_errors_total",
                   "Requests that failed with EIO.", "fuse.io_error");
  add_path_counter(metrics, "arenafs_mount_failed_closes_total",
                   "Closes that failed on this mount.", "client.close_failed");
}

void add_store_metrics(MetricSet& metrics) {
  const auto& kinds = *proto::MetadataRequest::descriptor();
  const KindCounters::Counts counts = recorded.metadata_requests.get_counts();
  for (int index = 0; index < kinds.field_count(); ++index) {
    const size_t kind = kinds.field(index)->number();
    if (kind >= counts.size()) continue;
    metrics.add_counter("arenafs_store_requests_total",
                        "Requests that this replica has received.",
                        counts[kind],
                        {{"operation", kinds.field(index)->name()}});
  }
  metrics.add_histogram("arenafs_raft_log_write_duration_seconds",
                        "Duration of a write of the log with its fdatasync.",
                        recorded.log_syncs);
  const MutationStages& stages = recorded.mutation_stages;
  for (const auto& [stage, histogram] :
       {std::pair("batch", &stages.batch),
        std::pair("majority", &stages.majority),
        std::pair("all_voters", &stages.all_voters),
        std::pair("raise", &stages.raise),
        std::pair("heartbeat", &stages.heartbeat),
        std::pair("commit", &stages.commit),
        std::pair("recall", &stages.recall),
        std::pair("total", &stages.total)}) {
    metrics.add_histogram("arenafs_store_stage_duration_seconds",
                          "Duration of the stages of mutations on the leader.",
                          *histogram, {{"stage", stage}});
  }
}

void add_resource_metrics(MetricSet& metrics) {
  metrics.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                      static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >>
      resident_page_count;
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory size.",
                    resident_page_count * getpagesize());
}

}  // namespace

void add_process_metrics(Role role, MetricSet& metrics) {
  if (role == Role::kMetadataServer) add_store_metrics(metrics);
  if (role == Role::kBlockServer) add_array_metrics(metrics, "arenafs_block");
  if (role == Role::kMount || role == Role::kScrubber)
    add_member_metrics(metrics);
  if (role == Role::kMount) add_mount_metrics(metrics);
  for (const auto& [path, count] : get_counter_values()) {
    metrics.add_counter("arenafs_code_path_executions_total",
                        "Executions of a fault or recovery path. The paths "
                        "can change between versions.",
                        count, {{"path", path}});
  }
  add_resource_metrics(metrics);
}

}  // namespace arenafs
