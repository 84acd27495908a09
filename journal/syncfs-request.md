# `syncfs` through a real request

**Problem.** On Linux 7.3, the direct write of the [marker file](bug-syncfs-commits-nothing.md) waits for the page whose READ the daemon holds.
Each first write stalled for 30 s, and `syncfs` committed nothing.

| Option | Result |
|---|---|
| `FUSE_HAS_SYNCFS` (protocol 7.47) | Used where offered. No available kernel has it, so it is untested |
| `fuseblk` on an empty loop device with autoclear | Chosen from protocol 7.45 (Linux 6.18, where `fuse_fill_super_common` sets `sync_fs`). Tested on 7.3 only. It also covers mapped stores and a killed daemon |
| The marker file | Only if the daemon's own `syncfs` at the start produces no request. Writes wait for that probe during the mount's first 100 ms at most |

- The mount's type must be chosen before its INIT, so the daemon reads the INIT of a temporary connection.
- The design expected the source to become `/dev/loopN`, which would break `mount -a`. But the kernel lists the string that it was given, and resolves it from the working directory.
  So a thread mounts from a private tmpfs whose device node has the name `arenafs:VOLUME_ID`.
- The last unmount of a `fuseblk` mount waits for DESTROY. The daemon's clone is the last one, so `umount` does not wait for a paused daemon.
  A container that holds the last bind mount does.
- The baseline mode keeps SYNCFS, because it cannot emulate an older kernel's direct write. So only kernels before 6.18, and `test_mechanism_errors.py` on 6.18, run the marker.

**Cost.** One loop device per mount; 1,000 mounts on one machine were not run. `sync` waits for every paused daemon of its machine.
