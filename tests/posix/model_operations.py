"""The operations of the model test. Each runs on a mount and on the reference file system."""

import dataclasses
import hashlib
import mmap
import os
import stat
from contextlib import suppress

import system_calls

# Earlier times were set explicitly, so they are equal on both file systems.
EXPLICIT_TIME_LIMIT_NS = 10**18


@dataclasses.dataclass
class Target:
    """The directory that paths are relative to, and the open descriptors by slot."""

    root: str
    descriptors: dict

    def resolve_path(self, path):
        return f"{self.root}/{path}"


def describe_status(status):
    is_explicit = status.st_mtime_ns < EXPLICIT_TIME_LIMIT_NS
    return {"mode": oct(status.st_mode), "link_count": status.st_nlink, "uid": status.st_uid,
            "gid": status.st_gid, "size": None if stat.S_ISDIR(status.st_mode) else status.st_size,
            "modification_time": status.st_mtime_ns if is_explicit else None}


def describe_data(data):
    return len(data), hashlib.md5(data).hexdigest()


def describe_tree(target, path="."):
    """Returns the attributes and contents of every entry, by path."""
    status = get_status(target, path, False)
    mode = int(status["mode"], 8)
    tree = {path: [status, read_extended_attributes(target, path)]}
    if stat.S_ISREG(mode):
        with open(target.resolve_path(path), "rb") as file:
            tree[path].append(describe_data(file.read()))
    elif stat.S_ISLNK(mode):
        tree[path].append(read_symlink(target, path))
    elif stat.S_ISDIR(mode):
        # Renames can nest directories beyond PATH_MAX, so each level starts from a descriptor.
        with system_calls.open_descriptor(target.resolve_path(path), os.O_DIRECTORY) as descriptor:
            directory = Target(f"/proc/self/fd/{descriptor}", {})
            for name in os.listdir(descriptor):
                tree |= {f"{path}/{child_path}": description
                         for child_path, description in describe_tree(directory, name).items()}
    return tree


def get_status(target, path, follow_symlinks):
    return describe_status(os.stat(target.resolve_path(path), follow_symlinks=follow_symlinks))


def check_access(target, path, access):
    return os.access(target.resolve_path(path), access, effective_ids=True)


def list_directory(target, path):
    with os.scandir(target.resolve_path(path)) as entries:
        return sorted((entry.name, entry.is_dir(follow_symlinks=False), entry.is_symlink())
                      for entry in entries)


def read_symlink(target, path):
    return os.readlink(target.resolve_path(path))


def make_directory(target, path, mode):
    os.mkdir(target.resolve_path(path), mode)


def make_node(target, path, mode):
    os.mknod(target.resolve_path(path), mode)


def make_symlink(target, path, content):
    os.symlink(content, target.resolve_path(path))


def make_link(target, source, path):
    os.link(target.resolve_path(source), target.resolve_path(path), follow_symlinks=False)


def remove_file(target, path):
    os.unlink(target.resolve_path(path))


def remove_directory(target, path):
    os.rmdir(target.resolve_path(path))


def rename_entry(target, source, path, flags):
    system_calls.rename_with_flags(target.resolve_path(source), target.resolve_path(path), flags)


def change_mode(target, path, mode):
    os.chmod(target.resolve_path(path), mode)


def change_owner(target, path, uid, gid):
    os.lchown(target.resolve_path(path), uid, gid)


def set_times(target, path, time_ns):
    options = {} if time_ns is None else {"ns": (time_ns, time_ns)}
    os.utime(target.resolve_path(path), follow_symlinks=False, **options)


def truncate_path(target, path, size):
    os.truncate(target.resolve_path(path), size)


def set_extended_attribute(target, path, name, value, flags):
    os.setxattr(target.resolve_path(path), name, value, flags, follow_symlinks=False)


def remove_extended_attribute(target, path, name):
    os.removexattr(target.resolve_path(path), name, follow_symlinks=False)


def read_extended_attributes(target, path):
    path = target.resolve_path(path)
    return {name: os.getxattr(path, name, follow_symlinks=False)
            for name in os.listxattr(path, follow_symlinks=False)}


def open_file(target, slot, path, flags, mode):
    """Keeps only the descriptors of regular files."""
    descriptor = os.open(target.resolve_path(path), flags | os.O_NONBLOCK, mode)
    status = os.fstat(descriptor)
    if stat.S_ISREG(status.st_mode):
        target.descriptors[slot] = descriptor
    else:
        os.close(descriptor)
    return describe_status(status)


def close_file(target, slot):
    os.close(target.descriptors.pop(slot))


def get_file_status(target, slot):
    return describe_status(os.fstat(target.descriptors[slot]))


def read_data(target, slot, offset, length):
    return describe_data(os.pread(target.descriptors[slot], length, offset))


def write_data(target, slot, offset, data):
    return os.pwrite(target.descriptors[slot], data, offset)


def seek_to_end(target, slot):
    return os.lseek(target.descriptors[slot], 0, os.SEEK_END)


def truncate_file(target, slot, size):
    os.ftruncate(target.descriptors[slot], size)


def allocate_range(target, slot, mode, offset, length):
    system_calls.allocate_range(target.descriptors[slot], mode, offset, length)


def copy_range(target, slot, source_slot, source_offset, offset, length):
    source = target.descriptors[source_slot]
    # The kernel limits `length` by the size that it has cached.
    os.fstat(source)
    return os.copy_file_range(source, target.descriptors[slot], length, source_offset, offset)


def read_mapping(target, slot):
    with suppress(ValueError), mmap.mmap(target.descriptors[slot], 0, mmap.MAP_PRIVATE,
                                         mmap.PROT_READ) as mapping:
        return describe_data(mapping.read())
    return "empty"


def write_mapping(target, slot, offset, data):
    with suppress(ValueError), mmap.mmap(target.descriptors[slot], 0) as mapping:
        offset %= len(mapping)
        length = min(len(data), len(mapping) - offset)
        mapping[offset:offset + length] = data[:length]
        mapping.flush()
        return length
    return "empty"
