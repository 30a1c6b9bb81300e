"""Nodes are killed or paused, the link between the sites is cut, and clocks are wrong."""
import contextlib
import os
import signal
import time

from checker.faults.fault import WHOLE_CELL, Fault
from checker.rig.cluster import Node
from checker.rig.record import now, other

BEYOND_A_TICKET = 150  # seconds


def kill_one(f: Fault) -> None:
    f.outage(f.members[:1])


def kill_two(f: Fault) -> None:
    f.outage(f.members[:2])


def kill_leader(f: Fault) -> None:
    f.outage(f.leader())


def kill_entry(f: Fault) -> None:
    f.outage(f.entries[:1])


def kill_cell(f: Fault) -> None:
    f.outage(f.members)


def kill_site(f: Fault) -> None:
    f.outage(f.at(f.site))


def kill_all(f: Fault) -> None:
    f.outage(f.everyone)


def kill_site_and_two(f: Fault) -> None:
    f.outage(f.at(f.site) + f.two_of_each_cell(other(f.site)))


def kill_leaders(f: Fault) -> None:
    for _ in range(4):
        with f.down(f.leader()):
            f.nap(1)
        f.nap(1.5)
    f.harm[f.site] = WHOLE_CELL


def pause_leader(f: Fault) -> None:
    f.outage(f.leader(), "pause")


def pause_site(f: Fault) -> None:
    f.outage(f.at(f.site), "pause")


def pause_gateways(f: Fault) -> None:
    """The requests that they hold are answered by others, and then let go after locks have ended."""
    with f.down(f.rng.choice((f.members[:1], f.members[:2], f.entries[:1])), "pause"):
        time.sleep(6 + f.rng.random() * 12)


def long_pause(f: Fault) -> None:
    with f.down(list({*f.entries[:1], *f.leader()}), "pause"):
        time.sleep(BEYOND_A_TICKET)


def stutter(f: Fault) -> None:
    node = f.rng.choice((f.members, f.entries))[0]
    with f.own([node]):
        pid = f.cluster.pids().get(node, 0)
        for _ in range(8 if pid else 0):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
                began = now()
                time.sleep(f.rng.choice((0.2, 0.5, 1.2, 2)))
                os.kill(pid, signal.SIGCONT)
                f.run.record.note("stutter", t0=began, nodes=[node.name])
            f.nap(0.4)


def by_turns(f: Fault, node: Node, stopped: float, going: float) -> None:
    """Stops a node again and again for ten seconds, which is long enough for its cell to demote it."""
    with f.own([node]):
        pid, first = f.cluster.pids().get(node, 0), now()
        with contextlib.suppress(ProcessLookupError):
            for _ in range(round(10 / (stopped + going)) if pid else 0):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(stopped)
                os.kill(pid, signal.SIGCONT)
                time.sleep(going)
        f.run.record.note("stutter", t0=first, nodes=[node.name])


def slow_starved(f: Fault) -> None:
    by_turns(f, f.rng.choice((f.members, f.entries, f.leader() or f.members))[0], stopped=0.09, going=0.01)


def slow_freezing(f: Fault) -> None:
    by_turns(f, f.rng.choice((f.members, f.entries, f.leader() or f.members))[0], stopped=1.5, going=1)


def storm(f: Fault, how: str, longest: float) -> None:
    """Strikes a cell and its twin again before they have settled."""
    nodes = f.cell_at(f.cell)
    with f.own(nodes):
        for _ in range(12):
            with f.down(f.rng.sample(nodes, f.rng.randint(2, len(nodes))), how):
                f.nap(longest)
            time.sleep(f.rng.choice((0, 0.1, 0.3, 0.6, 1.2, 2.5)))


def storm_of_starts(f: Fault) -> None:
    storm(f, "kill", 0)


def storm_of_pauses(f: Fault) -> None:
    storm(f, "pause", 2.5)


def terminate(f: Fault, nodes: list[Node]) -> None:
    """Stops nodes as a service manager does, and starts them again."""

    def pids() -> list[int]:
        return [pid for node, pid in f.cluster.pids().items() if node in nodes]

    with f.own(nodes):
        for pid in pids():
            os.kill(pid, signal.SIGTERM)
        began = now()
        while pids() and now() < began + 60:
            time.sleep(0.1)
        if pids():
            f.run.record.note("demand", t0=began, kind="M92-stops", holds=False, text=f"still running: {pids()}")
            f.signal("kill", nodes)
        f.start(nodes)


def terminate_in_turn(f: Fault) -> None:
    for node in f.members:
        terminate(f, [node])
        time.sleep(2)


def terminate_many(f: Fault) -> None:
    terminate(f, many(f))


def many(f: Fault) -> list[Node]:
    return f.rng.choice((f.members[:4], f.members, f.at(f.site), f.cell_at(f.cell)))


def few(f: Fault) -> list[Node]:
    return f.rng.choice((f.members[:2], f.leader(), f.entries))


def cut(f: Fault) -> None:
    with f.link_cut():
        f.wait()


def cut_for_long(f: Fault) -> None:
    """Long enough for the pause in expiry that follows to show."""
    with f.link_cut():
        time.sleep(25)


def cut_one_way(f: Fault) -> None:
    with f.link_cut("--from", f.site):
        f.wait()


def long_cut(f: Fault) -> None:
    with f.link_cut():
        time.sleep(BEYOND_A_TICKET)


def flap(f: Fault) -> None:
    for _ in range(6):
        with f.link_cut(*(("--from", f.site) if f.rng.random() < 1 / 3 else ())):
            time.sleep(0.1 + f.rng.random() * 2)
        f.nap(1)


def skew(f: Fault) -> None:
    target = f.rng.choice((f.members[0].name, f.site, "all"))
    with f.clocks_wrong(target, f.rng.choice((600, 600, -600, 87600 * 3600))):
        f.wait()
