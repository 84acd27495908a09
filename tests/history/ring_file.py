"""The contents of the data history's files.

A file is a ring of 8-byte words. Its writers continue one stream of words, and the word at stream
position P goes to index P % word_count. Each word holds that index, the file's id and its lap,
P // word_count. A read therefore shows which prefixes of the stream it can have come from.
"""

from array import array
from itertools import groupby

WORD_SIZE = 8
# Unaligned sizes: below a block, of a few blocks, and above 2 MiB.
WORD_COUNTS = (3001, 40_003, 330_007)
LAP_BITS = 8
# The lap of the words beyond the end of the file, and of words that no write can have produced.
ABSENT_LAP = -1
FOREIGN_LAP = -2

_INDEXES = array("I", range(max(WORD_COUNTS)))

# The lap, the first index and the count of consecutive words.
Run = tuple[int, int, int]


def get_word_count(file_id: int) -> int:
    return WORD_COUNTS[file_id % len(WORD_COUNTS)]


def encode_words(file_id: int, position: int, count: int) -> bytes:
    """Requires that the words do not pass the end of the ring."""
    lap, index = divmod(position, get_word_count(file_id))
    words = array("I", [(file_id << LAP_BITS) + lap + 1]) * (2 * count)
    words[::2] = _INDEXES[index:index + count]
    return words.tobytes()


def decode_words(file_id: int, index: int, count: int, data: bytes) -> list[Run]:
    """Returns the runs of `data`, which a read of `count` words from `index` has returned."""
    if len(data) % WORD_SIZE:
        return [(FOREIGN_LAP, index, count)]
    words = array("I", data)
    end_index = index + count
    runs = []
    start = 0
    for mark, group in groupby(words[1::2]):
        length = len(list(group))
        lap = mark - (file_id << LAP_BITS) - 1
        is_valid = (0 <= lap < 1 << LAP_BITS
                    and words[2 * start:2 * (start + length):2] == _INDEXES[index:index + length])
        runs.append((lap if is_valid else FOREIGN_LAP, index, length))
        start, index = start + length, index + length
    return runs + [(ABSENT_LAP, index, end_index - index)] * (index < end_index)


def get_newest_position(file_id: int, runs: list[Run]) -> int:
    """Returns the length of the shortest prefix of the stream that has all words of `runs`."""
    return max((lap * get_word_count(file_id) + index + count
                for lap, index, count in runs if lap >= 0), default=0)


def get_oldest_position(file_id: int, runs: list[Run]) -> int:
    """Returns the length of the longest prefix that has replaced no word of `runs`."""
    return min((lap + 1) * get_word_count(file_id) + index for lap, index, _ in runs)
