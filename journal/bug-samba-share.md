# The Samba share loses locks, lists empty versions, and writes below a late mount

Found by independent tests of the mounts, the clients and outside interfaces, by models. The causes are from the source of Samba 4.17.12.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A shared lock vanished when another handle of the workstation was closed | `posix_lock_list` omits the ranges that the process holds, but the locks belong to a descriptor | `smbd force process locks = yes`. Samba's own log message spells it with a colon, which has no effect | `samba_shared_lock_vanishes` |
| The previous version of a scheduled directory was empty | `shadow_copy2_readdir` ends the listing at `..`, which is in no snapshot | In a snapshot, the mount lists `..` last | `samba_previous_version_is_empty`, `snapshot_listing_repeats_or_omits_parent` |
| Before the mount, uploads went to the local disk | Nothing orders `smbd` after it | `root preexec` refuses the connection | `samba_shares_directory_below_mount` |

For the empty listing, `dirsort` above `shadow_copy2` would skip that conversion; it was not tried, because it buffers whole directories. `shadow:snapdirseverywhere = no` works,
but hides every schedule below the share's root, which the manual of 0.6.0 recommends.

**Cost.** The preload library lists the directories of snapshots through the kernel, and each such listing takes up to one more request.

**Not fixed.** No setting reaches these. Each has a case that is expected to fail, and `docs/exports.md` gives the remedies.

| Case | Cause |
|---|---|
| `samba_nested_snapshot_hides_versions` | `shadow_copy2_find_snapdir` stops at the nearest `.snapshots`. That directory would have to list the snapshots of its ancestors |
| `samba_cannot_restore_deleted_directory` | `filename_convert_dirfsp_nosymlink` opens the parent without the version's time |
| `samba_exclusive_lock_is_shared` | `map_posix_lock_type` takes `F_RDLCK` for a read-only descriptor |
| `samba_connection_keeps_dead_mount` | Inferred: the connection's process keeps its working directory |
