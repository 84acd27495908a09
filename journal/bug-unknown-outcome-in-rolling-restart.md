# A call had an unknown outcome in a rolling restart (N52)

Found by `test_restart_every_server_in_turn`, in 3 of about 530 runs that did not print the errno.

**Symptom.** The same test, run again on the commit that added it, failed in 6 of 152 runs. Each time one `rename` gave ESTALE, which the checker counts as an unknown outcome.

| Build | Failed runs |
|---|--:|
| `c7cd3db`, which added the test | 6 of 152 |
| The parent of `9c77c09` | 0 of 115 |
| The same with `340fbb1` reverted | 0 of 106 |
| `8366b06` | 0 of 97 |

**Cause.** The store refuses a `rename` with ESTALE if the name has another directory than the kernel looked up, and the kernel retries only once.

**Fix.** The failures end before `9c77c09`, and not through `340fbb1`. Of the other commits in that range, `d66e2f9` addresses this race: a wait for cached entries, between the lookups
of a `rename` and its request, made the second loss likely. It was not tested alone. `9c77c09` and the repetition after a second loss [narrowed the race further](estale-races.md).
Its remainder is the ESTALE of `rename` in N25.

**Test.** `test_restart_every_server_in_turn`, which still accepts no unknown outcome.

**Cost.** None: this analysis changed no code.
