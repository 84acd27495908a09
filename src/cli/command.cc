#include "cli/command.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "config/config_file.h"
#include "config/local_file.h"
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

Result<void> check_not_empty(const std::string& text) {
  if (!text.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "the value is empty");
}

Result<void> normalize_integer(std::string& text) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(text, &value)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a non-negative integer", text);
  }
  text = std::to_string(value);
  return {};
}

}  // namespace

void set_action(CLI::App& command, std::function<Result<void>()> action) {
  command.callback([action = std::move(action)] {
    Result<void> result = action();
    // A reader such as `head` may exit early.
    if (std::fflush(stdout) != 0 && errno != EPIPE && !result.has_error()) {
      result = make_errno_error("write", "standard output");
    }
    if (!result.has_error()) return;
    fmt::print(stderr, "arenafs: {}\n", result.get_error().message);
    throw CLI::RuntimeError(kFailureExitCode);
  });
}

CLI::Option* add_config_option(CLI::App& command, std::string& path) {
  return command.add_option("--config", path, "The cluster's arenafs.toml")
      ->type_name("FILE")
      ->envname("ARENAFS_CONFIG")
      ->required();
}

void set_config_action(CLI::App& command,
                       std::function<Result<void>(const Config&)> action) {
  const auto path = std::make_shared<std::string>();
  add_config_option(command, *path);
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

void require_strict_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const std::string description = option->get_type_name();
    const std::string type = description.substr(0, description.find(':'));
    const bool is_integer = type == "UINT" || type == "COUNT" || type == "ID" ||
                            option->get_name() == "ID";
    option->transform(is_integer ? make_validator(normalize_integer)
                                 : make_validator(check_not_empty));
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) {
    require_strict_values(*subcommand);
  }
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

CLI::Validator make_seconds_transformer(double min_seconds,
                                        double max_seconds) {
  return make_validator([=](std::string& text) -> Result<void> {
    absl::Duration duration;
    const bool is_days =
        text.ends_with('d') &&
        text.find_first_not_of("0123456789.") == text.size() - 1;
    const bool is_parsed =
        is_days ? absl::ParseDuration(text.substr(0, text.size() - 1) + "h",
                                      &duration)
                : absl::ParseDuration(text, &duration) ||
                      absl::ParseDuration(text + "s", &duration);
    const double seconds = absl::ToDoubleSeconds(duration) * (is_days ? 24 : 1);
    if (!is_parsed || seconds < min_seconds || seconds > max_seconds) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' is not between {} and {} seconds: expected a "
                        "value such as 5, 90s, 10m or 24h",
                        text, min_seconds, max_seconds);
    }
    text = fmt::to_string(seconds);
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
