#!/usr/bin/env python3
"""Prints a line of JSON each second with this host's counters, and those of the nodes whose metrics ports are given.

where_time_goes.py reads it. Stop it with a signal.
"""

import json
import re
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

WANTED = re.compile(r'^lockvault_node_(cpu_seconds_total|leader|backup_wait_seconds_total)\{(.*)\} (\S+)$', re.M)


def node(port: str) -> dict[str, Any]:
    try:
        page = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=0.5).read().decode()
    except OSError:
        return {}
    found: dict[str, Any] = {}
    for name, text, value in WANTED.findall(page):
        labels = dict(re.findall(r'(\w+)="([^"]*)"', text))
        found[labels.pop("step", name)] = round(float(value), 3)
        found.update(labels)
    return found


def host() -> dict[str, Any]:
    def rows(name: str) -> list[list[str]]:
        return [line.split() for line in Path("/proc", name).read_text().splitlines()]

    user, nice, system, idle, iowait, irq, softirq, steal = map(int, rows("stat")[0][1:9])
    disks = [row for row in rows("diskstats") if re.fullmatch(r"(vd|sd)[a-z]|nvme\dn\d|loop\d+", row[2])]
    links = [row for row in rows("net/dev")[2:] if row[0] != "lo:"]
    return {
        "ticks": {"user": user + nice, "kernel": system + irq + softirq, "disk": iowait, "stolen": steal, "idle": idle},
        "disk_busy_ms": max(int(row[12]) for row in disks), "sent_bytes": max((int(row[9]) for row in links), default=0),
        "cpu_wait_us": int(rows("pressure/cpu")[0][4].removeprefix("total=")) if Path("/proc/pressure/cpu").exists() else 0,
    }


def main() -> None:
    while True:
        print(json.dumps({"at": time.time(), **host(), "nodes": [node(port) for port in sys.argv[1:]]}, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
