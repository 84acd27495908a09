# One directory's trash among 1.5 million entries

`trash list` and `trash restore` must take time by the directory's own entries. They follow its path through the index `trash_names`, so no change was needed.

Four mounts of a local cluster created and deleted 1,500,000 empty files: 15,200 in `/show` itself, and the rest in 128 of its subdirectories. None was purged.
Before and after that, a new subdirectory of `/show` with 200 files was removed, listed and restored, three times. The times include the start of the command. The machine's load average was above 220.

| Other entries | `trash list` | `trash restore` |
|--:|--:|--:|
| 0 | 2.279; 0.025; 0.021 s | 0.77; 0.68; 0.65 s |
| 1,500,000 | 0.916; 0.026; 0.023 s | 0.40; 0.38; 0.33 s |

The first listing was slow in both series, for a reason that was not examined. Listing a directory of 11,600 entries took 0.23 s.
