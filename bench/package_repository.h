#pragma once

#include <array>
#include <atomic>
#include <string>
#include <vector>

#include "bench/client.h"

namespace arenafs::bench {

// Versioned packages in deep directories, as a studio's package manager keeps
// them. Any number of threads may publish, each to different packages.
class PackageRepository {
 public:
  static constexpr size_t kPackageCount = 24;

  explicit PackageRepository(std::string directory)
      : directory_(std::move(directory)) {}

  const std::string& get_directory() const { return directory_; }

  // Renames a complete new version into the package, and replaces `latest`.
  void publish_version(Client& client, size_t package_index);
  // Returns the last version of each package whose publication has returned.
  std::vector<uint64_t> get_published_versions() const;

 private:
  std::string directory_;
  std::array<uint64_t, kPackageCount> started_versions_{};
  std::array<std::atomic<uint64_t>, kPackageCount> published_versions_{};
};

// Makes the calls with which a package manager, the dynamic loader and Python
// start a program from the repository at `directory`. A version below its entry
// of `min_versions` is a stale result.
void load_packages(Client& client, const std::string& directory,
                   const std::vector<uint64_t>& min_versions);

}  // namespace arenafs::bench
