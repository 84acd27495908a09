"""SIGKILL to a process whose read waits for the array."""

import subprocess


# Half of operation_timeout.
EXIT_TIMEOUT_SECONDS = 30


def ignores_sigkill(process: subprocess.Popen[str],
                    timeout_seconds: float = EXIT_TIMEOUT_SECONDS) -> bool:
    assert process.poll() is None
    process.kill()
    try:
        process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        return True
    return False
