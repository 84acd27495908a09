# A draft that is in the history, but not in the tree

`e9609d1` has the first step of the preload library: `arenafs run`, and metadata hits from a shared table, with its own journal entry.
A merge recorded it without its changes, so continue it with `git cherry-pick`. It lowers the FUSE requests of a `studio-job-start` job from 15,807 to 1,842
(one run each). Its rate was not measured.

Applying it was rejected for now: before Linux 6.16 a client can stall the daemon with a lingering socket, its tables are outside `memory_limit`,
records below a newly denied directory stay readable until their recall, and no fault test has run with it.
