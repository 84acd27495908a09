"""Files of random data, their extents on the LUNs, and the damage that LUN changes must cause.

The extents are located by their contents, so the expectations depend on no product code.
"""

import bisect
import dataclasses
import errno
import os

from file_agent import generate_data

BLOCK_SIZE = 4096
CHECKSUM_BLOCK_SIZE = 65536
CHECKSUM_SIZE = 8
# This many bytes identify the start of an extent.
KEY_SIZE = 8


@dataclasses.dataclass(frozen=True)
class Extent:
    path: str
    file_offset: int
    length: int
    lun_index: int
    lun_offset: int

    def get_table_offset(self):
        return self.lun_offset + self.length

    def get_end_offset(self):
        return self.get_table_offset() + CHECKSUM_SIZE * len(self.list_blocks())

    def list_blocks(self):
        """Returns the start and end of each checksum block, relative to the extent."""
        return [(start, min(start + CHECKSUM_BLOCK_SIZE, self.length))
                for start in range(0, self.length, CHECKSUM_BLOCK_SIZE)]


def merge_ranges(ranges):
    """Returns the maximal (path, start, end) ranges, sorted."""
    merged = []
    for path, start, end in sorted(ranges):
        if merged and merged[-1][0] == path and merged[-1][2] >= start:
            merged[-1] = (path, merged[-1][1], max(merged[-1][2], end))
        else:
            merged.append((path, start, end))
    return merged


def get_finding_ranges(findings):
    return merge_ranges((finding["path"], finding["offset"], finding["offset"] + finding["length"])
                        for finding in findings)


class StoredFiles:
    """Writes one file of each size in `sizes`, which maps paths from the root, through mount 0."""

    def __init__(self, cluster, sizes):
        self._cluster = cluster
        self.lun_paths = cluster.get_lun_paths()
        self.contents = {path: generate_data(path, size) for path, size in sizes.items()}
        for path, data in self.contents.items():
            self.get_local_path(path).parent.mkdir(parents=True, exist_ok=True)
            self.get_local_path(path).write_bytes(data)
        self.images = [path.read_bytes() for path in self.lun_paths]
        locations = {image[offset:offset + KEY_SIZE]: (lun_index, offset)
                     for lun_index, image in enumerate(self.images)
                     for offset in range(0, len(image), BLOCK_SIZE)}
        self.extents = [extent for path in sizes for extent in self._find_extents(path, locations)]

    def _find_extents(self, path, locations):
        data = self.contents[path]
        start = 0
        while start < len(data):
            lun_index, lun_offset = locations[data[start:start + KEY_SIZE]]
            image = self.images[lun_index]
            end = start + bisect.bisect_left(
                range(1, len(data) - start + 1), True,
                key=lambda length: not image.startswith(data[start:start + length], lun_offset))
            # The first bytes of the table can equal the following data.
            while end < len(data) and data[end:end + KEY_SIZE] not in locations:
                end -= 1
            yield Extent(path, start, end - start, lun_index, lun_offset)
            start = end

    def get_local_path(self, path, mount_index=0):
        return self._cluster.get_mount_path(mount_index) / path[1:]

    def get_longest_extent(self, path):
        return max((extent for extent in self.extents if extent.path == path),
                   key=lambda extent: extent.length)

    def write_lun(self, lun_index, offset, data):
        with open(self.lun_paths[lun_index], "r+b") as lun:
            lun.seek(offset)
            lun.write(data)

    def flip_bit(self, lun_index, offset, bit_index=0):
        self.write_lun(lun_index, offset, bytes([self.images[lun_index][offset] ^ 1 << bit_index]))

    def list_damaged_ranges(self):
        """Returns the file ranges whose data or table on the LUNs has changed."""
        current_images = [path.read_bytes() for path in self.lun_paths]
        ranges = []
        for extent in self.extents:
            old, new = self.images[extent.lun_index], current_images[extent.lun_index]
            table = slice(extent.get_table_offset(), extent.get_end_offset())
            for start, end in extent.list_blocks():
                block = slice(extent.lun_offset + start, extent.lun_offset + end)
                if old[table] != new[table] or old[block] != new[block]:
                    ranges.append(
                        (extent.path, extent.file_offset + start, extent.file_offset + end))
        return merge_ranges(ranges)

    def list_unreadable_ranges(self, mount_index):
        """Reads every checksum block. Each must have the right bytes or fail with EIO."""
        ranges = []
        for extent in self.extents:
            with open(self.get_local_path(extent.path, mount_index), "rb") as file:
                for start, end in extent.list_blocks():
                    start, end = extent.file_offset + start, extent.file_offset + end
                    try:
                        data = os.pread(file.fileno(), end - start, start)
                        assert data == self.contents[extent.path][start:end], (extent, start)
                    except OSError as error:
                        assert error.errno == errno.EIO
                        ranges.append((extent.path, start, end))
        return merge_ranges(ranges)
