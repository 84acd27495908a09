# A child of `fork` kept a table of the preload library (N455)

**Found by** a run of CI at `d50cfad9`, in which the `fork` variant of `test_calls_are_right_in_handlers_and_children` failed once: a child still had the mapping.

**Cause.** The child releases what the library has recorded. Another thread's `fork` could come between a system call and its record:

- after the `mmap` of a table or a block cache, and after a table's address was cleared but before its `munmap`;
- while the memfds, the transfer socket, `mountinfo` or a directory had a descriptor that was not recorded. With the socket, a child could receive the parent's table later;
- the kernel copies the descriptors before the memory (`copy_process`), so a descriptor that was closed and forgotten in between stayed open too.

**Fix.** The library obtains resources only within a `ForkDeferral`. `fork`, `_Fork`, `clone` and `syscall` announce themselves and wait for the active ones.
A thread that finds a fork announced gives its call to the kernel. It must not wait: a later `prepare` handler can need a lock that it holds, such as an allocator's.
A release needs no deferral. An anonymous mapping replaces a table before its address is cleared, and a descriptor that is closed during a fork keeps its number for the child.
The socket is recorded before the request, so a fork does not wait for a stopped daemon's attachment.

| Rejected | Reason |
|---|---|
| `MADV_DONTFORK` for tables | The race remains between `mmap` and `madvise`, and the child of a signal handler would fault in the interrupted call |
| A search of `/proc/self` in the child | It cannot tell the library's `O_PATH` descriptors from the program's, and `/proc` is gone after `chroot` |
| A wait without a limit | The `open` of a directory blocks during an outage, and a watchdog's `fork` would hang |

**Cost.** A fork can wait for one lookup of another thread, and once for about 3 s if that is blocked. An `open` that ends in the microseconds of such a fork leaves its
descriptor in the child, as the program's own `open` would. A `clone` in inline assembly is not announced.

Beside two threads that kept opening directories and resetting the library, 815 of 2,750 children kept something before the fix, and 0 of 2,418 after it. The slowest `fork` took 8 and 25 ms.
The first version waited for each blocked thread in turn, which would have multiplied the 3 s by their number.

**Test.** `test_child_inherits_nothing_at_any_step_of_another_thread` suspends a thread after each system call of the library in turn, and forks in four ways. Each fails in every run without the fix.
`test_calls_are_right_in_handlers_and_children` no longer accepts the message.
