# The preload library delayed signals that have no handler

**Found by** an independent test of the library, by a model, before a release had it.

**How it showed.** SIGALRM and SIGHUP did not end a program whose first call waited for a paused daemon.

**Cause.** [`SignalDeferral`](bug-library-keeps-state-after-jump.md) blocked every signal but SIGINT and SIGTERM.

**Fix.** It blocks only the signals that have a handler, because only a handler can jump.

**Cost.** 62 calls of `sigaction` instead of 2, for each attachment, reset and directory that the library opens.

**Test.** `preload/attachment_blocks_fatal_signals`.
