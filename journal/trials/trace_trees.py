#!/usr/bin/env python3
"""Runs a night of real trees, and prints where each night's time went.

    trace_trees.py WORKLOAD [its flags]

WORKLOAD is the script that plays the nights (real-night.md). It runs unchanged: its commands are only timed.
"""

import importlib.machinery
import sys
import threading
import time
import types
from collections import defaultdict
from typing import Any

from sample_host import host

Span = tuple[float, float]


class Trace:
    def __init__(self) -> None:
        self.spans: dict[str, list[Span]] = defaultdict(list)
        self.samples: list[tuple[float, dict[str, Any]]] = []

    def sample(self) -> None:
        while True:
            self.samples.append((time.monotonic(), host()))
            time.sleep(0.05)

    def timed(self, kind: str, call: Any, *args: Any) -> Any:
        began = time.monotonic()
        result = call(*args)
        self.spans[kind].append((began, time.monotonic()))
        return result

    def shares(self, began: float, ended: float) -> str:
        first, last = (min(self.samples, key=lambda sample: abs(sample[0] - at))[1] for at in (began, ended))
        ticks = {name: count - first["ticks"][name] for name, count in last["ticks"].items()}
        busy = (last["disk_busy_ms"] - first["disk_busy_ms"]) / 1000 / (ended - began)
        whole = sum(ticks.values()) or 1
        return ", ".join(f"{name} {count / whole:.0%}" for name, count in ticks.items()) + f"; disk busy {busy:.0%}"

    def report(self) -> None:
        zero = min(began for spans in self.spans.values() for began, _ in spans)
        for kind, spans in self.spans.items():
            began = min(began for began, _ in spans)
            ends, waits = sorted(end for _, end in spans), sorted(end - start for start, end in spans)
            half, most, slow = (len(spans) * share // 100 for share in (50, 90, 99))
            print(f"  {len(spans)} {kind}: from {began - zero:.2f} s; half {ends[half] - zero:.2f}, "
                  f"90% {ends[most] - zero:.2f}, last {ends[-1] - zero:.2f}; "
                  f"each {waits[half]:.2f}, p99 {waits[slow]:.2f}; {self.shares(began, ends[most])}", file=sys.stderr)


def main() -> None:
    sys.argv.pop(0)
    workload: Any = sys.modules.setdefault("workload", types.ModuleType("workload"))
    importlib.machinery.SourceFileLoader("workload", sys.argv[0]).exec_module(workload)
    trace = Trace()
    play, run, back_up = workload.play, workload.Cluster.run, workload.Cluster.back_up

    def traced_play(*args: Any) -> Any:
        trace.spans.clear()
        result = play(*args)
        trace.report()
        return result

    workload.play = traced_play
    workload.Cluster.run = lambda *args: trace.timed(args[1], run, *args)
    workload.Cluster.back_up = lambda *args: trace.timed("backup", back_up, *args)
    threading.Thread(target=trace.sample, daemon=True).start()
    workload.main()


if __name__ == "__main__":
    main()
