"""After a crash and restart of the gateway's daemon, the NFS export fails every call, or a COMMIT
confirms a write that the crash has dropped (EX1, P1).

A client repeats its writes only if the write verifier has changed. --control has no crash.
"""

from case_exports import SHARE_WRITE, NfsClient, enter_private_namespaces
from case_nfs_server import start_gateway, wait_for_client
from case_setup import IS_CONTROL, assert_correct, run_and_exit


def run_case():
    enter_private_namespaces()
    with start_gateway() as gateway:
        cluster = gateway.cluster
        (cluster.get_mount_path(0) / "frame").write_text("pixels")
        writer = NfsClient()
        handle, state_id = writer.open_file("scene", SHARE_WRITE)
        write_verifier = writer.write_unstable(handle, state_id, 0, b"text")
        if not IS_CONTROL:
            cluster.kill("mount-0")
            cluster.start()
        result = wait_for_client(lambda client: client.read_file("frame"))
        commit_verifier = wait_for_client(lambda client: client.commit_file(handle))
    print(f"read={result!r} write_verifier={write_verifier} commit_verifier={commit_verifier}")
    assert_correct(result == b"pixels" and isinstance(commit_verifier, bytes))
    assert_correct((commit_verifier == write_verifier) == IS_CONTROL)


if __name__ == "__main__":
    run_and_exit(run_case)
