#!/usr/bin/env python3
"""Plays many nights with a constant live set, and prints the nodes' memory and descriptors. Linux only.

Usage: many_nights.py PROGRAM FOLDER NIGHTS

FOLDER must not exist. The cluster is stopped at the end, and left there.
Each line has the middle node's mean and any node's highest figure, over the last STRETCH nights.
"""

import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

STRETCH = 25


def resident_mib(pid: int) -> int:
    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") >> 20


def descriptors(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/fd"))


def summary(nights: list[list[int]]) -> str:
    middle = statistics.mean(statistics.median(nodes) for nodes in nights[-STRETCH:])
    return f"{middle:.0f}, at most {max(max(nodes) for nodes in nights[-STRETCH:])}"


def main(program: str, folder: str, nights: str) -> int:
    subprocess.run([program, "dev", "up", "--dir", folder, "--chunk-size", "1KiB", "--wan-rtt", "20ms"], check=True)
    try:
        listing = subprocess.check_output([program, "dev", "nodes", "--dir", folder, "--json"])
        pids = [node["pid"] for node in json.loads(listing)]
        flags = ["--scale", "0.01", "--at-once", "520", "--keep-nights", "5", "--nights", nights]
        command = [program, "bench", "night", "--dir", folder, *flags]
        memory: list[list[int]] = []
        files: list[list[int]] = []
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
            for line in bench.stdout or []:
                if not line.startswith("Night "):
                    continue
                memory.append([resident_mib(pid) for pid in pids])
                files.append([descriptors(pid) for pid in pids])
                if len(memory) % STRETCH == 0:
                    print(f"night {len(memory)}: MiB {summary(memory)}; descriptors {summary(files)}", flush=True)
        return bench.returncode
    finally:
        subprocess.run([program, "dev", "down", "--dir", folder], check=True)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
