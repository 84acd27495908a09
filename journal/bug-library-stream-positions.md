# With the preload library, `fread` hid damage, and `ungetc` moved the offset

**Found by** an independent test of the client, by a model, as leads from its reading of the code. Both then showed in 3 of 3 runs.

| How it showed | Cause | Fix | Case in `tests/cases/preload` |
|---|---|---|---|
| `fread` reported the end of the file instead of EIO | The second request of a large read failed exactly at the kernel's size, which lacked another mount's append | Only a read of up to 512 KiB, which the kernel does not split, can show the end. A longer one is followed by another | `fread_takes_damage_for_end_of_file` |
| After `fread`, `ungetc` and `fflush`, the offset was at the end of the buffer | The last byte was not in the buffer, so libc used its backup area, and its `fflush` counts only that | In that state, `ungetc` first returns the unread bytes to the file | `pushback_and_flush_skip_bytes` |

**Cost.** One more request for an `fread` that meets the end after over 512 KiB, and for an `ungetc` right after an `fread` that has filled the buffer.
