# N248: a hole punch succeeds after a short write has hidden a loss

Found by an independent check of recorded requests, by a model.

**Symptom.** In one history on a full array, `sendfile` returned a short count, and 512 KiB of accepted data was dropped. The next hole punch
succeeded and took effect, so the file was no prefix of its writes.

**Cause**, from the code. `Client::write` marks a loss as reported when a WRITE request fails. If earlier requests of the same call have succeeded,
the kernel returns their count instead of the error. `check_truncation` then permits the punch, although the program has seen no error.

**Attempts to reproduce it.** Two scripts passed. In one, the first request was refused. In the other, a 112 MiB `pwrite` returned a short count,
and the bytes in the range of the punch were kept. The drop must happen while a later request of the call waits.

**To try.** Count the first failed request of a handle that has written as unreported, for truncations and holes.
