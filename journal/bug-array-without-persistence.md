# The restart of an array without persistence undid a fence (J3)

**Found by** a review of the documented limits, by a model.

**How it showed.** With a mock array that rejects APTPL, a fenced server overwrote a block of the new owner once the array had lost its reservations.

**Cause.** A server whose registration with APTPL or PTPL was rejected repeated it without that flag.

**Fix.** The registration fails, and the error names the requirement.

**Cost.** Such an array needs `fence = "agent"`, also if it served an earlier version.

**Test.** `fences/array_without_aptpl_undoes_fence`. NVMe has the same change, and no mock of its commands.

## Open (J3)

`fences/cleared_reservation_undoes_fence` and `J3ReplacedNvmeKeyKeepsItsWrites` show what remains.

| Option | Verdict |
|---|---|
| Check the reservation before each confirmation | No effect. The harmful write replaces data that was confirmed earlier, while the reservation still existed |
| Check it before each write | No effect. That write has passed the old server's checks already, and waits in its kernel or in the network |
| Require PTPLS in the NVMe report | Not chosen. Linux's target ignores the request (`nvmet_execute_pr_register`) and always reports 0 (`nvmet_execute_pr_report`), so the only tested NVMe target would be refused |
| Never reuse the old server's arenas until it has drained them itself | Not built. It is the only protection against a cleared reservation, and `--attest-off` behaves so. Each dead server would withhold its granted arenas until it runs again, as in N165, which is what a reservation exists to avoid |
