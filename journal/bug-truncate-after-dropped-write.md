# N59: `ftruncate` succeeds after the write before it was dropped

Found by an independent test of the client, by a model.

**Symptom.** A program copied its live records to the start of a file and truncated it. The copy was dropped while `ftruncate` waited,
the truncation was applied, and only obsolete records remained.

**Cause.** `FileWriter::run_exclusive_mutation` waited for the writer's lock, and then found no pending writes. Hole punching and
`copy_file_range` took the same path, and `truncate` by name did not check for an earlier loss at all.

**Fix.** The mutation fails if the loss count has changed since its call, unless it is a truncation that erases every dropped byte.
`check_truncation` applies the same rule to an earlier loss of which the writer does not know. A mutation also waits for a commit that a
failed lease has left in flight, which could otherwise be applied after it. That order was found by reading, and not reproduced.

**Tests.** `truncate_applied_after_dropped_write`, `truncate_fails_on_full_array` and `tests/faults/test_dropped_data.py`.

**Cost.** None.
