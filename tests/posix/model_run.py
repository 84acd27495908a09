"""Applies seeded random operations to several mounts and to a local directory.

Usage: model_run.py SEED OPERATION_COUNT REFERENCE_DIRECTORY MOUNT_DIRECTORY...

The directories must be empty, and the mount directories must be the same directory. Requires
root. Fails on the first difference, and otherwise prints the number of each outcome as JSON.
"""

import collections
import errno
import fcntl
import json
import os
import random
import reprlib
import stat
import sys

import model_operations as operations
import system_calls as calls
from model_operations import Target

# The user ID, then the groups, of which the first is the primary one.
USERS = [(0, [0]), (4001, [5001]), (4002, [5002, 5001]), (4003, [5003])]
USER_IDS = [uid for uid, _ in USERS]
GROUP_IDS = [gids[0] for _, gids in USERS]
NAMES = ["a", "b", "c", "d", os.fsdecode(b"\xff\n"), "x" * 255]
ATTRIBUTE_NAMES = ["user.a", "user.b", "trusted.a", calls.ACCESS_ACL_NAME, calls.DEFAULT_ACL_NAME]
NODE_TYPES = [stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFREG]
SLOT_COUNT = 10
MAX_DEPTH = 4
TREE_CHECK_INTERVAL = 500


def run_operation(operation, target, arguments):
    """Returns the name of the errno or "success", and the result."""
    try:
        return "success", operation(target, *arguments)
    except OSError as error:
        return errno.errorcode[error.errno], None


class Generator:
    """Draws operations, mostly on paths that exist in the reference directory."""

    def __init__(self, generator, reference):
        self._random = generator
        self._reference = reference

    def draw_path_operation(self):
        draw = self._random
        old, new, file = self._draw_old_path, self._draw_new_path, self._draw_file_path
        return self._draw_weighted([
            (6, operations.get_status, lambda: (old(), draw.random() < 0.5)),
            (2, operations.check_access, lambda: (old(), draw.randrange(8))),
            (3, operations.list_directory, lambda: (os.path.dirname(old()),)),
            (2, operations.read_symlink, lambda: (file(),)),
            (4, operations.make_directory, lambda: (new(), self._draw_mode())),
            (1, operations.make_node, lambda: (new(), draw.choice(NODE_TYPES) | self._draw_mode())),
            (2, operations.make_symlink, lambda: (new(), old())),
            (3, operations.make_link, lambda: (file(), new())),
            (5, operations.remove_file, lambda: (file(),)),
            (5, operations.remove_directory, lambda: (old(),)),
            (7, operations.rename_entry, lambda: (
                old(), draw.choice([old, new])(),
                draw.choice([0, 0, calls.RENAME_NOREPLACE, calls.RENAME_EXCHANGE]))),
            (3, operations.change_mode, lambda: (old(), self._draw_mode())),
            (2, operations.change_owner, lambda: (
                old(), draw.choice([-1, *USER_IDS]), draw.choice(GROUP_IDS))),
            (3, operations.set_times, lambda: (
                old(), draw.choice([None, 1, 1, draw.randrange(10**18)]))),
            (1, operations.truncate_path, lambda: (file(), self._draw_size())),
            (4, operations.set_extended_attribute, lambda: (old(), *self._draw_attribute())),
            (1, operations.remove_extended_attribute, lambda: (
                old(), draw.choice(ATTRIBUTE_NAMES))),
            (2, operations.read_extended_attributes, lambda: (old(),))])

    def draw_open(self, slot):
        draw = self._random
        flags = draw.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR, os.O_RDWR])
        for flag, probability in [(os.O_CREAT, 0.5), (os.O_EXCL, 0.1), (os.O_TRUNC, 0.15),
                                  (os.O_APPEND, 0.15), (os.O_DSYNC, 0.1), (os.O_NOFOLLOW, 0.1)]:
            if draw.random() < probability:
                flags |= flag
        is_new = flags & os.O_CREAT and draw.random() < 0.6
        path = self._draw_new_path() if is_new else self._draw_file_path()
        return operations.open_file, (slot, path, flags, self._draw_mode())

    def draw_file_operation(self, slot, source_slot):
        draw, size = self._random, self._draw_size
        is_appending = fcntl.fcntl(self._reference.descriptors[slot], fcntl.F_GETFL) & os.O_APPEND
        operation, arguments = self._draw_weighted([
            (2, operations.close_file, lambda: ()),
            (2, operations.get_file_status, lambda: ()),
            (1, operations.seek_to_end, lambda: ()),
            (8, operations.read_data, lambda: (size(), size())),
            (8, operations.write_data, lambda: (size(), draw.randbytes(size()))),
            (1, operations.truncate_file, lambda: (size(),)),
            (2, operations.allocate_range, lambda: (
                draw.choice([0, calls.FALLOC_FL_KEEP_SIZE | calls.FALLOC_FL_PUNCH_HOLE]), size(),
                size())),
            (2, operations.copy_range, lambda: (source_slot, size(), size(), size())),
            (2, operations.read_mapping, lambda: ()),
            # Needs libfuse 3.18 for an O_APPEND descriptor.
            (0 if is_appending else 2, operations.write_mapping, lambda: (
                size(), draw.randbytes(size())))])
        return operation, (slot, *arguments)

    def _draw_weighted(self, rows):
        [(_, operation, draw_arguments)] = self._random.choices(rows, [row[0] for row in rows])
        return operation, draw_arguments()

    def _draw_old_path(self):
        path = "."
        for _ in range(MAX_DEPTH):
            names = sorted(os.listdir(self._reference.resolve_path(path)))
            path += "/" + self._random.choice(names or NAMES)
            if not self._is_directory(path) or self._random.random() < 0.3:
                break
        return path

    def _draw_file_path(self):
        paths = (self._draw_old_path() for _ in range(3))
        return next((path for path in paths if not self._is_directory(path)), ".")

    def _draw_new_path(self):
        path = self._draw_old_path()
        if not self._is_directory(path) and self._random.random() < 0.95:
            path = os.path.dirname(path)
        parent = self._random.choice([path, os.path.dirname(path) or "."])
        return f"{parent}/{self._random.choice(NAMES)}"

    def _is_directory(self, path):
        path = self._reference.resolve_path(path)
        return os.path.isdir(path) and not os.path.islink(path)

    def _draw_mode(self):
        mode = self._random.choice([0o777, 0o777, 0o775, 0o1777, 0o2777,
                                    self._random.randrange(0o10000)])
        # Kernels differ on set-group-ID without group execution, so no mode or ACL creates it.
        return mode | stat.S_IXGRP if mode & stat.S_ISGID else mode

    def _draw_size(self):
        limit = self._random.choice([100, 10_000, 10_000, 300_000])
        size = self._random.randrange(limit)
        return size - size % calls.PAGE_SIZE if self._random.random() < 0.1 else size

    def _draw_attribute(self):
        draw = self._random
        name = draw.choice(ATTRIBUTE_NAMES)
        flags = draw.choice([0, 0, os.XATTR_CREATE, os.XATTR_REPLACE])
        if not name.startswith("system."):
            return name, draw.randbytes(draw.randrange(100)), flags
        tags = [(calls.ACL_USER_OBJ, -1), (calls.ACL_GROUP_OBJ, -1), (calls.ACL_OTHER, -1)]
        if draw.random() < 0.8:
            tags += [(calls.ACL_USER, draw.choice(USER_IDS)), (calls.ACL_MASK, -1),
                     (calls.ACL_GROUP, draw.choice(GROUP_IDS))]
        entries = [(tag, draw.choice([7, 7, draw.randrange(8)])
                    | (os.X_OK if tag in (calls.ACL_GROUP_OBJ, calls.ACL_MASK) else 0), identifier)
                   for tag, identifier in sorted(tags)]
        return name, calls.encode_acl(entries), flags


