#pragma once

#include <string>
#include <vector>

#include "bench/client.h"
#include "bench/runner.h"

namespace arenafs::bench {

// Read-only inputs. Their paths and content depend only on the size that names
// their directory, so all runs and machines share them. Each prepare_files
// creates what is missing, may run in several processes at once, and returns
// false after a failure. Each draw_* is Zipf-distributed.

// Textures and plates, with about half of `total_size` each.
class MediaInputs {
 public:
  explicit MediaInputs(uint64_t total_size);

  bool prepare_files(Runner& runner) const;
  FileDescription draw_texture(Client& client) const;
  FileDescription draw_plate(Client& client) const;

 private:
  FileDescription describe_texture(uint64_t index) const;
  FileDescription describe_plate(uint64_t index) const;

  std::string directory_;
  uint64_t texture_size_;
  uint64_t plate_size_;
  uint64_t texture_count_;
  uint64_t plate_count_;
};

// Scenes, and small modules at the end of a search path.
class SoftwareInputs {
 public:
  // The search path has this many directories before the one with the modules.
  static constexpr size_t kOverrideCount = 4;

  explicit SoftwareInputs(uint64_t module_count);

  bool prepare_files(Runner& runner) const;
  FileDescription draw_scene(Client& client) const;

  // Draws a module, looks it up in `miss_count` <= kOverrideCount directories
  // where it is absent and then in the one where it is present, and returns it.
  FileDescription search_module(Client& client, size_t miss_count) const;

 private:
  std::string get_package_path(size_t search_index,
                               uint64_t package_index) const;
  std::string get_module_path(size_t search_index, uint64_t index) const;
  FileDescription describe_module(uint64_t index) const;
  FileDescription describe_scene(uint64_t index) const;

  std::string directory_;
  uint64_t module_count_;
  uint64_t package_count_;
};

// Creates kRootDirectory and then `paths`, in order. Returns false on failure.
bool create_directories(Runner& runner, const std::vector<std::string>& paths);

}  // namespace arenafs::bench
