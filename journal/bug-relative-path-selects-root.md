# A relative path selected the root of the volume

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** In a removed working directory, or in a mount that had been detached after its daemon's crash, `trash purge .` erased the trash of the whole volume, and `snapshot restore . NAME` restored the root's snapshot of that name. Both exited with 0.

**Cause.** A path outside every mount starts at the root of the volume. `LocalPathResolver` ignored the failure of `getcwd`, so the path counted as outside. The same happened, without any failure, in a working directory on a local disk.

**Fix.** A failed `getcwd` is an error, and so is a path outside every mount that starts with `.` or `..`. Other relative paths, such as `show/shot`, still start at the root, as documented.

**Tests.** The cases `removed_working_directory_selects_root` and `detached_mount_restores_root_snapshot`.
