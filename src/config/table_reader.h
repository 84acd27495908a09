#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace arenafs {

// Reads typed values from one table of a TOML file. A failed read records an
// error that names the file, line and key, and leaves its target unchanged.
class TableReader {
 public:
  // What the readers of one file share.
  struct Source {
    std::filesystem::path path;
    // The first error.
    std::optional<Error> error;
  };

  // Rejects every key of `table` that is not in `keys`. `prefix` is the dotted
  // path of the table. `source` and `table` must outlive the reader.
  TableReader(Source& source, const toml::table& table, std::string prefix,
              const std::set<std::string>& keys);

  bool has_key(const std::string& key) const { return table_.contains(key); }
  void require_keys(const std::vector<std::string>& keys);

  // Each of these leaves `target` unchanged if `key` is absent.
  void read_string(const std::string& key, std::string& target);
  // Resolves a relative path against the directory of the file.
  void read_path(const std::string& key, std::string& target);
  void read_boolean(const std::string& key, bool& target);
  void read_integer(const std::string& key, uint64_t maximum, uint64_t& target);
  void read_size(const std::string& key, uint64_t& target);
  void read_duration(const std::string& key, Duration& target);

  // Returns a reader of [key], which is empty if `key` is absent.
  TableReader read_table(const std::string& key,
                         const std::set<std::string>& keys);
  // Returns a reader of each [[key]].
  std::vector<TableReader> read_tables(const std::string& key,
                                       const std::set<std::string>& keys);

  // Records an error at the line of `key`, or of the table if `key` is absent.
  void report_error(const std::string& key, const std::string& message);

  // Returns whether `result` is a success, and records its error otherwise.
  template <typename T>
  bool check_result(const std::string& key, const Result<T>& result) {
    if (result.has_error()) report_error(key, result.get_error().message);
    return !result.has_error();
  }

 private:
  // Returns null if `key` is absent or is not a T, which `expected` describes.
  template <typename T>
  auto* find_value(const std::string& key, const char* expected) {
    const auto* value = table_.get_as<T>(key);
    if (value == nullptr && table_.contains(key)) {
      report_error(key, fmt::format("expected {}", expected));
    }
    return value;
  }

  Source& source_;
  const toml::table& table_;
  std::string prefix_;
};

}  // namespace arenafs
