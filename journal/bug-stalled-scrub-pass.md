# N44: one stuck part stopped all scrubbing

Found by independent tests of the array and of suspected bugs, by a model.

## Symptom and cause

A pass was one barrier: the next started only after every LUN, the metadata check and its discards had ended. So damage
on healthy LUNs stayed unreported while any one part was stuck.

| Trigger | Cause | Fix |
|---|---|---|
| A block server is down | Its cursor never advanced, and the check needed every LUN | A pass that verifies under a quarter of the busy rate for one interval starts a *round*, which repeats the finished LUNs and the check. The check of a pass skips an unusable LUN |
| Sectors that fail after 7 s | One timeout of 60 s covered the rereads of all blocks, and discarded the result | The timeout is per checksum block. Probes detect a dead connection instead |
| A scrubber is cut off from the array | The leader assigned LUNs by generation | Scrubbers report the LUNs whose probes fail, and others get those |
| A large deletion | The check ended only after its discards | It waits 10 s, and the discards continue in their own job |
| Over 65,536 damaged ranges | The table refused them | A full table takes one merged range per extent |

New extents are now verified in one job per LUN, because one failing LUN made the scrubber drop the whole batch.

## Rejected by reasoning

- Restarting a stalled pass. A slow batch would be abandoned at each restart, and its LUN would never advance.
- An unconditional cycle per LUN. Small LUNs would take the cap from large ones, and lengthen the pass.
- Replacing a running repair with each new report. It would lose its saved tokens, and never discard a large arena.

## Cost

One probe per LUN, scrubber and second. `scrub run --wait` can return before a large discard has ended. An extent with many slow
sectors is still read three times, so 1 MiB of sectors that fail after 7 s gets its finding after about 6 minutes, by calculation.
Snapshot 4 has four more fields.

## Tests

In `tests/cases`: `unreachable_lun_stops_all_scrubbing`, `slow_read_errors_stall_scrub`, `partitioned_scrubber_blocks_passes`,
`discards_delay_next_pass` and `findings_beyond_table_are_unlisted`. Also `ScrubAssignmentTest` and
`ScrubStateTest.RoundRepeatsFinishedLunAndDoesNotDelayPass`. `test_stale_repair_keeps_committed_data` expects the new job's name in the log.

## The late finding

`scrub/slow_read_errors_delay_finding` reproduced the delay above: no finding after 30 s, with 2 MiB of sectors that fail after 1.5 s. A block server now ends the first scan of an extent
at an unreadable block once failed reads have taken 2 s. The scrubber records that block, goes on with the batch, and then reads the extent in full, which replaces the finding.
Marking the unread rest as damaged was rejected, because it would report intact data. The pass itself still takes as long, plus one short scan per such extent.
