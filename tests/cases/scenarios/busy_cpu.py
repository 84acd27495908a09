"""Processes that compete for one CPU."""

import os


USER_ID = 61001
BUSY_PROCESS_COUNT = 6
# docs/kernel-cache.md allows 250 ms and 3 ticks.
MAX_DELAY_SECONDS = 2


def start_user_process(cpu, function):
    pid = os.fork()
    if pid != 0:
        return pid
    try:
        os.setgroups([])
        os.setgid(USER_ID)
        os.setuid(USER_ID)
        os.sched_setaffinity(0, {cpu})
        function()
    finally:
        os._exit(2)


def compute_forever():
    while True:
        pass
