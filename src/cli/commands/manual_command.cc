#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"

namespace arenafs {
namespace {

std::string escape_roff(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", " "}});
}

void print_commands(const CLI::App& parent, const std::string& prefix) {
  const CLI::Formatter formatter;
  const auto is_visible = [](const auto* item) {
    return !item->get_group().empty();
  };
  for (const CLI::App* command : parent.get_subcommands(is_visible)) {
    const std::string name = prefix + command->get_name();
    if (!command->get_subcommands(is_visible).empty()) {
      print_commands(*command, name + " ");
      continue;
    }
    fmt::print(".SS {}\n{}.\n", escape_roff(name),
               escape_roff(command->get_description()));
    for (const CLI::Option* option : command->get_options(is_visible)) {
      if (option == command->get_help_ptr()) continue;
      fmt::print(".TP\n\\fB{}\\fR{}\n{}\n",
                 escape_roff(formatter.make_option_name(
                     option, option->get_positional())),
                 escape_roff(formatter.make_option_opts(option)),
                 escape_roff(option->get_description()));
    }
  }
}

}  // namespace

void add_manual_command(CLI::App& app) {
  app.add_subcommand("manual-commands",
                     "Print the COMMANDS section of the manual page")
      ->group("")
      ->callback([&app] { print_commands(app, ""); });
}

}  // namespace arenafs
