# Full hosts, remounts and hosts files

Independent tests found five bugs that depend on how the block server's host is set up. `tests/cases/hosts` reproduces each.

## A reflink copy on XFS

`cp` shares the LUN's blocks, so a record's first overwrite allocates, and a full host kept the LUNs closed.

| Option | Result, on a full 400 MiB file system |
|---|---|
| Unshare the records at the start | Needs the space that is missing |
| Free a reserve, and repeat the write | A direct write of 4 KiB failed with 64 KiB freed, and succeeded with 128 KiB. Any other writer can take that first |
| **Clone a preallocated block, as on Btrfs** | Succeeded with 5 free blocks. `fallocate` can take those too, so a refused clone frees 8 reserved blocks and is repeated |

The cloned block is not shared afterwards, so each record needs the reserve once, and 1 MiB per descriptor suffices.

## Quotas

The guess was that a Btrfs quota only needs EDQUOT to be treated as ENOSPC. That changed nothing. With 16 KiB left under the limit, Btrfs also refused a write to a
preallocated block, a clone, a truncation and `touch`, because it charges metadata to the quota. No reserve helps, so this stays in N205.
EDQUOT does use the reserve now, for the quotas of XFS.

## `chattr +C`

Btrfs refuses a clone between files with and without checksums, so the reserve now copies the LUN's flag. A start on a full host passed twice without that fix,
probably because each refused clone freed a block, and such a LUN needs only one per record. The test therefore also tries the clone.

## A Btrfs remount

The lock's identity contained `st_dev`, which Btrfs assigns at each mount. It now has the file system's id and the subvolume.
Other file systems keep `st_dev`: one ext4 image on two loop devices has one id, but two page caches and two locks.

## The own name on loopback

Red Hat's cloud images map it to 127.0.0.1 and ::1. Listening everywhere for any name on loopback would expose a server that was configured as `localhost`,
so the rule requires the machine's own name.
