# Changing servers while the cluster runs

## The problem

The replicas and the block servers that store the watermark came from the configuration file, so adding either meant
restarting every replica with another file. During such a restart two replicas could disagree about the witnesses: one raises
the watermark only on the new block server, and the other reads "all" block servers without it. A block server could also
register its LUNs from any address, although the design allows another host only after an attestation.

## Membership change when disks can roll back

We chose single-voter changes with learners over joint consensus, because every quorum in the core is one order statistic.
The textbook argument assumes that a replica remembers its configuration. Four rules close the gaps that a rollback opens.

1. **A change commits only through the watermark.** {A, B, C} removes C, and "every replica holds it" commits the entry on A
   and B. B rolls back, and B and C elect a leader in the old group, past a watermark that never saw the change.
2. **No unanimous election under a change.** A's log ends with an uncommitted removal of C, while B and C have committed more.
   B rolls back, and A and B are "every replica". A restarted replica cannot know what is committed, so each change is two
   entries: a transitional one, and a settled copy whose presence proves that the first committed.
3. **The file as a second source.** A founder of a group of one that rolls back to before the growth is unanimous by itself,
   and nothing on its disk can tell. So a unanimous election also needs every replica of the configuration file. A whole
   machine that rolls back with its file, and cannot read the watermark, remains a documented limit.
4. **Witnesses change in the same two entries.** Reads use the union and raises the intersection.

We removed five defences in turn: rules 1 to 4, and the exclusion of learners from quorums. A scripted test in `core_test.cc`
caught each. 600 random seeds caught only the last, so the random test is weak evidence for rules 1 to 4. With all defences,
6,150 seeds of the Raft test with membership changes pass, and 840 of the cluster simulation with an administrator.

A removed replica gets no further entry. Had it received its own removal, it could hold the longest log, refuse every vote and
be unable to campaign.

## Moving a LUN

The store can refuse an old server's registration, but a server that resumes from a pause still has its admission table, and
its sockets hold writes. We considered three defences beyond the attestation, and built the last.

| Option | Cost |
|---|---|
| Ask the store after a pause | Elections need the watermark, so a pause of all machines with one replica down would never end |
| A lease that reads of the LUN renew | A slow disk would stop writes that are safe |
| An owner record, read twice a second and after a detected pause | One 4 KiB read per LUN every 500 ms, and 2.5 s for a takeover |

None covers a thread that is paused between admission and `pwrite`, which is why the attestation stays.

## What the tests found

- **A deadlock when the only block server is replaced** (1 of the first 4 runs). The leader made the new server the only witness
  after a trial raise had succeeded, but that raise needed no write. The server could write only after its registration, whose
  commit needed the raise. A LUN of another owner now counts as no copy.
- **One `open(O_CREAT)` created two files** (1 of 3 runs of 70 s with leader restarts and 150 ms pauses of the mounts). The session
  changed during the create, another mount unlinked the file, and the validation of the open returned ESTALE, after which the
  kernel repeated the call. The create now succeeds. If the new leader never learned of the open, the descriptor gives ESTALE.
- **Unexplained:** 3 of about 530 runs of the rolling restart recorded one call with an unknown outcome, without a violation. The
  test did not print its errno then, and does now. The 430 later runs did not repeat it. Our first guess, the
  documented ESTALE of a lookup that loses a race twice, did not appear under forced pauses either. `estale-races.md` has two
  races that need no pause, and that this workload meets. [A later run](bug-unknown-outcome-in-rolling-restart.md) found the errno.

## The new host's page cache

The manual first told administrators to set `direct_io` for LUNs that can move. Without it, a host that had read the LUN
earlier served those old pages: intact files gave EIO, and it could reload an old watermark. It now drops the pages when it
takes over. The tests of moves now use the default, buffered mode. A loop device gives a LUN file its second page cache.
