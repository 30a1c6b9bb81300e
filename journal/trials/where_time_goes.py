#!/usr/bin/env python3
"""Prints, for each night of a run on separate machines, when its backups ended and what they and the hosts were doing.

Usage: where_time_goes.py FOLDER...

Each folder is a machine's. It has samples.jsonl.gz from sample_host.py, and a generator's has record.jsonl.gz from
"bench night --record". The machines' clocks must agree.
"""

import gzip
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median
from typing import Any

Row = dict[str, Any]
PHASES = ("queue", "prepare", "commit")


def rows(path: Path) -> list[Row]:
    with gzip.open(path, "rt") as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def share(values: list[float], fraction: float) -> float:
    return sorted(values)[min(int(len(values) * fraction), len(values) - 1)]


def host_use(samples: list[Row], began: float, ended: float) -> dict[str, float]:
    """Returns shares of the host's processor time, in per cent, and its other use."""
    first, last = (min(samples, key=lambda s: abs(s["at"] - at)) for at in (began, ended))
    ticks, seconds = {kind: count - first["ticks"][kind] for kind, count in last["ticks"].items()}, last["at"] - first["at"]
    if seconds <= 0:
        return {}
    return {kind: 100 * count / sum(ticks.values()) for kind, count in ticks.items()} | {
        "disk busy": (last["disk_busy_ms"] - first["disk_busy_ms"]) / seconds / 10,
        "waiting for a core": (last["cpu_wait_us"] - first["cpu_wait_us"]) / seconds / 1e4,
        "MB/s sent": (last["sent_bytes"] - first["sent_bytes"]) / seconds / 1e6,
    }


def node_use(samples: list[Row], began: float, ended: float) -> dict[str, Counter[str]]:
    """Returns how far each node's counters rose. A node may have been too busy to answer, so it takes the nearest answers."""
    seen: dict[str, list[tuple[float, Row]]] = defaultdict(list)
    for sample in samples:
        for node in filter(None, sample["nodes"]):
            seen[f'{node["node"]} (cell {node["cell"]})'].append((sample["at"], node))
    rises = {}
    for name, series in seen.items():
        first, last = (min(series, key=lambda pair: abs(pair[0] - at))[1] for at in (began, ended))
        rises[name] = Counter({key: value - first.get(key, 0) for key, value in last.items() if isinstance(value, float)})
    return rises


def show(label: str, use: dict[str, float]) -> None:
    print(f"  {label}:", ", ".join(f"{kind} {value:.0f}" for kind, value in use.items()))


def show_hosts(label: str, hosts: list[list[Row]], began: float, ended: float) -> None:
    uses = [use for samples in hosts if (use := host_use(samples, began, ended))]
    for name, pick in (("mean", mean), ("median", median), ("most", max)) if uses else ():
        show(f"{label}, {name}", {kind: pick(use[kind] for use in uses) for kind in uses[0]})


def describe(backups: list[Row], hosts: dict[str, list[Row]], generators: list[list[Row]]) -> None:
    began, ends, took = min(b["began"] for b in backups), [b["ended"] for b in backups], [b["ended"] - b["began"] for b in backups]
    half, most, last = (share(ends, fraction) for fraction in (0.5, 0.9, 1))
    print(f"  {len(backups)} backups, {sum(b['sent_bytes'] for b in backups) / 1e9:.1f} GB sent, {sum(b['retries'] for b in backups)} retries")
    print(f"  half ended at {half - began:.1f} s, 90% at {most - began:.1f}, the last at {last - began:.1f}")
    print(f"  a backup: median {share(took, 0.5):.2f} s, mean {mean(took):.2f}, p99 {share(took, 0.99):.2f}, slowest {max(took):.2f}")
    show_hosts("hosts up to 90%", list(hosts.values()), began, most)
    show_hosts("generators up to 90%", generators, began, most)
    show_hosts("hosts after 90%", list(hosts.values()), most, last)

    early = [b["ended"] - b["began"] for b in backups if b["ended"] <= most]
    steps = sum((rise for samples in hosts.values() for rise in node_use(samples, began - 1, most).values()), Counter[str]())
    cpu = steps.pop("cpu_seconds_total")
    steps.pop("leader", 0)
    print(f"  nodes' CPU up to 90%: {cpu:.0f} s, {1000 * cpu / len(early):.2f} ms a backup")
    outside = sum(early) - sum(steps[phase] for phase in PHASES)
    show("ms a backup up to 90%", {step: 1000 * total / len(early) for step, total in [("outside groups", outside), *sorted(steps.items())]})

    slow = share(took, 0.99)
    for label, chosen in (("last 10%", [b for b in backups if b["ended"] > most]), ("slowest 1%", [b for b in backups if b["ended"] - b["began"] >= slow])):
        places = Counter((b["site"], b["cell"]) for b in chosen).most_common(3)
        print(f"  {label}: {mean(b['sent_bytes'] for b in chosen) / mean(b['sent_bytes'] for b in backups):.1f} times the mean's bytes,",
              f"{100 * mean(b['retries'] > 0 for b in chosen):.0f}% retried;",
              ", ".join(f"site {site} cell {cell} has {100 * count / len(chosen):.0f}%" for (site, cell), count in places))
    waits = [(sum(rise[phase] for phase in PHASES), name, host, rise)
             for host, samples in hosts.items() for name, rise in node_use(samples, began - 1, last + 2).items()]
    for waited, name, host, rise in sorted(waits, key=lambda wait: -wait[0])[:4]:
        print(f"  {name} on {host} has {100 * waited / sum(wait[0] for wait in waits):.0f}% of all waiting in groups")
        show("  its steps, %", {step: 100 * total / waited for step, total in sorted(rise.items()) if total > waited / 12})
        show("  its host", host_use(hosts[host], began, last))


def main() -> None:
    hosts, generators, nights = {}, [], defaultdict(list)
    for folder in map(Path, sys.argv[1:]):
        if not (folder / "record.jsonl.gz").exists():
            hosts[folder.name] = rows(folder / "samples.jsonl.gz")
            continue
        generators.append(rows(folder / "samples.jsonl.gz"))
        for backup in rows(folder / "record.jsonl.gz"):
            nights[backup["night"]].append(backup)
    for night, backups in sorted(nights.items()):
        print(f"Night {night}")
        describe(backups, hosts, generators)


if __name__ == "__main__":
    main()
