# Two hosts served one LUN after a host name moved (N5)

Found by an independent test of suspected bugs, by a model.

**Symptom.** A standby host took over the block server's DNS name and opened its LUNs at once. A stalled write of the old host then
destroyed a file that was closed after a confirmed fence. If both hosts ran, they superseded each other about 19 times a second, and
served stale pages.

**Cause.** The store and the owner record compared only the server's name and address. The file lock, which that comparison relied
on, excludes a predecessor only in the same kernel and on the same device.

**Fix.** A server reports three ids, which the store and the owner record keep.

| Ids of the predecessor | Conclusion |
|---|---|
| The same boot and the same locked file or device | The lock has excluded it |
| The same boot and another device | Another host: a release or `lun move --attest-off` is needed |
| Another boot of the same machine | A reboot. The LUN opens after the takeover delay of 2.5 s |
| Another machine | Another host |

The machine id covers `/etc/machine-id`, the firmware's UUID, the lowest permanent address of a network adapter and the IP address. If
even those are equal on two running hosts, the older process reads the new owner record, drains and flushes within the delay. A
superseded process registers again only while the store names its own lock, so two hosts cannot alternate. A literal loopback address
cannot move, and such a server reports no ids, so a local cluster can be copied.

**Failed attempt.** An earlier one used the machine id and the boot id alone. Cloned images share the first, and the reproducers' hosts
share both. Its test also mounted over `/etc/machine-id` for the whole machine.

In that attempt, `test_move_refuses_other_storage_and_replaces_the_only_block_server` failed once on a LUN that was still locked after its
server had been killed. A lock can outlive its process: a LUN file on a tmpfs is mapped, and a reader of `/proc/PID` keeps the mappings. That
explanation comes from reading and was not reproduced. A starting server now waits 1 s for a lock.

**Tests.** `luns/moved_host_name_overwrites_files`, `luns/two_hosts_serve_one_lun`, `OwnershipTest`,
`EqualAddressDoesNotMakeAnotherHostTheSuccessor` and `test_host_identity.py`.

**Cost.** LUNs open 2.5 s later after a reboot. After an unclean stop, a changed mainboard, network adapter, IP address or, within one
boot, device number needs `lun move --attest-off`.

**Regression.** An independent review, by a model, found that the only block server could not return on another device after a clean stop while a replica was down. Its LUNs
counted as foreign, so it stored no watermark, and its registration could not commit. The owner record now states the release
(`consensus/new_device_with_replica_down`).

**The refusal had no end.** A rerun of the original `two_hosts_serve_one_lun` still failed: while the first host ran, a mount that connected by name reached
closed LUNs and got EIO. The project's copy had hidden that by stopping the first server, and no longer does. A server now resolves its name once a second
(`wait_for_host_location`). After three results with neither its initial address nor that of a local interface, it runs the graceful stop and destroys its runtime, which
closes every socket and lock. When the name returns it starts as a new process would, so the store's rules alone still decide who writes. `luns/host_name_moves_and_returns` tests
the return, failed lookups and local addresses. The cost is one lookup a second, and an outage while the server's name service gives a wrong address. A release that takes more
than 10 s is not repeated, and the new host can then need the attestation.

**A paused clone.** A clone with equal ids that is paused with an admitted write looks like a reboot, and no id can tell them apart. So a registration from another boot without a release now
withholds the granted arenas, as a move does (rules version 2). The late write then lands only in its own range. A release that only the owner record holds counts too, because the
replicas are often gone first when all machines shut down. The test is `test_reboot_without_release_withholds_granted_arenas`. It checks the withholding, and
`luns/paused_server_writes_after_lun_move` that withholding protects files. After a crash of a block server's host, up to one arena per grant is unavailable until `lun move --reuse-space`.

An independent review, by a model, measured that cost: with 4 mounts on 1 GiB, each crash withheld 128 MiB, and after 7 an empty volume gave ENOSPC. It stays, because a timer or a shortage of space proves
nothing about a paused clone. `status`, the metric `arenafs_withheld_bytes` and the runbook's section on a full disk name the space and its remedy.

**Its cost is open as N165.** An independent test of this fix, by a model, measured 128 MiB per crash with four mounts on a volume of 1 GiB,
and ENOSPC after seven (`space/reboot_withholds_free_space`). The fix stays, because a late write into another file is worse.

**N165, narrowed.** Nothing is withheld where the earlier boot cannot be a paused clone. A LUN file on a local file system has one kernel at a time, or that file system is corrupt
anyway. A physical machine, identified by its permanent adapter address, runs one kernel at a time. Only x86 states the absence of a hypervisor, and one that hides itself defeats this.
`space/reboot_withholds_free_space` passes now. `test_reboot_without_release_withholds_granted_arenas` uses loop devices, and simulates a virtual and a physical machine.
A virtual machine with a shared device gives no such evidence, [as with a move](bug-paused-server-after-move.md), and stays open (`space/virtual_machine_reboot_withholds_free_space`).
Since [striping](striping.md), a mount has up to 16 grants instead of 4, so a crash can withhold four times as many arenas (from the code; not measured). Fewer grants for such LUNs
would only raise the number of crashes until ENOSPC, and were not built.

**A moved IP address.** The old host does not notice it, so a script checked that no LUN gets two writers. It moved the address between two network namespaces, each with its own boot id
and loop devices, while the old server kept running and reached the store. With another machine id, the new server kept its LUNs closed and writes gave EIO until the old one was stopped.
As a clone with equal ids, it opened them, and the old server closed them for good. In one run of each, every closed file was readable on both mounts and `fsck` was clean.
