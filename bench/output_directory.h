#pragma once

#include <deque>
#include <string>
#include <vector>

#include "bench/manifest.h"
#include "bench/runner.h"

namespace arenafs::bench {

// A directory into which every thread of every mount and process writes. Each
// thread deletes its own oldest files, and so keeps at most `retained_count`.
//
// Thread-safe for the threads of one replicate_group.
class OutputDirectory {
 public:
  OutputDirectory(Runner& runner, std::string path, size_t retained_count);

  const std::string& get_path() const { return path_; }

  // Writes a new file, records it in the manifest, and verifies it through
  // another mount. If `is_renamed`, the file is published by rename.
  void add_file(const OperationContext& context, uint64_t size,
                WritePattern pattern, bool is_renamed);

  // Deletes the remaining files, unless there is a manifest to verify.
  void remove_files();

 private:
  struct Entry {
    std::string path;
    // False after a failed write or deletion, whose outcome is unknown.
    bool is_present = false;
  };

  std::deque<Entry>& get_entries(const Client& client, size_t thread_index);
  void remove_oldest_files(Client& client, std::deque<Entry>& entries,
                           size_t remaining_count);

  Runner& runner_;
  std::string path_;
  size_t retained_count_;
  ManifestWriter manifest_;
  std::vector<std::deque<Entry>> thread_entries_;
};

}  // namespace arenafs::bench
