#!/usr/bin/env python3
"""Times the disk's part of a restore: reading shards that are not in the page cache, in several ways.

    cold_reads.py FOLDER
"""

import mmap
import os
import resource
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SHARD, SHARDS_A_FILE, FILES, AT_ONCE = 1 << 20, 16, 64, 32
own = threading.local()


def read(way: str, job: tuple[Path, int]) -> None:
    path, offset = job
    if not hasattr(own, "buffer"):
        own.buffer = mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE)
        own.buffer.madvise(mmap.MADV_HUGEPAGE)
    fd = os.open(path, os.O_RDONLY | (os.O_DIRECT if way == "direct" else 0))
    if "advise" in way:
        os.posix_fadvise(fd, offset, SHARD, os.POSIX_FADV_WILLNEED)
    os.preadv(fd, [memoryview(own.buffer)[:SHARD]], offset)
    if "drop" in way:
        os.posix_fadvise(fd, offset, SHARD, os.POSIX_FADV_DONTNEED)
    os.close(fd)


def forget(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    paths = [Path(sys.argv[1], f"segment-{n}") for n in range(FILES)]
    for path in paths:
        path.write_bytes(os.urandom(SHARD * SHARDS_A_FILE))
    jobs = [(path, n * SHARD) for n in range(SHARDS_A_FILE) for path in paths]
    for way in ("advise", "advise, drop", "plain", "direct") * 3:
        for path in paths:
            forget(path)
        time.sleep(4)  # a virtual machine may hand free memory back to its host
        began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF).ru_stime
        with ThreadPoolExecutor(AT_ONCE) as pool:
            list(pool.map(partial(read, way), jobs))
        kernel = resource.getrusage(resource.RUSAGE_SELF).ru_stime - before
        print(f"{way}: {time.monotonic() - began:.2f} s, {kernel:.2f} in the kernel", flush=True)
    for path in paths:
        path.unlink()


if __name__ == "__main__":
    main()
