#include "bench/package_repository.h"

#include <absl/random/distributions.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace arenafs::bench {
namespace {

constexpr size_t kModulesPerVersion = 12;
constexpr size_t kLibraryLoadCount = 8;
constexpr size_t kImportCount = 60;
constexpr uint64_t kLibrarySize = 192 * kKibibyte;
constexpr uint64_t kDefinitionSize = 700;

std::string get_package_directory(const std::string& directory, size_t index) {
  return fmt::format("{}/package_{}", directory, index);
}

// The paths and files of one version of one package.
class PackageVersion {
 public:
  PackageVersion(const std::string& directory, size_t package_index,
                 uint64_t version)
      : name_(fmt::format("package_{}", package_index)),
        root_(fmt::format("{}/{}",
                          get_package_directory(directory, package_index),
                          version)) {}

  const std::string& get_name() const { return name_; }
  const std::string& get_root() const { return root_; }
  std::string get_platform_path() const { return root_ + "/platform-linux"; }
  std::string get_library_path() const { return get_platform_path() + "/lib"; }
  std::string get_python_path() const {
    return get_platform_path() + "/python";
  }
  std::string get_module_directory() const {
    return get_python_path() + "/" + name_;
  }
  std::string get_library_name() const { return "lib" + name_ + ".so"; }

  FileDescription describe_definition() const {
    return describe_file(root_ + "/package.py", kDefinitionSize);
  }
  FileDescription describe_library() const {
    return describe_file(get_library_path() + "/" + get_library_name(),
                         kLibrarySize);
  }
  FileDescription describe_module(size_t index) const {
    return describe_file(
        fmt::format("{}/module_{}.py", get_module_directory(), index),
        300 + index * index * 257);
  }

 private:
  std::string name_;
  std::string root_;
};

uint64_t resolve_version(Client& client, const std::string& package_directory,
                         uint64_t min_version) {
  const std::vector<std::string> names =
      client.list_directory(package_directory);
  const std::string target = client.read_symlink(package_directory + "/latest");
  uint64_t version = 0;
  if (!absl::SimpleAtoi(target, &version)) {
    throw OperationError(fmt::format("readlink {}/latest: unexpected target={}",
                                     package_directory, target),
                         client.get_mount_index(), 0,
                         std::max<size_t>(target.size(), 1));
  }
  if (version < min_version ||
      std::ranges::count(names, std::to_string(min_version)) == 0) {
    client.record_stale_result();
  }
  return version;
}

// Like Python, lists each directory once, and then only checks its attributes.
class ModuleFinder {
 public:
  explicit ModuleFinder(Client& client) : client_(client) {}

  void search_directory(const std::string& path, size_t entry_count) {
    client_.verify_presence(path);
    if (!listed_paths_.insert(path).second) return;
    if (client_.list_directory(path).size() != entry_count) {
      client_.record_stale_result();
    }
  }

 private:
  Client& client_;
  std::set<std::string> listed_paths_;
};

}  // namespace

void PackageRepository::publish_version(Client& client, size_t package_index) {
  const uint64_t number = ++started_versions_.at(package_index);
  const PackageVersion version(directory_, package_index, number);
  const std::string package_directory =
      get_package_directory(directory_, package_index);
  const std::string staging_root = Client::get_staging_path(version.get_root());
  const auto get_staged_path = [&](const std::string& path) {
    return staging_root + path.substr(version.get_root().size());
  };
  client.create_directory(package_directory);
  for (const std::string& path :
       {version.get_root(), version.get_platform_path(),
        version.get_library_path(), version.get_python_path(),
        version.get_module_directory()}) {
    client.create_directory(get_staged_path(path));
  }
  std::vector<FileDescription> files = {version.describe_definition(),
                                        version.describe_library()};
  for (size_t index = 0; index < kModulesPerVersion; ++index) {
    files.push_back(version.describe_module(index));
  }
  for (FileDescription& file : files) {
    file.path = get_staged_path(file.path);
    client.write_file(file, WritePattern::kLargeWrites);
  }
  client.rename_path(staging_root, version.get_root());
  client.publish_symlink(std::to_string(number), package_directory + "/latest");
  published_versions_.at(package_index) = number;
}

std::vector<uint64_t> PackageRepository::get_published_versions() const {
  return {published_versions_.begin(), published_versions_.end()};
}

void load_packages(Client& client, const std::string& directory,
                   const std::vector<uint64_t>& min_versions) {
  std::vector<PackageVersion> search_path;
  for (size_t index = 0; index < min_versions.size(); ++index) {
    search_path.emplace_back(
        directory, index,
        resolve_version(client, get_package_directory(directory, index),
                        min_versions[index]));
    client.verify_file(search_path.back().describe_definition());
  }

  for (size_t count = 0; count < kLibraryLoadCount; ++count) {
    const size_t owner_index = client.draw_uniform(0, search_path.size() - 1);
    const PackageVersion& owner = search_path[owner_index];
    for (size_t index = 0; index < owner_index; ++index) {
      client.verify_failed_open(search_path[index].get_library_path() + "/" +
                                owner.get_library_name());
    }
    client.verify_file(owner.describe_library());
  }

  ModuleFinder finder(client);
  std::set<size_t> imported_indexes;
  for (size_t count = 0; count < kImportCount; ++count) {
    // The most used packages are the last on the search path.
    const size_t owner_index =
        search_path.size() - 1 -
        absl::Zipf(client.get_random_generator(), search_path.size() - 1, 1.1);
    const PackageVersion& owner = search_path[owner_index];
    if (imported_indexes.insert(owner_index).second) {
      for (size_t index = 0; index <= owner_index; ++index) {
        finder.search_directory(search_path[index].get_python_path(), 1);
      }
    }
    finder.search_directory(owner.get_module_directory(), kModulesPerVersion);
    const FileDescription file =
        owner.describe_module(client.draw_uniform(0, kModulesPerVersion - 1));
    client.verify_size(file);
    client.verify_failed_open(file.path + "c");
    client.verify_file(file);
  }
}

}  // namespace arenafs::bench
