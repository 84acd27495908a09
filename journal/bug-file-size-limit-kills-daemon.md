# A file size limit let any user kill the daemon

**Found by** an independent test of the client, by a model.

**How it showed.** A mount was started under `ulimit -f`. The first program with the preload library killed its daemon, and other jobs lost their unsynced writes.

**Cause.** `RLIMIT_FSIZE` applies to memory files too, and the `ftruncate` of the block cache raised SIGXFSZ.

**Fix.** Every arenafs process ignores that signal, so the call fails with EFBIG. The library then leaves its reads to the kernel.

**Test.** `daemon/file_size_limit_kills_daemon`.
