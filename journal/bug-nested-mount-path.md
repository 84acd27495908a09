# N145: `quota set` limited a directory that a mount hides

Found by an independent test of the tools, by a model.

After `mount --bind MNT/ember MNT/current`, `quota set MNT/current` limited the covered directory and exited with 0. The commands stopped
resolving a local path at its first arenafs mount, and gave the rest to the store.

They now resolve each name as the kernel does, through nested mounts, `..` and links. They ask the store about the names in the volume, so
a hung mount still does not block them. It costs one request per directory of the path.

The test is `tests/cases/quotas/quota_ignores_nested_mount.py`.
