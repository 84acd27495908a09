"""ENOSPC means that the array is full, and deleting returns all of its space."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from volume import (KIB, MIB, generate_contents, get_capacity, get_used_bytes, punch_hole,
                    try_write_file, wait_for_used_bytes)


def draw_mixed_size(generator):
    """Returns a size from 1 KiB to 32 MiB, with a log-uniform distribution."""
    return int(KIB * 2 ** generator.uniform(0, 15))


def fill_volume(mount_paths, prefix, draw_size=draw_mixed_size):
    """Writes on all mounts at once until each gets ENOSPC. Returns {name: size} of closed files.

    Asserts that 95% of the capacity is in use at each ENOSPC, and holds file data at the end.
    """
    used_bytes_at_errors = []

    def fill_mount(index):
        generator = random.Random(f"{prefix}.{index}")
        sizes = {}
        while True:
            name, size = f"{prefix}.{index}.{len(sizes)}", draw_size(generator)
            if not try_write_file(mount_paths[index] / name, size):
                break
            sizes[name] = size
        used_bytes_at_errors.append(get_used_bytes(mount_paths[index]))
        return sizes

    with ThreadPoolExecutor(len(mount_paths)) as executor:
        results = list(executor.map(fill_mount, range(len(mount_paths))))
    capacity = get_capacity(mount_paths[0])
    statuses = [entry.stat() for entry in os.scandir(mount_paths[0])]
    stored_bytes = sum(min(status.st_size, status.st_blocks * 512) for status in statuses)
    print(f"{prefix}: file data is {stored_bytes / capacity:.2%} of the capacity")
    assert min(used_bytes_at_errors) >= 0.95 * capacity
    assert stored_bytes >= 0.95 * capacity
    return {name: size for sizes in results for name, size in sizes.items()}


def apply_to_files(mount_paths, names, function):
    """Calls function(path) for each name, in parallel on the mounts."""
    with ThreadPoolExecutor(len(mount_paths)) as executor:
        list(executor.map(function, [mount_paths[index % len(mount_paths)] / name
                                     for index, name in enumerate(names)]))


def verify_files(mount_paths, sizes):
    def verify_file(path):
        is_intact = path.read_bytes() == generate_contents(path.name, sizes[path.name])
        assert is_intact, path

    apply_to_files(mount_paths, sizes, verify_file)


def delete_all_files(mount_paths):
    apply_to_files(mount_paths, os.listdir(mount_paths[0]), os.unlink)
    wait_for_used_bytes(mount_paths[0], 0)


@pytest.mark.parametrize("size", ["512M", pytest.param("8G", marks=pytest.mark.long)])
def test_16_mounts_fill_the_array(start_cluster, size):
    mount_paths = start_cluster(mounts=16, size=size).get_mount_paths()
    verify_files(mount_paths, fill_volume(mount_paths, "file"))
    delete_all_files(mount_paths)


def test_one_mount_gets_the_grants_of_15_idle_mounts(start_cluster):
    # There are only as many arenas as mounts.
    mount_paths = start_cluster(mounts=16, size="128M", arena_size="8M").get_mount_paths()
    for index, mount_path in enumerate(mount_paths):
        assert try_write_file(mount_path / f"small.{index}", KIB)
    verify_files(mount_paths, fill_volume(mount_paths[:1], "file"))


def test_full_array_allows_every_way_to_free_space(start_cluster):
    first, second = mount_paths = start_cluster(size="64M").get_mount_paths()
    sizes = fill_volume(mount_paths, "file", lambda _: 4 * MIB)
    (first / "directory").mkdir()
    (first / "directory/empty").touch()

    for index, free_space in enumerate([
        os.unlink, lambda path: punch_hole(path, 0, 4 * MIB), lambda path: os.truncate(path, 0),
        lambda path: os.rename(first / "directory/empty", path),
    ]):
        fill_volume([second], f"remainder{index}", lambda _: 4 * MIB)
        free_space(first / sizes.popitem()[0])
        # No delay: the allocation itself must wait for the reclaim.
        assert try_write_file(second / f"new{index}", 3 * MIB)
        sizes = {f"new{index}": 3 * MIB} | sizes
    (first / "directory").rmdir()
    verify_files(mount_paths, sizes)
    delete_all_files(mount_paths)


@pytest.mark.parametrize("mount_count, size", [
    (4, "64M"), pytest.param(16, "2G", marks=pytest.mark.long)])
def test_ten_cycles_of_filling_and_deleting_lose_no_capacity(start_cluster, mount_count, size):
    mount_paths = start_cluster(mounts=mount_count, size=size).get_mount_paths()
    generator = random.Random(1)
    sizes = {}
    for cycle in range(10):
        sizes |= fill_volume(mount_paths, f"cycle{cycle}")
        verify_files(mount_paths, sizes)
        # A random third survives, so the next cycle fills fragmented free space.
        sizes = {name: size for name, size in sizes.items() if generator.random() < 1 / 3}
        apply_to_files(mount_paths, set(os.listdir(mount_paths[0])) - set(sizes), os.unlink)
    delete_all_files(mount_paths)
    verify_files(mount_paths, fill_volume(mount_paths, "last"))
