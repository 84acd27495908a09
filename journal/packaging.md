# Packages and the mount helper

None of these choices was benchmarked.

## `mount -t arenafs`

`mount(8)` expects its helper to return once the file system works, and `arenafs mount` runs in the foreground.

| Option | Objection |
|---|---|
| Fork inside `arenafs mount` | The fork must precede the first thread, and a failed `CHECK` would write to a closed stderr |
| A systemd unit per mount | No fstab, and no mount without systemd |
| **A shell helper that starts the process with a log file, and polls the mount table** | 50 ms of polling |

The first sketch took the configuration file as the fstab source. `mount -a` compares an entry's source with the kernel's
table, so it would have mounted again on every call, and a second join fences the first. The source is therefore the
constant `arenafs`, and the file is an option. Two fstab lines with the default name would fence each other in a loop, so
the process holds a lock on its name.

With a constant source, `quota set` and `info` could not tell two volumes apart, and applied a path of one to the other.
They must not ask the mount, which may hang. The source is now `arenafs:VOLUME_ID`, which they read from the mount table.

## Units and the manual page

Generating the units at install time, to give them the executable's absolute path, failed under CPack, which installs into
a staging directory. systemd searches `/usr/local/bin` and `/usr/bin` for a bare name, so the units are static.

The commands of the manual page come from the CLI11 tree, and completion parses `--help`. Neither can become outdated.

## Libraries

CMake pads a build rpath with empty entries so that it can overwrite it at install time, and an empty entry searches the
working directory. The build and the installation share one rpath, relative to the executable.

Debian's libstdc++, libgcc and libevent need glibc 2.36 (`arc4random`, `_dl_find_object`), and Rocky Linux 9 has 2.34.
Using the host's copies fails too: spdlog and `arenafs` need `GLIBCXX_3.4.30`. The tarball therefore holds glibc and its
loader, which a launcher script runs. `/proc/self/exe` is then the loader, so the launcher gives `cluster up` its own path.
The test shows that no library of the host is mapped. It has not run on Rocky Linux itself.
