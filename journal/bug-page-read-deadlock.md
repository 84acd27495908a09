# N94: a page fault and a resize deadlock after another mount's truncation

**Found by** an independent test of the client, by a model: both calls blocked for 79 s, and the reader got SIGBUS.

**Cause.** A short READ was held, with its page locked, until the kernel had accepted the lower size. A writer that has set
`FUSE_I_SIZE_UNSTABLE` makes the kernel discard every size, and waited for that page.

**Fix.** The hold ends after 100 ms for readahead, which fails, and after 1 s for a single page. A page fault then gets the short
reply, and the size is lowered afterwards. A system call gets EINTR, because it could return the zeros.

**Test.** The case `page_read_deadlocks_with_resize`, in both kernel modes.

**Cost.** The race still stalls both calls for 1 to 2 s. A caller that the daemon cannot inspect gets the error, and so SIGBUS (N272).

## Independent test of the fix

A test by a model, with one run, raced a load or `sendfile` 960 times with a truncation, copy, hole punch or write, in both kernel modes.
The fix held, and the longest stall was 3 s, in the baseline mode.
