# N122: a mapped read below the size from `fstat` gets SIGBUS

**Found by** an independent test of mounts, by a model: 17 to 25 readers were killed in 8 s beside an appender on the same mount.

**Cause.** A GETATTR reported a size that included a write whose caller had not applied its reply yet. If the kernel discarded the
attributes, `fstat` still returned that size, while page faults used the old one. The daemon took the size for known, so no
refresh followed.

**Fix.** After a write has extended a file, the first reply to another thread waits for a refresh of the kernel's inode.

**Test.** The case `mapping_below_fstat_size_gets_sigbus`, in both kernel modes.

**Cost.** A `stat` or an `open` beside a local writer starts a thread, and the writer waits for it. It needs `CAP_DAC_READ_SEARCH`.

**A regression, undone before Linux 6.6.** An independent test of the mount's fixes, by a model, saw `stat` take 12 s beside a process
that extended the file. Buffered writes do not wait for a refresh, and the kernel discards each reply beside them. A mount with
buffered handles therefore demands no refresh, and keeps this bug.

That removes only the added delay (N156 stays open). At a load average near 150, `attributes/stat_starves_beside_writer` saw 108 to 149
sizes in 60 s with the demand, and from 199 sizes in 60 s to 400 in 16 s without it. Release 0.1.0 gave 227 in 60 s, and 400 in 4.5 s.

## N156: fixed

`verify_inode` demanded a reply that equals the kernel's size, which a series of extending writes prevents. It now also accepts a size that those writes have raised to that of an earlier reply.
`stat_starves_beside_writer` took 10 to 15 s in 20 runs, and 41 s in one run before, which is still below its timeout. The slowest `stat` of 8 s took 34, 35 and 34 ms, against 2, 994 and 993 ms before.

## N122 before Linux 6.6: fixed

A direct write now demands the refresh there too. After a buffered one, a reply to another thread waits until the kernel's cached size includes that write (`wait_for_extension`).
Beside such a writer, a `stat` takes about 15 ms on average, instead of under 2 ms.

The cases `buffered_mapping_beside_append_gets_sigbus` and `buffered_mapping_beside_extension_gets_sigbus` passed 20 runs each. But they also passed 14 runs without the change, and one each
on 0.2.0. So did a variant whose writer had idle priority on a busy CPU.

The case `fstat_precedes_size_of_buffered_write` delays each WRITE's reply with a preloaded library, and fails without `wait_for_extension`. It also showed that the wait's timeout of 3 s let the bug
through. The wait now ends only when the kernel has the size, or accepts a refresh, which it does once the call has returned. So a `stat` can wait for a whole `write` that extends the file.

## Again, before a file's first load

With page leases, the check applied only from the first load on. `fstat_precedes_size_of_buffered_write` failed once under load, when its write had overtaken that load,
and a model then reproduced it with a delay of 0.3 s, which the case now has. The check now also applies if another thread's write reaches the size in the reply.
Such a `stat` starts a refresh, unless no write has followed the last one.
