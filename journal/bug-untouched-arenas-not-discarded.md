# N147: the files that a restore lost stayed allocated

Found by an independent test of the tools, by a model.

After a restore, an empty volume kept 216 MiB allocated in its sparse LUN files. The lost files lay in arenas that the backup knows as never
granted. Those have no row, so the scrubber did not visit them, and a claim was refused.

The scrubber now proposes the written ranges of such arenas with epoch 0. The claim creates the rows of the LUN's arenas up to that one, and
is then validated like any other. It costs those rows. A LUN file that was filled beforehand now becomes sparse, as documented.

The tests are `tests/cases/backup/restore_leaves_lost_files_allocated.py` and `ScrubStateTest.ClaimTouchesArenaThatWasNeverGranted`.
