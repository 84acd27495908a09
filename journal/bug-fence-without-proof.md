# A block server's fence was believed without proof

Found by an independent test of the assumptions about outside interfaces, by a model, with mocks of the array and the hypervisor.

**Symptom.** A fence reported success, and the old server then overwrote a block of the new owner.

| Cause | Fix |
|---|---|
| libsgutils 1.46 returns success for a command that ends with only `host_status` set. Since 1.48 it also has a new category for the refusal of APTPL | `scsi_command.cc` sends `SG_IO` itself, and checks the status of the device, the transport and the driver, and the length of a reply |
| Nothing checked the result of a preemption | Each one, in a registration too, ends by reading the keys and the reservation. That covers NVMe, whose status was checked already |
| A later key of the old server counted as proof, although it is registered before that server preempts its earlier key. So did a repeated registration after an interrupted preemption, and one that replaced the key | Only the process that has completed a preemption or a reset has proof. Otherwise SCSI resets the logical unit. With NVMe, only the old server itself accepts a key that it has replaced |
| Agents report a suspended machine as off, and then skip `action=off` | The agent must find the host on and switch it off |
| A killed process leaves its direct writes queued in a network file system | `process` refuses such a LUN, and `agent` fails for a process of its own boot |

## Options

- **Power a host that is off on, and then off again.** That is a proof, because the resumed write lands in quarantine. It would also start a machine that someone is repairing. Rejected.
- **Only look for `Already OFF` in the agent's output.** Scripts and agents in C print other text. It remains as a second check, for a suspension between the two runs.
- **The first draft had no exchange of proofs.** With three servers, two new owners fence one host, and the second always finds it off. The heartbeats now carry the ended boots through the leader. Committing them would close no gap: the proof is lost in either design if its server dies before it has sent it.
- **Wait for the direct writes of NFS with a buffered read,** which Linux serializes behind them. That is an internal detail of the kernel. Rejected.
- **Refuse arrays without persistent reservations.** Linux's NVMe target, the only one tested, would be refused. Such an array still accepts every write between its restart and a server's next check. [Since 0.9.0](bug-array-without-persistence.md), an array that rejects persistence is refused.

## What the first fix broke

An independent test by a model found three consequences of a fence that can now fail for good.

- The repeated fence switched the host off as soon as an administrator had started it. A server that has found a host off now leaves it alone.
- The leader ordered only the fence of the oldest writer, so no later one of that LUN was fenced. Attested writers now come last.
- A server that was stopped after the replicas could release its LUNs only on the LUNs, and stayed an unfenced writer. That record now names its identity, which then needs no fence.

The same writer would also have kept the arenas of every later move, because a quarantine ended only with the LUN's last unfenced writer. From rules version 6, an arena that only one writer can write waits only for that one.

## Cost

- A host that was already off stays an unfenced writer until its server runs again. Members' fences then need `lun move --attest-off`.
- After a crash of a server with `agent` on a network file system, its granted arenas stay in quarantine until the host restarts.
- A `scsi` server that restarts after a crash resets the logical unit once. An agent runs three times instead of twice.

## Tests

`fences/scsi_fence_ignores_transport_error`, `fences/agent_fence_accepts_suspended_machine`, `fences/agent_cuts_power_of_booting_host`, `fences/attested_host_blocks_later_fences`,
`fences/clean_stop_on_network_storage_blocks_fences`, `WriterHoldsOnlyTheArenasThatItCanWrite`, `lun_fence_test`, `tests/lun_fence` and
`test_one_power_off_fences_the_luns_of_every_new_owner`. The scripted agent of `test_agent_fence.py` always reported "off", which is the bug's trigger. It now has a state.
