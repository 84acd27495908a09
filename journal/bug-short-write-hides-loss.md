# N248: a hole punch succeeds after a short write has hidden a loss

Found by an independent check of recorded requests, by a model.

**Symptom.** In one history on a full array, `sendfile` returned a short count, and 512 KiB of accepted data was dropped. The next hole punch
succeeded and took effect, so the file was no prefix of its writes.

**Cause.** `Client::write` marks a loss as reported when a WRITE request fails. If earlier requests of the same call have succeeded,
the kernel returns their count instead of the error. `check_truncation` then permits the punch, although the program has seen no error.

**Failed attempts to reproduce it.** With one large `pwrite` or `sendfile` onto a filling array, 21 of 21 runs passed: the mount refuses the next request before it drops
the accepted ones, and the punch then fails. The drop must precede a later request of the call. The test delays that request with a buffer that is mapped from a paused mount.

**Fix.** A request does not tell whether it continues a call. So the first failed write of a handle that has written makes the report uncertain. The next hole punch, or truncation
that keeps a dropped offset, then fails with the cause, which tells the program. A second failed write or a failed `fsync` does so too.

`rename` to a new name and `link` are unchanged: they destroy nothing, and a replacing `rename` fails in any case.

**Test.** `short_write_hides_dropped_data`.

**Cost.** A program that did get the error of its `write` sees one more, if it punches or truncates next.
