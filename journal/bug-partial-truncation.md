# N26: truncation is not atomic above 32,768 slices

Found by an independent test of suspected bugs, by a model.

**Symptom.** While a file of 70,000 slices was truncated to 0, another mount saw the sizes 74464 and 8928. A crash could leave such a size.

**Cause.** One command erases at most 32,768 slices, so that it cannot block the store, and the size followed the erased slices.

**Fix.** The first command sets the size, marks the inode and gives the sender the write lease. Its repetitions erase the slices above the
size, which no read reaches. If the sender dies, the next resize or acquisition of the lease erases them before it takes effect, so a growth
never reveals them. Commands of 0.1.0 replay as before.

**Holes** proceeded in such steps too, from the end. Now the first command enters the rest of the hole in the table `pending_holes`, and reads, copies and
compactions omit its slices. The same commands as above erase them. The table is new in snapshot version 5.

**Tests.** `truncate_is_not_atomic` and `src/metadata/tests/truncation_test.cc`.

**Cost.** After such a crash, the remaining slices keep their space and count against quotas until the file is written, resized or deleted.
