# N43, N143, N144, N113: `events` lost or invented records

Found by independent tests of limits, tools and suspected bugs, by a model.

| Symptom | Cause | Fix | Script in `tests/cases` |
|---|---|---|---|
| Quota refusals displaced a fence and its files | One limit of 4,096 for all events | Four classes, each with its own limit | `quota_refusals_evict_lost_file_events` |
| A restore listed only 4,096 truncated files | The same | 65,536 lost writes are kept, and no event displaces one of its own command. `events` prints how many were discarded | `restore_drops_events_of_open_files` |
| A long list failed | One message | Pages of 1 MiB | `events_exceed_frame_limit` |
| A deep path hid all findings | Only events truncated paths | Findings and quotas do too | `deep_path_hides_all_findings` |
| An intact file was a failed close | Each failed close was reported | Only that of a handle that wrote or tried to | `unwritten_descriptor_is_failed_close` |
| Nothing named the file of a failed read | No record existed | A `failed_read` event and a log line | `failed_read_names_no_file` |

`EventsTest` covers the classes, the pages and the replay of an old log.

## Cost

The class is in the two highest bits of the row's key, and snapshot 4 has three counters. By calculation, 65,536 lost writes take about
10 MB with ordinary paths and 300 MB with the longest.

## N113: a synced file was restored truncated, with no event

A writer releases its write lease at its first `fsync` and at a handover, and a restore listed only leased files. Keeping the lease until the close
would list intact files after each crash, and would still miss a handover. Instead, a release now says whether the file is still open, and the store keeps
such files in the table `open_writers`. The close removes the row in the background, and a fence removes all of its member. A restore records an event for each row.
A file counts as open from its creation or a change through a handle until its last writable handle on that mount ends.

Tests: `backup/restore_omits_event_for_open_file`, `StoreEpochTest.ReportsOnlyFilesThatAreStillOpen`. Cost: one more mutation, which nobody waits for, per file that is synced and then closed, and one more table in snapshot 5.

### The close of a duplicate (N206)

A later test, by a model, found no event after the writer had started a child process, or after `ftruncate` and `fsync` without a write. The kernel sends the same FLUSH for a duplicate as
for the last descriptor, and only a write marked the file as open.

**Fix.** A creation, a resize and `fallocate` mark it too, and every file stays listed until its RELEASE. The first fix took a FLUSH for the last close unless
no RELEASE followed within 0.2 s. That saved a mutation, but a backup in that time missed the file.

**Tests.** `backup/restore_omits_event_after_child_process` and `backup/restore_omits_event_just_after_child_process`.

**Cost.** One more mutation, which nobody waits for, per written file. A backup between a `close` and that mutation gives an intact file an event. With 1 and 8 threads, on tmpfs and on a disk,
the median rate of creating 4 KB files changed by -12% to +2%. The machine was busy, and two builds without the change differed by up to 14%.
