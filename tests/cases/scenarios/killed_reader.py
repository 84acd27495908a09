"""SIGKILL to a process whose read waits for the array."""

import subprocess


# Half of operation_timeout.
EXIT_TIMEOUT_SECONDS = 30


def ignores_sigkill(process: subprocess.Popen[str]) -> bool:
    assert process.poll() is None
    process.kill()
    try:
        process.wait(EXIT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return True
    return False
