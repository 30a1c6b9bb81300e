#!/usr/bin/env python3
"""Writes 2 GiB six times, directly and from huge pages: first into one file, and then into new ones.

    disk_burst.py FOLDER
"""

import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PIECE, SIZE, WRITERS = 4 << 20, 2 << 30, 20


def write(path: Path, piece: mmap.mmap) -> str:
    began = time.monotonic()
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.posix_fallocate(fd, 0, SIZE)
    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(lambda offset: os.pwrite(fd, piece, offset), range(0, SIZE, PIECE)))
    os.fsync(fd)
    os.close(fd)
    return f"{time.monotonic() - began:.2f}"


def main() -> None:
    piece = mmap.mmap(-1, PIECE, flags=mmap.MAP_PRIVATE)
    piece.madvise(mmap.MADV_HUGEPAGE)
    piece.write(os.urandom(PIECE))
    for kind, numbers in (("one file", [0] * 6), ("new files", list(range(6)))):
        paths = [Path(sys.argv[1], f"burst-{n}") for n in numbers]
        time.sleep(15)
        print(kind, *(write(path, piece) for path in paths))
        for path in set(paths):
            path.unlink()


if __name__ == "__main__":
    main()
