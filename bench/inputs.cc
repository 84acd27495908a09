#include "bench/inputs.h"

#include <absl/random/distributions.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace arenafs::bench {
namespace {

constexpr double kZipfExponent = 1.1;
constexpr uint64_t kModulesPerPackage = 64;
constexpr uint64_t kSceneCount = 16;
constexpr uint64_t kSceneSize = 256 * kKibibyte;
constexpr std::array<std::string_view, SoftwareInputs::kOverrideCount + 1>
    kSearchDirectories = {"user", "shot", "sequence", "show", "site"};

uint64_t draw_zipf_index(Client& client, uint64_t count) {
  return absl::Zipf(client.get_random_generator(), count - 1, kZipfExponent);
}

// A link never replaces a file that another process may be reading.
void create_missing_file(Client& client, const FileDescription& file,
                         const std::string& run_id) {
  if (client.get_file_size(file.path)) return;
  const std::string temporary_path = make_temporary_path(file.path, run_id);
  client.write_file({temporary_path, file.size, file.content_id},
                    WritePattern::kLargeWrites);
  client.create_link(temporary_path, file.path);
  client.remove_file(temporary_path);
}

// Unless `directory` is marked as complete, calls `create_subdirectories`,
// creates the files and marks it.
bool prepare_directory(
    Runner& runner, const std::string& directory,
    const std::function<bool()>& create_subdirectories, uint64_t file_count,
    const std::function<FileDescription(uint64_t)>& describe_input) {
  const FileDescription marker = describe_file(directory + "/complete", 0);
  bool is_complete = false;
  const bool is_reachable = runner.run_setup(1, [&](Client& client, uint64_t) {
    is_complete = client.get_file_size(marker.path).has_value();
  });
  if (!is_reachable || is_complete) return is_reachable;

  // Concurrent processes start at different files, and so share the work.
  const std::string& run_id = runner.get_run_id();
  const uint64_t first_index = std::hash<std::string>()(run_id) % file_count;
  const auto create_input = [&](Client& client, uint64_t index) {
    create_missing_file(
        client, describe_input((first_index + index) % file_count), run_id);
  };
  const auto create_marker = [&](Client& client, uint64_t) {
    create_missing_file(client, marker, run_id);
  };
  return create_subdirectories() &&
         runner.run_setup(file_count, create_input) &&
         runner.run_setup(1, create_marker);
}

}  // namespace

bool create_directories(Runner& runner, const std::vector<std::string>& paths) {
  return runner.run_setup(1, [&](Client& client, uint64_t) {
    client.create_directory("");
    for (const std::string& path : paths) client.create_directory(path);
  });
}

MediaInputs::MediaInputs(uint64_t total_size)
    : directory_(fmt::format("media-{}", total_size)),
      texture_size_(std::clamp(total_size / 32, 64 * kKibibyte, 8 * kMebibyte)),
      plate_size_(texture_size_ * 3 / 2),
      texture_count_(std::max<uint64_t>(1, total_size / 2 / texture_size_)),
      plate_count_(std::max<uint64_t>(1, total_size / 2 / plate_size_)) {}

bool MediaInputs::prepare_files(Runner& runner) const {
  const auto create_subdirectories = [&] {
    return create_directories(
        runner, {directory_, directory_ + "/textures", directory_ + "/plates"});
  };
  return prepare_directory(
      runner, directory_, create_subdirectories, texture_count_ + plate_count_,
      [&](uint64_t index) {
        return index < texture_count_ ? describe_texture(index)
                                      : describe_plate(index - texture_count_);
      });
}

FileDescription MediaInputs::draw_texture(Client& client) const {
  return describe_texture(draw_zipf_index(client, texture_count_));
}

FileDescription MediaInputs::draw_plate(Client& client) const {
  return describe_plate(draw_zipf_index(client, plate_count_));
}

FileDescription MediaInputs::describe_texture(uint64_t index) const {
  return describe_file(
      fmt::format("{}/textures/texture.{:04}.tx", directory_, index),
      texture_size_);
}

FileDescription MediaInputs::describe_plate(uint64_t index) const {
  return describe_file(
      fmt::format("{}/plates/plate.{:04}.dpx", directory_, index), plate_size_);
}

SoftwareInputs::SoftwareInputs(uint64_t module_count)
    : directory_(fmt::format("software-{}", module_count)),
      module_count_(module_count),
      package_count_((module_count - 1) / kModulesPerPackage + 1) {}

bool SoftwareInputs::prepare_files(Runner& runner) const {
  std::vector<std::string> paths = {directory_, directory_ + "/scenes"};
  for (const std::string_view name : kSearchDirectories) {
    paths.push_back(fmt::format("{}/{}", directory_, name));
    paths.push_back(paths.back() + "/python");
  }
  const auto create_package = [&](Client& client, uint64_t index) {
    client.create_directory(
        get_package_path(index / package_count_, index % package_count_));
  };
  const auto create_subdirectories = [&] {
    return create_directories(runner, paths) &&
           runner.run_setup(kSearchDirectories.size() * package_count_,
                            create_package);
  };
  return prepare_directory(runner, directory_, create_subdirectories,
                           module_count_ + kSceneCount, [&](uint64_t index) {
                             return index < module_count_
                                        ? describe_module(index)
                                        : describe_scene(index - module_count_);
                           });
}

FileDescription SoftwareInputs::draw_scene(Client& client) const {
  return describe_scene(draw_zipf_index(client, kSceneCount));
}

FileDescription SoftwareInputs::search_module(Client& client,
                                              size_t miss_count) const {
  const uint64_t index = draw_zipf_index(client, module_count_);
  for (size_t search_index = 0; search_index < miss_count; ++search_index) {
    client.verify_absence(get_module_path(search_index, index));
  }
  FileDescription file = describe_module(index);
  client.verify_size(file);
  return file;
}

std::string SoftwareInputs::get_package_path(size_t search_index,
                                             uint64_t package_index) const {
  return fmt::format("{}/{}/python/package_{}", directory_,
                     kSearchDirectories.at(search_index), package_index);
}

std::string SoftwareInputs::get_module_path(size_t search_index,
                                            uint64_t index) const {
  return fmt::format("{}/module_{}.py",
                     get_package_path(search_index, index % package_count_),
                     index);
}

FileDescription SoftwareInputs::describe_module(uint64_t index) const {
  return describe_file(get_module_path(kOverrideCount, index),
                       (index % 16 + 1) * 1000);
}

FileDescription SoftwareInputs::describe_scene(uint64_t index) const {
  return describe_file(fmt::format("{}/scenes/scene.{}.usd", directory_, index),
                       kSceneSize);
}

}  // namespace arenafs::bench
