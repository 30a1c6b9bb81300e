"""Nodes meet limits of the operating system: writes fail, some halfway, or no file or socket can be opened."""
import contextlib
import resource
import time

from checker.faults.fault import Fault
from checker.faults.outages import few, many
from checker.rig.cluster import Node

LIMITS = {resource.RLIMIT_FSIZE: (0, 5000, 300_000, 3_000_000), resource.RLIMIT_NOFILE: (3, 40, 70)}


def starve(f: Fault, nodes: list[Node], what: int) -> None:
    """A node that stops for it is started again, as a service manager would."""
    with f.own(nodes):
        limit, before = f.rng.choice(LIMITS[what]), {}
        for pid in [pid for node, pid in f.cluster.pids().items() if node in nodes]:
            with contextlib.suppress(ProcessLookupError):
                before[pid] = resource.prlimit(pid, what)
                resource.prlimit(pid, what, (limit, before[pid][1]))
        f.wait()
        for pid, limits in before.items():
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, what, limits)
        time.sleep(1)
        f.run.record.note("starved", nodes=[node.name for node in nodes], limit=limit, fault=f.name)
        if f.rng.random() < 0.3:
            f.signal("kill", nodes)
        f.start(nodes)
        time.sleep(2)
        f.start(nodes)


def limit_writes_two(f: Fault) -> None:
    starve(f, few(f), resource.RLIMIT_FSIZE)


def limit_writes_many(f: Fault) -> None:
    starve(f, many(f), resource.RLIMIT_FSIZE)


def limit_files_two(f: Fault) -> None:
    starve(f, few(f), resource.RLIMIT_NOFILE)


def limit_files_many(f: Fault) -> None:
    starve(f, many(f), resource.RLIMIT_NOFILE)
