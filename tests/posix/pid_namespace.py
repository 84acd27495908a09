"""Mounts whose callers are outside the daemon's PID namespace, as with a daemon in a container."""

import signal
from concurrent.futures import ThreadPoolExecutor

from system_calls import call_libc

CLONE_NEWPID = 0x20000000


def restart_mounts_in_pid_namespaces(cluster):
    def start_daemon(name):
        # Affects only the children of this thread.
        call_libc("unshare", CLONE_NEWPID)
        cluster.start_process(name)

    names = cluster.get_names("mount")
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        with ThreadPoolExecutor(1) as executor:
            executor.submit(start_daemon, name).result()
    cluster.start()
