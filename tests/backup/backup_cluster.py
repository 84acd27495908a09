"""A ScrubCluster whose metadata store can be lost and restored."""

import json
import shutil

from scrub_cluster import ScrubCluster

STORE_EPOCH_SHIFT = 48


class BackupCluster(ScrubCluster):
    def create_backup(self, file_name="metadata.backup"):
        path = self.directory / file_name
        report = json.loads(self.run_command("backup", "create", path, "--json").stdout)
        assert report["file_size"] == path.stat().st_size
        return path

    def stop_store(self):
        self.kill(*self.get_names("metadata"))

    def destroy_store(self):
        self.stop_store()
        for name in self.get_names("metadata"):
            shutil.rmtree(self.directory / name)

    def start_store(self):
        for name in self.get_names("metadata"):
            self.start_process(name)
        self.get_leader()

    def restore_backup(self, path, *flags, name="metadata-1", check=True):
        return self.run_command("backup", "restore", path, "--name", name, *flags, check=check)

    def adopt_and_start(self):
        """Adopts every LUN, starts what is not running, and waits until the mounts have joined."""
        self.run_command("backup", "adopt", "--all")
        self.start()
        for index in range(len(self.get_mount_paths())):
            self.wait_until_writable(index)

    def get_store_epoch(self):
        return self.get_status()["term"] >> STORE_EPOCH_SHIFT

    def get_open_lun_ids(self):
        return sorted(lun_id for server in self.get_status()["block_servers"]
                      for lun_id in server["open_lun_ids"])
