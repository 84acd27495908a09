# N372: a LUN stayed closed after several flipped bits in one short extent

**Found by** the simulation, in one of 10,000 seeds. A change of the read path moved it to seed 28, where a trace showed the cause.

**Cause.** A server that starts checks that the LUN holds the recent extents. It accepted a wrong checksum table if one flipped bit explained it, or if the data was intact.
The faults had flipped two bits in the table of an extent of 16 bytes, and two in its data.

**Fix.** For a table of one entry, the search covers three bits. That takes at most 44,000 root checksums, of which one matches by chance with a probability of 10^-14.

**Test.** `OwnershipTest.DamagedTableOfARecentExtentClosesNoLun`. At `f992c7bb`, seed 28 ends with a read timeout on the closed LUN, and passes with only this fix added.

**Longer extents.** One damaged block and two damaged bits of the table still closed the LUN. A keyed entry depends on the extent's nonce, so one entry that matches its block
shows that this extent's table was written, which is all that an intact table shows. The test is `OneIntactBlockOfARecentExtentKeepsTheLunOpen`. Extents with CRCs, from early versions, give no such evidence.

**What remains** is in `N372DamageOfEveryBlockAndItsEntryClosesTheLun`. Heavier damage to both parts, without one such block, looks the same as an outdated copy, so the LUN stays closed until the operator decides. The cause in the first of those seeds is inferred, because it no longer reproduces.
