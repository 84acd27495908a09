#include "config/table_reader.h"

#include <fmt/format.h>

#include "config/values.h"

namespace arenafs {

TableReader::TableReader(Source& source, const toml::table& table,
                         std::string prefix, const std::set<std::string>& keys)
    : source_(source), table_(table), prefix_(std::move(prefix)) {
  for (const auto& entry : table) {
    const std::string key(entry.first.str());
    if (!keys.contains(key)) {
      report_error(key, fmt::format("unknown key: expected one of {}",
                                    fmt::join(keys, ", ")));
    }
  }
}

void TableReader::require_keys(const std::vector<std::string>& keys) {
  for (const std::string& key : keys) {
    if (!table_.contains(key)) report_error(key, "required key is missing");
  }
}

void TableReader::read_string(const std::string& key, std::string& target) {
  const auto* value = find_value<std::string>(key, "a quoted string");
  if (value == nullptr) return;
  if (value->get().empty() || value->get().find('\0') != std::string::npos) {
    report_error(key, "expected a non-empty string without NUL characters");
    return;
  }
  target = value->get();
}

void TableReader::read_path(const std::string& key, std::string& target) {
  std::string text;
  read_string(key, text);
  if (text.empty()) return;
  if (text.starts_with('~')) {
    report_error(key, "'~' is not expanded: use an absolute path");
    return;
  }
  const std::filesystem::path path =
      (source_.path.parent_path() / text).lexically_normal();
  target = path.has_filename() ? path : path.parent_path();
}

void TableReader::read_boolean(const std::string& key, bool& target) {
  const auto* value = find_value<bool>(key, "true or false");
  if (value != nullptr) target = value->get();
}

void TableReader::read_integer(const std::string& key, uint64_t maximum,
                               uint64_t& target) {
  const auto* value = find_value<int64_t>(key, "an integer");
  if (value == nullptr) return;
  if (value->get() < 0 || static_cast<uint64_t>(value->get()) > maximum) {
    report_error(
        key, fmt::format("{} is not between 0 and {}", value->get(), maximum));
    return;
  }
  target = value->get();
}

void TableReader::read_size(const std::string& key, uint64_t& target) {
  std::string text;
  if (const auto* integer = table_.get_as<int64_t>(key)) {
    text = std::to_string(integer->get());
  } else if (const auto* value = find_value<std::string>(
                 key, "a byte count or a quoted size such as \"8GiB\"")) {
    text = value->get();
  } else {
    return;
  }
  const Result<uint64_t> size = parse_size(text);
  if (check_result(key, size)) target = size.get_value();
}

void TableReader::read_duration(const std::string& key, Duration& target) {
  const auto* value =
      find_value<std::string>(key, "a quoted duration such as \"500ms\"");
  if (value == nullptr) return;
  const Result<Duration> duration = parse_duration(value->get());
  if (check_result(key, duration)) target = duration.get_value();
}

TableReader TableReader::read_table(const std::string& key,
                                    const std::set<std::string>& keys) {
  static const toml::table kEmptyTable;
  const toml::table* table = find_value<toml::table>(key, "a [table]");
  return {source_, table != nullptr ? *table : kEmptyTable, prefix_ + key + ".",
          keys};
}

std::vector<TableReader> TableReader::read_tables(
    const std::string& key, const std::set<std::string>& keys) {
  constexpr const char* kExpected = "one or more [[tables]]";
  std::vector<TableReader> readers;
  const toml::array* array = find_value<toml::array>(key, kExpected);
  if (array == nullptr) return readers;
  if (!array->is_array_of_tables()) {
    report_error(key, fmt::format("expected {}", kExpected));
    return readers;
  }
  for (const toml::node& element : *array) {
    readers.emplace_back(source_, *element.as_table(), prefix_ + key + ".",
                         keys);
  }
  return readers;
}

void TableReader::report_error(const std::string& key,
                               const std::string& message) {
  if (source_.error.has_value()) return;
  const toml::node* node = table_.contains(key) ? table_.get(key) : &table_;
  source_.error = make_error(
      ErrorCode::kInvalidArgument, "{}:{}: {}{}: {}", source_.path.string(),
      std::max(node->source().begin.line, 1U), prefix_, key, message);
}

}  // namespace arenafs
