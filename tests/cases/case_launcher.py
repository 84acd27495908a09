"""Usage: case_launcher.py SCRIPT [FLAG...]

Runs SCRIPT, and exits with 2 on an uncaught exception, such as a failed import. Python's own exit
code for one is 1, which means that the bug showed.
"""

import os
import runpy
import signal
import sys
import traceback

if __name__ == "__main__":
    # A shell's background job ignores SIGINT, and the script's commands would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    del sys.argv[0]
    sys.path[0] = os.path.dirname(sys.argv[0])
    try:
        runpy.run_path(sys.argv[0], run_name="__main__")
    except Exception:
        traceback.print_exc()
        sys.exit(2)
