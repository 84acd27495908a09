# A lost write returned a deleted file that ended with its own CRC (N66)

Found by an independent test of the array, by a model.

**Symptom.** After a lost write, a read returned the bytes of the previous file at that address, and the scrubber found nothing.

**Cause.** Every message that is followed by its own CRC-64/XZ has the same CRC-64/XZ, so the two extents had equal tables. The same holds for any
format of aligned pages that end with that CRC. Nothing on the array depended on the extent's nonce.

**Fix.** Version 2 of the extent has a checksum that the nonce keys: NH, the hash of UMAC, over each KiB, and a CRC of the sums. The root
checksum covers the version, so the metadata needs no new field, and a reader tries both. Extents of 0.1.0 stay readable with their CRCs.

| Option | Why not |
|---|---|
| The nonce in the trailer, or as the CRC's initial value | A CRC is linear, so a lost write of data alone would still pass |
| Another polynomial | It moves the defect to other file formats |
| Poly1305 of libsodium | Not measured. It has no AVX2 code there, and every read computes the checksum |
| XXH3 | A new dependency, for a similar construction |

**Tests.** `reads/previous_owner_passes_checksum`, and `KeyedChecksumDistinguishesBlocksWithEqualCrc` for the loss of single blocks.

**Cost.** On cached data, one core of a loaded machine computed 20 to 24 GB/s, against 38 to 42 GB/s for the CRC (three runs). A writer computes
both, because requests keep their CRCs. The effect on throughput was not measured.

## Independent test of the fix

A test by a model, with one run, used pages that end with their own CRC, swapped KiB segments, a zeroed extent and another file's extent.
The result was EIO and 4 findings.
