#include "cli/command.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "config/config_file.h"
#include "config/values.h"

namespace arenafs {
namespace {

// Maps the control and bidirectional characters that JSON allows in a string to
// their escape sequences.
std::vector<std::pair<std::string, std::string>> list_unsafe_characters() {
  std::vector<std::pair<std::string, std::string>> characters;
  for (const auto& [first, last] : {std::pair(0x7f, 0x9f),
                                    {0x61c, 0x61c},
                                    {0x200e, 0x200f},
                                    {0x2028, 0x202e},
                                    {0x2066, 0x2069}}) {
    for (int code = first; code <= last; ++code) {
      const std::string escape = fmt::format("\\u{:04x}", code);
      characters.emplace_back(Json::parse('"' + escape + '"'), escape);
    }
  }
  return characters;
}

}  // namespace

void set_action(CLI::App& command, std::function<Result<void>()> action) {
  command.callback([action = std::move(action)] {
    const Result<void> result = action();
    if (!result.has_error()) return;
    std::fflush(stdout);
    fmt::print(stderr, "arenafs: {}\n", result.get_error().message);
    throw CLI::RuntimeError(kFailureExitCode);
  });
}

void set_config_action(CLI::App& command,
                       std::function<Result<void>(const Config&)> action) {
  const auto path = std::make_shared<std::string>();
  command.add_option("--config", *path, "The cluster's arenafs.toml")
      ->type_name("FILE")
      ->envname("ARENAFS_CONFIG")
      ->required();
  set_action(command, [path, action = std::move(action)]() -> Result<void> {
    ASSIGN_OR_RETURN(const Config config, load_config(*path));
    return action(config);
  });
}

void require_one_subcommand(CLI::App& command) {
  command.require_subcommand(/*min=*/0, /*max=*/1);
  command.callback([&command] {
    if (command.get_subcommands().empty()) {
      throw CLI::RequiredError::Subcommand(1);
    }
  });
}

CLI::Validator make_validator(
    std::function<Result<void>(std::string&)> check_text) {
  return {[check_text = std::move(check_text)](std::string& text) {
            const Result<void> result = check_text(text);
            return result.has_error() ? result.get_error().message : "";
          },
          ""};
}

CLI::Option* add_name_option(CLI::App& command, const std::string& flag,
                             std::string& name,
                             const std::string& description) {
  return command.add_option(flag, name, description)
      ->type_name("NAME")
      ->check(make_name_validator())
      ->required();
}

CLI::Validator make_name_validator() { return make_validator(validate_name); }

CLI::Validator make_size_transformer() {
  return make_validator([](std::string& text) -> Result<void> {
    ASSIGN_OR_RETURN(const uint64_t size, parse_size(text));
    text = std::to_string(size);
    return {};
  });
}

std::string format_timestamp(const proto::Timestamp& timestamp) {
  return absl::FormatTime("%Y-%m-%d%ET%H:%M:%E3SZ",
                          absl::FromUnixSeconds(timestamp.seconds()) +
                              absl::Nanoseconds(timestamp.nanoseconds()),
                          absl::UTCTimeZone());
}

std::string format_json(const Json& value) {
  static const auto kUnsafeCharacters = list_unsafe_characters();
  return absl::StrReplaceAll(
      value.dump(/*indent=*/2, ' ', /*ensure_ascii=*/false,
                 Json::error_handler_t::replace),
      kUnsafeCharacters);
}

void set_path_field(Json& object, const std::string& key,
                    const std::string& path) {
  object[key] = path;
  if (Json::parse(format_json(path)) != path)
    object[key + "_base64"] = absl::Base64Escape(path);
}

}  // namespace arenafs
