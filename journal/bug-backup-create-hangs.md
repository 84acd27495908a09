# N114: `backup create` hangs on a stalled destination

**Found by** an independent test of the operator's tools, by a model. The command still ran after 45 s, so the timer took no
later backup.

**Cause.** Calls on the destination had no deadline, and a blocked system call cannot be cancelled.

**Fix.** A watchdog thread around each call on the destination ends the process after the documented 10 s. The unit has a
timeout below the timer's interval, for a call that not even the exit interrupts.

**Tests.** `backup/backup_create_hangs_on_stalled_destination`.

**Cost.** One short thread per chunk of 512 KiB. The partial file stays until a later `--keep` removes it.
