"""Demands that one site restores backups without the other."""
import time
from collections.abc import Collection
from typing import Any

from checker.faults.fault import Fault
from checker.rig.cluster import Node
from checker.rig.record import now, other
from checker.rig.run import Run
from checker.rig.threads import for_each


def restore_all(run: Run, site: str, ids: list[str], workers: int, listed: Collection[str] = (), **facts: Any) -> None:
    """A worker stops after three restores that exit 5, since each of those takes 15 s."""

    def work(part: int) -> None:
        failures = 0
        for id in ids[part::workers]:
            if failures < 3:
                failures += run.tar(id, site, listed=id in listed, **facts)["rc"] == 5

    for_each(range(workers), work)


def restore_some(f: Fault, **facts: Any) -> None:
    """Restores, at the fault's site, the backups that were saved last and some others that it lists as committed.

    The fact "since" says from when on the site must hold each new backup. "final" says that it must hold all.
    """
    with f.stage.locks["network"]:  # a site that is itself cut in two does not stand alone
        rows = f.run.listing(f.site, **facts).get("rows") or []
        listed = [row.id for row in rows if row.state == "committed"]
        ids = {ack.id for ack in f.run.acked[-12:]} | set(f.rng.sample(listed, min(len(listed), 20)))
        if facts.get("final"):
            ids |= {row.id for row in rows if row.saved}
        restore_all(f.run, f.site, list(ids), 32, set(listed), **facts)


def await_backup(run: Run) -> float:
    """Waits up to 30 s for a backup that begins from now on to be acknowledged. Returns when the wait began."""
    since = now()
    while now() < since + 30 and not any(ack.began > since for ack in run.acked[-20:]):
        time.sleep(0.02)
    return since


def just_saved(f: Fault, since: float) -> None:
    """A backup has just been acknowledged, so either site must restore it alone."""
    with f.down(f.at(other(f.site))):
        restore_some(f, since=since)


def prove(f: Fault, rotten: Collection[Node]) -> None:
    """The cluster has just been called healthy, so this site must do without the other and two nodes of each cell."""
    away = f.at(other(f.site)) + f.two_of_each_cell(f.site, rotten)
    with f.down(away):
        if f.rng.random() < 0.5:  # it has lost its power too
            f.restart([node for node in f.at(f.site) if node not in away])
            time.sleep(5)
        restore_some(f, final=True)
