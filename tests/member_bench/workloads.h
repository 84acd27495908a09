// Each function runs one worker to its end. It records wrong results and the
// errors after which it continues, and returns any other error.
#pragma once

#include "tests/member_bench/worker.h"

namespace arenafs::member_bench {

// Looks up populated files at random.
Task<Result<void>> run_lookups(Worker& worker);
// Creates and removes empty files.
Task<Result<void>> run_mutations(Worker& worker);
// The calls of a render job: for each frame, 10 lookups of absent names, 3 of
// populated files and an open, then a delete, a create, a write with its commit
// and a rename.
Task<Result<void>> run_mix(Worker& worker);
// The first workers of `writer_count` members create and remove files in one
// directory. The others read its attributes, its listing and its newest names.
Task<Result<void>> run_poll(Worker& worker);
// Raises the number of populated files to `file_count`.
Task<Result<void>> run_populate(Worker& worker);

inline constexpr uint64_t kMaxWriterCount = 64;

// Returns the `size` bytes of the file `name`.
std::string make_content(std::string_view name, uint64_t size);
// Writes its content to the file `name` and closes it, also on failure.
Task<Result<void>> write_and_close(Worker& worker, FileHandle* handle,
                                   std::string name);

}  // namespace arenafs::member_bench
