# `lun move --accept-data-loss` can leave the LUN closed

**Found by** a CI run: `test_foreign_blocks_are_read_as_errors[roll_back_luns]` failed once, because seven of eight LUNs opened.

**Cause.** A restarted block server reads its recent extents, and remembers a missing one so that it does not read them again.
The acceptance cleared that finding. If it arrived during the reads, the finding was stored afterwards, and the LUN stayed closed
until the command was repeated. 0.7.0 has the same code.

**Fix.** `CopyVerifier::verify_pages` checks the acceptance after each read.

**Test.** `OwnershipTest.LossThatIsAcceptedDuringTheVerificationOpensTheLun` sends the acceptance at 50 times after the start. It fails without the fix.
