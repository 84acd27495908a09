#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

// Blocking I/O on small local files, for use outside a Runtime.
namespace arenafs {

// Returns "cannot ACTION PATH: REASON" for the current errno. The code is
// kNotFound, kAlreadyExists or kIoError.
Error make_errno_error(std::string_view action,
                       const std::filesystem::path& path);

// Fails with kInvalidArgument if the file has more than `max_size` bytes.
Result<std::string> read_local_file(const std::filesystem::path& path,
                                    uint64_t max_size);

// Creates `path` with `contents`, atomically and durably. Fails with
// kAlreadyExists instead of replacing a file.
Result<void> create_local_file(const std::filesystem::path& path,
                               std::string_view contents, mode_t mode);

// Creates `path` and its missing parents. An existing directory is no error.
Result<void> create_local_directory(const std::filesystem::path& path);

// Makes the entries of the directory `path` durable.
Result<void> sync_local_directory(const std::filesystem::path& path);

}  // namespace arenafs
