# The status page showed an obsolete map, and offline LUNs as normal (part of N48)

Seen in an independent test, by a model.

**Cause.** The server lists the arenas only after a request, so the first request got the listing for the previous viewer. The map did not use the state of the block servers.

**Fix.** The page omits a listing that is over 6 s older than the status, and draws LUNs that are not open in red.

**Test.** `test_map_is_current_at_the_first_load_and_marks_offline_luns`.

**Cost.** The map appears up to two polls after the page.
