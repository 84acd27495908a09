#include "bench/manifest.h"

#include <fmt/format.h>

#include <cstdlib>
#include <map>
#include <nlohmann/json.hpp>

namespace arenafs::bench {
namespace {

std::system_error make_file_error(const std::string& path) {
  return {errno, std::generic_category(), "manifest " + path};
}

}  // namespace

ManifestWriter::ManifestWriter(const std::string& path) {
  if (path.empty()) return;
  stream_.open(path, std::ios::app);
  if (!stream_) throw make_file_error(path);
}

void ManifestWriter::record_acknowledgement(const FileDescription& file) {
  append_record({{"event", "acknowledged"},
                 {"path", file.path},
                 {"size", file.size},
                 {"content_id", static_cast<uint64_t>(file.content_id)}});
}

void ManifestWriter::record_deletion_start(const std::string& path) {
  append_record({{"event", "deleting"}, {"path", path}});
}

void ManifestWriter::record_deletion_end(const std::string& path) {
  append_record({{"event", "deleted"}, {"path", path}});
}

void ManifestWriter::append_record(const nlohmann::json& record) {
  if (!stream_.is_open()) return;
  const std::lock_guard lock(mutex_);
  // One flush per line is one atomic O_APPEND write.
  if (!(stream_ << record.dump() + '\n' << std::flush)) {
    std::perror("arenafs-bench: cannot append to the manifest");
    std::_Exit(EXIT_FAILURE);
  }
}

ManifestState read_manifest(const std::string& path) {
  std::ifstream stream(path);
  if (!stream) throw make_file_error(path);
  ManifestState state;
  std::map<std::string, FileDescription> present_files;
  std::string line;
  for (uint64_t line_number = 1; std::getline(stream, line); ++line_number) {
    try {
      const auto record = nlohmann::json::parse(line);
      const std::string event = record.at("event");
      const std::string file_path = record.at("path");
      if (event == "acknowledged") {
        present_files[file_path] = {
            file_path, record.at("size").get<uint64_t>(),
            ContentId{record.at("content_id").get<uint64_t>()}};
      } else if (event == "deleting") {
        present_files.erase(file_path);
      } else if (event == "deleted") {
        state.deleted_paths.push_back(file_path);
      } else {
        throw std::runtime_error("unknown event=" + event);
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("manifest {} line {}: {}", path,
                                           line_number, error.what()));
    }
  }
  if (stream.bad()) throw make_file_error(path);
  for (const auto& entry : present_files) {
    state.present_files.push_back(entry.second);
  }
  return state;
}

}  // namespace arenafs::bench
