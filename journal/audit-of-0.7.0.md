# The audit of 0.7.0

A model that wrote no product code listed the promises of the design and the manual, matched each with a check, and ran those under faults.
The machine had 32 cores, Linux 7.3, and logs and LUN files on ext4. Other work kept its load average between 60 and 300, so no time here measures speed.

## Promises and their checks

*Names* is the [history recorder](../docs/history-checking.md) with `farm`, and *data* the [data history](../docs/history-checking.md#data-history), which this audit added.
*External* is a second recorder and checker outside the repository, with locks, appends, mappings, attributes and a proxy on every connection.
It predates failover and the trash, so an *adapted* copy ran too. Only the unchanged one counts as an acceptance check.
*Trial* is a script of this audit. [The first audit](audit.md) covers the pages of the manual that are not named here.

| Source | Promise | Check |
|---|---|---|
| Design, `promises.md` | P1: `fsync`, `msync` and `close` survive any crash, fence or restart | Names, external, data (`lost commit`) |
| | A failure leaves a prefix of the writes | External, data (`no prefix`, `older than a read`) |
| | P2: metadata is linearizable, and a failed mutation has no late effect | Names, external |
| | P3: no write after a fence; EIO within one lease | Names, external, `tests/faults` |
| | P4: no corrupt or foreign bytes | All three |
| | P4, P5: damage is reported, and repair frees nothing in use | Continuous passes without a finding, then `fsck`. Only `tests/scrub` injects damage |
| | A slow store causes no fencing storm | `test_mass_expiry.py` with 120 mounts |
| | One machine's failure causes no error on another | Data (`error without a fault`), `farm`'s errors by mount, external with single faults |
| | The table of recovery times | The `long` tests of `tests/faults` |
| `failover.md` | A killed, paused or cut-off owner causes no error, also with the leader | Names and data, until the LUNs have moved and the load has continued |
| | The preferred server takes its LUNs back, and the quarantine ends | The same; trial of 40 faults of the two servers, up to 3 s apart |
| | The survivor serves alone after the store has forgotten the other | Trial: 5 minutes, with four leader deaths, three restarts of the survivor, a scrub pass and takeovers |
| | Reservations and `agent` | **Not checked here:** every run used `fence = "process"` |
| `preload.md` | P2 holds for the tables, with a paused, killed or fenced daemon | Names with the library on every second mount; external with it everywhere |
| | Published writes are accepted data, also if the program is killed | Data (`lost write`). Each run requires that the library has served reads and writes |
| | Shared blocks are never stale; programs with and without the library agree | Data |
| | Other calls follow the logged writes | Trial: 27 kinds of call after logged writes, against ext4, in each cache mode |
| `snapshots.md` | A snapshot has every returned `fsync` and `close`, at one instant, and a prefix of each open file | Data, with about one snapshot per second during all faults |
| | It never changes, also when its neighbours are deleted; a deleted one gives ESTALE | Data (`changed snapshot`) |
| | Schedules, `diff`, `restore` and `clone` | **Not checked under faults;** `tests/snapshots` |
| `trash.md` | It gives way to writers, and counts as free | External fills the array; names ran 30 minutes on a volume that the trash had filled |
| | `trash restore` | **Not checked under faults;** `tests/snapshots` |
| `page-leases.md` | Mappings and `sendfile` see committed data, and mappings see other mounts' stores at once | Data, external. N322 is exempt |
| `upgrades.md` | A takeover causes no error, and keeps descriptors and mappings | Names and data, alone and during other faults, between equal versions |

Each rule of the data checker finds a falsified call in `test_data_checker.py`. The adapted external checker finds its 13 on a record with single faults.
On one with combined faults it missed a falsified read of tiles, and had no call for its last falsification.

## Findings

No run lost acknowledged data, or returned a stale or foreign byte.

| Finding | State |
|---|---|
| After logged writes, a lock relative to `SEEK_END` covered the wrong range, and `FIONREAD` was negative | Fixed in the library |
| After `cp a b; rm a b`, `df` counted the 24 MiB as used until the trash was purged | Fixed in the trash. No file's `exclusive_bytes` had an extent that two files shared |
| Another mount can see the first part of a write, at any byte | Not changed, and now in `posix.md`. See below |

## Failed runs

**A size of 20,448 bytes**, in a group of 32 KiB chunks, once in 707,321 operations, just after a block server was killed. The first guess was that the kernel
had split the call at a page of the caller's buffer, but write-only handles are direct. The size is 20,480 less four checksum tables of 8 bytes: the trash had
filled the volume, the write took several short extents, and the first four were committed while the next waited. That run's record was not kept.
A trial with a volume of 4 to 12 KiB holes and a block server paused for 0.5 s showed parts of 4,088, 8,184, 12,280, 16,368 and 24,552 bytes, and none without the holes.
The manual promises a prefix, and ext4 shows one by the page. Holding such extents until the write is whole was considered and not tried:
on a nearly full array, only their commit frees the grants that the rest needs.

**The soak's descriptors** of one replica had the medians 69, 57, 67 and 67, and the check compares the second with the last. The first quarter rules out a leak.
That a leader has more connections explains it, but the samples had no role. Every other check of that soak passed.

**`test_mass_expiry_delays_fences_of_late_mounts[120_mounts]`** timed out at a load average of 200, after its proxy had used 20,000 descriptors.
A delayed mount opens 1.1 connections per second to each replica, which for 60 mounts and 30 s takes 12,000 of them. The proxy's one thread had also fallen
behind, so the probes kept timing out after the delay.

**Two mapped reads took 63 and 64 s** in the first version of the data history. Each copied 645 pages of a file in use, across two failures of a whole machine,
so neither need have been one wait. A recorded call now covers at most 64 pages of a live file.

**Five page loads took 63 to 100 s** with 120 mounts, at a load average of up to 870. That run had no other violation in 489,822 operations on names and 150,000 on data.
All mounts were behind the proxy, which delayed the heartbeats of `block-0` until its LUNs moved every 4 s. A trial with a busy writer found no starvation: the slowest
load of 9 readers took 0.2 s, or 4.5 s with 0.6 s of delay to the array, and that of 19 readers 19 s with 2.5 s of delay. The five waits themselves were not traced. Only four mounts now use the proxy.

**`farm` got ENOENT** after a mount's second takeover. The harness had taken the old daemon's exit for a crash, and had mounted again.

**The unchanged external checker** failed two of six runs on 0.6.0. It reported a block server that the new owner of its LUNs had fenced as a process failure,
the ENOMEM of N318 as a wrong errno and as six groups without a linearization, and 16 MiB as leaked. The last fits the trash's estimate, but that volume was not examined.
A later run reported the page fault of a fenced mapping as N17. [The replacements](test-replacements.md#the-history-harnesses-for-070) list what the adapted copy changes.

## Runs on 0.6.0

| Run | Result |
|---|---|
| External, unchanged, 120 s of combined faults: plain, Linux 5.14's features, library | **Failed**, **failed**, passed |
| The same with single faults | All three passed |
| The 23 `long` tests of `tests/faults` and `tests/scrub`, with their time limits | Passed |
| `test_mass_expiry.py` with 120 mounts | Five passed, one **failed** |
| The controls of `tests/cases` | 350 passed, one skipped |
| Administration, each fault twice, and the three tests of maintenance under faults | Passed |
| Names, 30 minutes, 707,321 operations | **Failed** on one partial write |
| Soak, 30 minutes, 1,465,920 operations | **Failed** on one replica's descriptors |
| Data with 4 mounts: each failure alone; 200 s of combined faults | Passed |
| Trials: 40 faults of block servers; a lone survivor | Passed without any error |
| Trial: a block server, the leader and a mount fail together, six times | No error on another mount; **failed** on the two slow reads |

## Runs on `82f57e1`

The unchanged external checker **passed one of six runs** beside a run with 120 mounts, at a load average of 340. Three could not make their final reads, and two with
single faults had EIO. In the two logs that were read, the store lost its leader every few seconds without a fault. All its connections pass through the checker's one proxy thread,
so a lack of CPU is the suspected cause. The adapted copy then passed two of three runs; in the third, one waiting call outlasted its lease by over 1 s.

| Run | Result |
|---|---|
| Soak, 26 minutes, 894,315 operations | **Failed** on one premature EDQUOT, about 4 s after a 10 s outage of the store (N362). The history was linearizable. The leak check did not run, and would have failed on `block-0`: 105 to 122 descriptors and 16 to 26 MiB, neither of which grew steadily |
| Data with 120 mounts and faults of servers | **Failed:** one group reached the search limit, so the data was not checked, and two writes gave EIO (N363) |
| Data on a volume that the trash has filled | Passed. It ignores the recorder's P4 violations, which has not been reviewed |

## Runs on `061bbf9`

The unchanged external checker passed six of six runs beside the test suite: combined and single faults, each plain, with the features of Linux 5.14 and with the library.
Both data histories with a machine's failure passed with 4 mounts, and that with faults of servers also with 120: 602,374 operations, and no error.
