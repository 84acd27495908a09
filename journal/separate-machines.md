# Faults on separate machines

The other fault tests run on one machine. There, SIGKILL keeps the page cache, so a missing `fdatasync` goes
unnoticed, and a partition is a proxy that holds bytes, so TCP never backs off. This check covers both gaps. A
model that wrote none of the code ran it against P1 to P5 and the tables in `docs/promises.md`.

## Set-up

Nine virtual machines with Linux 7.3 and round trips of about 1 ms, set up by steps 2 to 5 of
`docs/deployment.md`. The executables were copied instead of built there. Timers were the defaults.

| Machines | Cores each | Role |
|---|---|---|
| 3 | 2 | One metadata server, on ext4 |
| 2 | 2 | One block server with two LUN files of 3 GiB on ext4, in arenas of 16 MiB |
| 4 | 4 | Two mounts. From run 7, one machine also ran a scrubber, at 30 MB/s with 1 s between passes |

A power loss kills a machine's programs without closing their connections, and drops the unsynced writes of its
data disk. Records and manifests were on another disk. Each run had a new volume, and this load on each client:

- Two `arenafs-bench farm --manifest`: one with `fsync` and frames of up to 2 MB that kept 16 frames per thread,
  and one with `--no-fsync` and frames of up to 300 KB that kept all.
- From run 2, `hot-directory --no-fsync --manifest`.
- `arenafs-history record --realtime-clock` on each mount.
- A probe on each mount, which called `stat` and `pread` on a cached file every 20 ms.
- From run 8, a writer of versioned 60 KB extended attributes. Without it the log never grew enough for a snapshot.

Afterwards, each machine's manifest was verified on both mounts of another machine, all eight mounts ran
`read-final`, and `arenafs-history check` received the fences from `arenafs events`. The clients' clocks were
slewed towards one machine and measured twice a second. The checker was given the measured bound, 1.5 to 1.9 ms.
From run 7, a whole scrub pass and `fsck` followed.

## Results

No run had a violation, a missing or wrong acknowledged file, a deleted file that reappeared, a scrub finding or a
crash.

| Run | Commit | Faults | Files verified | History operations | Fences |
|---|---|---|---|---|---|
| 1 | a9686cc | Power loss of all machines, six times | 7,127 | 67,239 | 48 |
| 2 | a9686cc | With `direct_io` LUNs: power loss of all machines twice, and of both block servers | 3,483 | 14,676 | 16 |
| 3 | a9686cc | Power loss of the leader, each follower, each block server, both block servers, a client, and the whole store (twice, once for 10 s) | 9,227 | 47,318 | 2 |
| 4 | a9686cc | Partitions of 6 to 12 s: a follower; the leader with a client; a client from the store, in both directions and in each one; a client from the array; one way between replicas; the array from the store; a block server, which lost power meanwhile | 15,453 | 97,836 | 8 |
| 5 | a9686cc | Partitions: the leader alone (twice), a follower, the leader from all clients. Disks at 10 to 20 operations/s: all replicas, the leader, a block server, which then lost power. Pauses of 8 to 10 s: a client, all clients, the store, a block server | 11,279 | 68,453 | 2 |
| 6 | 0ed4986 | All clients cut off from the store for 3.2 to 3.7 s, five times | 4,101 | 21,845 | 0 |
| 7 | 6c1d385 | 37 random power losses, partitions, pauses and slow disks in 180 s | 17,498 | 106,313 | 17 |
| 8 | d2845f0 | Power loss of all machines five times, of the array and of the store. With one replica down: a client partitioned, a block server without power, a client paused. Then two more partitions, slow replica disks, and 15% packet loss with reordering | 16,515 | 78,345 | 49 |
| 9 | 85b356d | A block server cut off for 20 s and a follower for 45 s. A replica erased, with a power loss of all machines just after its restart. Power loss of the store | 11,087 | 55,203 | 9 |
| 10 | 85b356d | With libfuse 3.14 instead of 3.18: power loss of all machines | 6,776 | 32,883 | 9 |

- P3: in ten cases a client machine was without the store for 9 to 12 s. From 6 s on, every call of its probes
  failed with EIO, and none blocked. The block servers rejected 4, 27 and 3 stale writes in runs 4, 7 and 8.
- P5: in run 7 the scrubber completed eight passes and reclaimed 6.1 GB, during and after the faults. `verify` ran
  before the last pass, which then found every extent intact.
- With every replica's disk at 10 operations/s for 12 s, no call failed and nobody was fenced.

## The check can fail

A preloaded library made `fdatasync` do nothing in one role. One power loss of all machines followed.

| Role | Result |
|---|---|
| Block servers | 2,042 of the 2,626 reads of acknowledged files failed with EIO, and the history checker reported P1 violations in four groups. No read returned wrong bytes, as P4 requires |
| Metadata servers | All three logs came back empty. The replicas elected no leader, and reported that they were waiting for the watermark at index 5,198. No mount started |

## What the documentation had wrong

**"Cut off for less than 4 s: calls wait."** That is the lease minus the renewal interval, with no time to
reconnect. In partitions of 3.7 s, the lease of an idle mount lapsed in 4 of 14 cases. None was fenced, but the
leader's margin is only 0.19 s. A probe that loses its SYN takes 1 s to repeat it, and renewals wait for the probes.
Busy mounts renew three times a second and saw no error in run 6. Partitions of 2.5 s caused no lapse in 48 cases.
Only the page changed. To tolerate a full 4 s, set `membership_renewal` to 500 ms; that was not measured.

**A leader that reaches its followers but no mount stays the leader.** In run 5 all mounts returned EIO until that
partition healed after 9 s. The brake held the fences, and nothing was lost. The page did not list this fault, and
now does. A possible remedy is one leadership transfer when all members go silent. It is not implemented.

Also, in run 6 the stalls lasted up to 6.7 s, although no partition exceeded 3.7 s. That fits TCP's retransmission
backoff on the request connection, which stays open. The cause was not confirmed.

## Not covered

- On these disks any `fsync` also saves all creates and renames, `O_DIRECT` writes always survive, and no 4 KiB
  block is torn. So only the simulation tests directory syncs, the flush of a `direct_io` LUN and torn writes.
- The machines did not lose power at exactly the same instant.
- A stale result that is younger than the clock bound passes the history checker.
- A benchmark that loses power prints no report, so its own read-back results before the loss are unknown. Its
  manifest and the history are complete.
- The load was light, about 150 frames/s and 700 history operations/s, and says nothing about speed.

## Repeat after the last fixes

The combined plan ran again at `a483f95`: five power losses of all machines, power loss of single roles, partitions,
a pause, slow disks and packet loss. Every acknowledged file verified, 191,424 history operations had no violation,
and the scrubber and `fsck` found nothing.
