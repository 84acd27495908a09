"""After the restart of an array without APTPL, a fenced server overwrites the new owner's block
(P3). In the control, the array has APTPL and keeps its reservations.
"""

from case_setup import IS_CONTROL, run_and_exit
from scenarios.mock_scsi_array import check_fence_after_clear

if __name__ == "__main__":
    run_and_exit(lambda: check_fence_after_clear(not IS_CONTROL, lacks_aptpl=not IS_CONTROL))
