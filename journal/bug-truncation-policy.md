# The trash did not keep the truncation of a file with several links

Suspected from the code by an independent test of the client, by a model, and confirmed by a unit test.

**Symptom.** With a file's first link under `--keep 0s`, a truncation through a name under 24 hours was not kept.

**Cause.** A truncation names only the inode, and took the policy of its first link.

**Fix.** Under rules version 6 it takes the link with the longest policy. The kernel gives the daemon no name, so no exact answer exists, and keeping too much loses nothing.

**Cost.** Such a truncation visits each link, and each of their ancestors once.

**Test.** `TrashTest.TruncationIsKeptUnderTheLinkWithTheLongestPolicy`.
