# Paused mounts held the space that the trash leaves unused

**Found by** an independent test of the client, by a model. With 16 block servers, 2 GiB and 49% of it free, three of four mounts were paused.
One write of the fourth took 20.4 s, and that shortage ended the hold on two fences (R9). With two block servers, no write took 0.8 s.

**Cause.** The trash leaves a tenth of the capacity unused, and that includes the unused parts of grants. A shortage recalls the grants, but a paused mount releases none.
Striping raised a mount's grants from 4 to 16, so on a small volume a few mounts hold that tenth.

**Fix.** Once a shortage has lasted 1 s, the purge counts the unused bytes of the grants that precede it as used. A lower limit on the grants would have ended striping on such volumes.

**Cost.** The trash loses entries earlier, by at most the size of the unreleased grants. The writer still waits 1 s each time that it has filled a tenth of the array, so in the first run above one frame in 14 takes 1.3 to 1.5 s.

**Test.** `tests/cases/space/paused_mounts_hold_trash_reserve.py`.

## Open

That wait is N387, and `space/paused_mounts_delay_writes` shows it: 1.48 s. No fix was built. The space of a paused mount's grants cannot change hands before its fence, so only the trash can give any.
The trash promises its entries until a writer has waited 1 s, and the purge and the next grant follow that second. A purge ahead of the shortage would delete entries for a pause that usually ends sooner.
