# Hard links elsewhere make a rename give EXDEV

Found by an independent test of [the rename's budget](bug-unbounded-quota-rename.md), by a model.

**Symptom.** The rename of a directory of 64 files without hard links into a quota gave EXDEV, because 64 files elsewhere had 16,500 names each.

**Cause.** The count visits either the subtree or the names of all files with several links. It chose by the number of those files, not of their names.

**Fix.** It estimates the names from the sizes of the tables. Both methods give the same counts, so earlier logs replay as before.

**Tests.** `RenameOfASmallDirectoryVisitsNoLinksElsewhere`, and the long case `links_elsewhere_refuse_rename`.
