# Calls in one directory wait for a multiple of `operation_timeout` (N258)

Found by an independent history test, by a model. Open.

**Symptom.** While the array was paused, three concurrent creates in one directory of one mount ended after 60 s, after 180 s, and with the pause after 192 s.

**Cause.** Inferred from the control, in which calls in separate directories end together: the kernel holds the directory's lock during a create, and the timeout of a request starts when it arrives.

**Not built.** A mount could fail new requests at once after one has timed out. It cannot tell whether the cause of that timeout affects them or has ended, so calls that would succeed would give EIO.

**Test.** `names/directory_calls_multiply_timeout`, which is expected to fail.
