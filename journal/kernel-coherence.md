# Kernel state that outlives a system call

Zero timeouts make the kernel ask again for names and attributes. Pages and directory entries still stay in its
memory, and tests across mounts showed what that costs.

## Pages

The kernel drops a file's pages on `open`, and before `read` if the size or modification time differs. That
misses every access through a mapping, and a writer that restores the time (`cp -p` over an open file).

| Option | Verdict |
|---|---|
| Invalidate on each recall | A recall also reports this mount's own commits. Each would write dirty pages back one at a time, which commits again |
| Invalidate before each `read` that finds a new version | Exact, but a daemon that is killed inside an invalidation can hang on a locked page, so it should be rare |
| Mix the data version into the time that precedes a `read` | Chosen for `read`. No program sees that reply, and the kernel does the work |
| Check files that have pages once a second and on each lock, ignoring own writes | Chosen for mappings. With direct I/O only mapped files have pages, and the check is a cache hit |

## Directories that another mount moves

The model test failed in 2 of 8 seeds within 2,000 operations: `rename` of a directory that another mount had
moved gave ESTALE. The kernel must move its cached entry to the new parent, only tries the rename lock, and
already holds it. The first guess was that only `rename` is affected, and that a preceding `stat` avoids it. With
several seeds on one mount, `setxattr` failed too, while another process was inside a rename.

Invalidating the old entry needs the old parent's lock, which that rename can hold. A new generation number marks
the old inode as bad, which breaks every working directory inside it. So a directory's node ID includes a hash of
its parent's, and a moved directory is a new node. The cost: `getcwd` inside it no longer recovers when some
process looks up the new path.

## Appends larger than one request

Holding the write lease after a full request would keep most large appends whole. But a full request can also be
the last of its call, so the hold needs a timeout, and atomicity would depend on timing. It was not built, and the
limit is documented.

## Truncation

Ten `copy_file_range` doublings make a file of a million slices, and its truncation took 0.47 s in one command on
a loaded machine. A command now removes at most 32,768 slices, and the client repeats it.

## Reads through the page cache

The first adapter used the page cache wherever the kernel could not map a direct handle shared. The history checker
then found reads that returned zeros. `fuse_change_attributes` raises `i_size` before it invalidates the pages, so
a second reader can copy the zero-filled tail of the old last page. A crash test also counted wrong bytes once in
that mode, probably a read that was cut short when the daemon died.

Invalidating the pages before the reply does not work: the invalidation advances `attr_version`, so the kernel
discards that reply's size. Every handle now bypasses the page cache. Before Linux 6.6 that costs shared mappings,
which fail with ENODEV. An error was preferred to wrong bytes, until `buffered-reads.md` found a way to avoid both.
