#include "cli/text_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <pwd.h>
#include <sys/stat.h>

namespace arenafs {
namespace {

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

std::string format_byte_count(uint64_t byte_count) {
  auto value = static_cast<double>(byte_count);
  const char* unit = "B";
  for (const char* larger_unit : {"kB", "MB", "GB", "TB", "PB"}) {
    if (value < 1000) break;
    value /= 1000;
    unit = larger_unit;
  }
  return fmt::format("{:.4g} {}", value, unit);
}

std::string get_user_name(uint32_t uid) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only the main thread prints.
  const passwd* entry = getpwuid(uid);
  return entry != nullptr ? entry->pw_name : std::to_string(uid);
}

const char* get_type_name(uint32_t mode) {
  if (S_ISREG(mode)) return "file";
  if (S_ISDIR(mode)) return "directory";
  return S_ISLNK(mode) ? "symlink" : "special";
}

std::string format_table(const Json& rows, const std::vector<std::string>& keys,
                         size_t first_numeric_index) {
  std::vector<std::string> lines(rows.size() + 1);
  for (size_t column = 0; column < keys.size(); ++column) {
    std::vector<std::string> cells = {absl::AsciiStrToUpper(keys[column])};
    for (const Json& row : rows)
      cells.push_back(format_cell(row.at(keys[column])));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index] += column < first_numeric_index
                          ? fmt::format("{:<{}}  ", cells[index], width)
                          : fmt::format("{:>{}}  ", cells[index], width);
    }
  }
  for (std::string& line : lines) absl::StripTrailingAsciiWhitespace(&line);
  return absl::StrJoin(lines, "\n") + "\n";
}

}  // namespace arenafs