class ModelRun:
    def __init__(self, seed, reference_directory, mount_directories):
        self._random = random.Random(seed)
        self._reference = Target(reference_directory, {})
        self._mounts = [Target(directory, {}) for directory in mount_directories]
        self._generator = Generator(self._random, self._reference)
        self._mount = self._mounts[0]
        self._unsynced_slots = set()
        self._history = collections.deque(maxlen=30)
        self.outcome_counts = collections.defaultdict(collections.Counter)

    def run_step(self):
        operation, arguments = self._draw_operation()
        user = self._random.choice([USERS[0], *USERS])
        os.umask(self._random.choice([0, 0, 0o002, 0o027]))
        self._history.append(f"{self._mount.root} uid={user[0]} {operation.__name__}"
                             f"({', '.join(map(reprlib.repr, arguments))})")
        with calls.switch_user(*user):
            expected = run_operation(operation, self._reference, arguments)
            actual = run_operation(operation, self._mount, arguments)
        self._history[-1] += f" = {expected}"
        self._compare_results(expected, actual)
        self.outcome_counts[operation.__name__][expected[0]] += 1
        # Other mounts need not see this data before fsync or close.
        if operation is operations.write_data or (
                operation is operations.copy_range and self._is_mappable(arguments[0])):
            self._unsynced_slots.add(arguments[0])

    def compare_trees(self):
        self._select_mount(self._random.choice(self._mounts))
        expected, actual = map(operations.describe_tree, [self._reference, self._mount])
        for path in sorted(expected | actual):
            self._compare_results((path, expected.get(path)), (path, actual.get(path)))

    def _is_mappable(self, slot):
        """Returns whether the file is open with O_RDWR, so that a copy into it can be a write."""
        descriptors = self._reference.descriptors
        return any(os.path.sameopenfile(descriptors[slot], descriptors[other_slot])
                   and fcntl.fcntl(descriptors[other_slot], fcntl.F_GETFL) & os.O_RDWR
                   for other_slot in self._mount.descriptors)

    def _draw_operation(self):
        if self._random.random() < 0.5:
            slot = self._random.randrange(SLOT_COUNT)
            for mount in self._mounts:
                if slot in mount.descriptors:
                    self._select_mount(mount)
                    source_slot = self._random.choice(sorted(mount.descriptors))
                    return self._generator.draw_file_operation(slot, source_slot)
            self._select_mount(self._random.choice(self._mounts))
            return self._generator.draw_open(slot)
        self._select_mount(self._random.choice([self._mount, *self._mounts]))
        return self._generator.draw_path_operation()

    def _select_mount(self, mount):
        if mount is self._mount:
            return
        for slot in self._unsynced_slots & self._mount.descriptors.keys():
            os.fsync(self._mount.descriptors[slot])
        self._unsynced_slots.clear()
        self._mount = mount

    def _compare_results(self, expected, actual):
        if actual != expected:
            sys.exit("\n".join([*self._history, f"expected={expected}", f"actual=  {actual}"]))


def main(seed, operation_count, *directories):
    for directory in directories:
        os.chmod(directory, 0o777)
    run = ModelRun(int(seed), directories[0], directories[1:])
    for index in range(int(operation_count)):
        if index % TREE_CHECK_INTERVAL == 0:
            run.compare_trees()
        run.run_step()
    run.compare_trees()
    print(json.dumps(run.outcome_counts))


if __name__ == "__main__":
    main(*sys.argv[1:])
