#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "protocol/types.pb.h"

// What the subcommands share. Each add_*_command() function of commands.h
// declares its flags and calls set_action() or set_config_action().
namespace arenafs {

inline constexpr int kFailureExitCode = 1;
inline constexpr int kUsageExitCode = 2;

// Keeps the members of an object in insertion order.
using Json = nlohmann::ordered_json;

// Runs `action` when `command` is selected. Its error is printed on standard
// error, and the process exits with kFailureExitCode.
void set_action(CLI::App& command, std::function<Result<void>()> action);

// Adds the required flag --config.
CLI::Option* add_config_option(CLI::App& command, std::string& path);

// As set_action(). Also adds the flag --config and loads that file.
void set_config_action(CLI::App& command,
                       std::function<Result<void>(const Config&)> action);

// Makes `command` a group. Unlike CLI11's own requirement, it reports a
// misspelled subcommand as such.
void require_one_subcommand(CLI::App& command);

// Makes every flag and argument of `command` and its subcommands refuse an
// empty value, which CLI11 reads as 0, and read an integer as decimal, where
// CLI11 reads 010 as 8. An integer has the type name "UINT", "COUNT" or "ID",
// or is the argument ID.
void require_strict_values(CLI::App& command);

// Adapts a check of the text of a flag to CLI11.
CLI::Validator make_validator(
    std::function<Result<void>(std::string&)> check_text);

// Adds the required flag or positional argument `flag`, which takes the name of
// a server or a member.
CLI::Option* add_name_option(CLI::App& command, const std::string& flag,
                             std::string& name, const std::string& description);

// Accepts the name of a server or a member.
CLI::Validator make_name_validator();

// Converts a size such as "8G" to a byte count. Pass it to transform().
CLI::Validator make_size_transformer();

// Converts a number of seconds or a duration such as "10m" to seconds, which
// must lie in [min_seconds, max_seconds]. Pass it to transform().
CLI::Validator make_seconds_transformer(double min_seconds, double max_seconds);

// Returns the time in RFC 3339 format, in UTC.
std::string format_timestamp(const proto::Timestamp& timestamp);

// Returns valid UTF-8: bytes of strings that are not become U+FFFD. Characters
// that control a terminal or the direction of text are escaped.
std::string format_json(const Json& value);

// Sets `key` of `object`. If `path` is not UTF-8, also sets KEY_base64.
void set_path_field(Json& object, const std::string& key,
                    const std::string& path);

}  // namespace arenafs
