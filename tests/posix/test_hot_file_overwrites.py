"""Mounts read a file often enough to cache its chunks, while another mount overwrites it."""

import os
import random
from array import array
from contextlib import ExitStack
from functools import partial

import pytest

from harness import wait_until
from system_calls import MIB, PAGE_SIZE, open_descriptor, repeat_in_background

PAGE_COUNT = 8 * MIB // PAGE_SIZE
PAGES_PER_CHUNK = MIB // PAGE_SIZE
WORDS_PER_PAGE = PAGE_SIZE // 8
READS_PER_WRITE = 20


def make_word(page_index, version):
    return page_index << 32 | version


def draw_pages(generator):
    """Returns a tile, a whole chunk, or an unaligned range of several chunks."""
    count = generator.choice([1, 16, PAGES_PER_CHUNK, PAGES_PER_CHUNK, 600])
    start = generator.randrange(0, PAGE_COUNT - count + 1, count if count <= PAGES_PER_CHUNK else 1)
    return range(start, start + count)


@pytest.mark.cluster_flags(mounts=3, size="256M")
@pytest.mark.parametrize("write_count", [30, pytest.param(2000, marks=pytest.mark.long)])
def test_each_read_returns_a_current_version(paths, write_count):
    started_versions = [0] * PAGE_COUNT
    synced_versions = [0] * PAGE_COUNT

    def write_pages(descriptor, pages, version):
        started_versions[pages.start:pages.stop] = [version] * len(pages)
        data = b"".join(array("Q", [make_word(index, version)]).tobytes() * WORDS_PER_PAGE
                        for index in pages)
        assert os.pwrite(descriptor, data, pages.start * PAGE_SIZE) == len(data)
        os.fsync(descriptor)
        synced_versions[pages.start:pages.stop] = [version] * len(pages)

    def find_wrong_pages(descriptor, seed):
        pages = draw_pages(random.Random(seed))
        min_versions = synced_versions[pages.start:pages.stop]
        data = os.pread(descriptor, len(pages) * PAGE_SIZE, pages.start * PAGE_SIZE)
        wrong_pages = []
        for position, (index, min_version) in enumerate(zip(pages, min_versions)):
            page = data[position * PAGE_SIZE:(position + 1) * PAGE_SIZE]
            # The kernel can split a call inside a page, which then holds two versions.
            words = array("Q", page[:8] if page == page[:8] * WORDS_PER_PAGE else page)
            if not (len(page) == PAGE_SIZE and make_word(index, min_version) <= min(words)
                    and max(words) <= make_word(index, started_versions[index])):
                wrong_pages.append(index)
        return wrong_pages

    generator = random.Random(1)
    with ExitStack() as stack:
        writer = stack.enter_context(open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT))
        write_pages(writer, range(PAGE_COUNT), 1)
        readers = [stack.enter_context(open_descriptor(path, os.O_RDONLY)) for path in paths]
        results = [stack.enter_context(repeat_in_background(partial(find_wrong_pages, reader)))
                   for reader in readers]
        for version in range(2, write_count + 2):
            expected_count = sum(map(len, results)) + READS_PER_WRITE
            write_pages(writer, draw_pages(generator), version)
            wait_until(lambda: sum(map(len, results)) >= expected_count, "the readers progressed")
    assert [pages for reader_results in results for pages in reader_results if pages] == []
