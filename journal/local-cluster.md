# Running a cluster on one machine

`cluster up` is what every test and benchmark starts with, many at once, and tests kill, pause and replace its
processes. These choices were made by reasoning about failure cases, not by measurement.

## Ports

Asking the kernel for a free port gives one in the ephemeral range. An outgoing connection can take it while
its server is down, and the restart then fails. Options outside that range:

| Option | Problem |
|---|---|
| A random port that is free now | A port is also free while its cluster formats or restarts, so parallel tests collide now and then |
| A random address in 127.0.0.0/8 per cluster | No collisions, but proxies and firewall rules usually assume 127.0.0.1 |
| A reservation file per port | Needs garbage collection when cluster directories are deleted |
| One cursor per user in `/dev/shm`, under `flock` | Four bytes of state outside the cluster's directory |

We use the cursor. A port returns only after thousands of other clusters.

## Identifying processes

A pid file holds only the pid, because scripts pass it to `kill`. A second file with the start time would
guard against reuse, but a process started by hand would have to write it too. Instead a pid counts if its
process has the cluster's directory as working directory and `--name NAME` among its arguments. Signals go through
a pidfd, which also tells when the last thread has exited and released its ports and locks.

`kill -9 PID; arenafs cluster up DIR` can see the process before it dies. So the command does not check once: it
polls until each server answers `status` and each mount answers `statfs`, and starts what has died meanwhile.

## An interrupted first call

`arenafs.toml` marks a formatted cluster, so it is written under another name and renamed last. No server reads
the temporary name, so the next call may delete the storage that it lists. That is safe only because the file is
written after checking that none of those paths exists: a cluster that merely lost its configuration is refused.

## Stored settings

A separate settings file could disagree with the configuration. The settings are instead derived from
`arenafs.toml`, and the mount count from the key files.
