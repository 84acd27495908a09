# The check of the locks took quadratic time

Found by [the test of the budgets](request-budgets.md), whose final check of the invariants took over 20 s.

**Symptom.** With 9,999 shared locks on one file, one check of the metadata took about 20 s of CPU time. A replica's start, `fsck` and every scrub pass make that check, and any user can lock more files.

**Cause.** It searched all other owners of the file for a conflict with each lock.

**Fix.** It sorts a file's locks by offset, and compares each with the highest end so far.

**Test.** `BudgetTest` allows the check 16 visits per row. `InvariantsTest` still finds a conflict.
