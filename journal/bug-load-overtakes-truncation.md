# A page load overtook a truncation, and `sendfile` returned zeros

**Found by** a developer's test of [another fix](bug-sendfile-starves-truncation.md), which made it more frequent.

**How it showed.** One mount appended to a log, and another truncated it to zero and read it with `sendfile`. In 0.9.0, 5 of 18,469 calls returned zeros. With that fix alone, 37 of 28,285 did.

**Cause** (from the code; the fix confirms it). Loads pass a waiting change while a size update runs. A truncation counted as waiting until its reply, so the notice of an append let a load start during the mutation.
The load verified the old size, read the truncated file, and filled the page with zeros below the kernel's size.

**Fix.** `begin_resize` counts the truncation as a change that has begun, as for a write, and `begin_attribute_change` waits for the loads after its last query. Then 0 of 18,310 calls returned zeros.

**Test.** `mappings/load_overtakes_truncation`. It is a race: it failed 2 of 3 runs without this fix, and none of 3 with 0.9.0.
