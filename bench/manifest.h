#pragma once

#include <fstream>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "bench/client.h"

namespace arenafs::bench {

// Appends one JSON line per event to a local file, so that `verify` can check
// after a crash what the file system had acknowledged. Thread-safe. Several
// processes may share the file.
class ManifestWriter {
 public:
  // Records nothing if `path` is empty. Throws std::runtime_error if the file
  // cannot be opened.
  explicit ManifestWriter(const std::string& path);

  // Each of these ends the process if the line cannot be written.
  void record_acknowledgement(const FileDescription& file);
  void record_deletion_start(const std::string& path);
  void record_deletion_end(const std::string& path);

 private:
  void append_record(const nlohmann::json& record);

  std::mutex mutex_;
  std::ofstream stream_;
};

// A file whose deletion started but did not succeed is in neither list.
struct ManifestState {
  std::vector<FileDescription> present_files;
  std::vector<std::string> deleted_paths;
};

// Throws std::runtime_error if the file is unreadable or malformed.
ManifestState read_manifest(const std::string& path);

}  // namespace arenafs::bench
