"""Disks are lost or rot."""
import time
from collections.abc import Callable
from functools import partial

from checker.faults import disks, standing_alone
from checker.faults.fault import SPARE, WHOLE_CELL, Fault
from checker.rig.cluster import Node
from checker.rig.record import now, other


def rot_node(f: Fault) -> None:
    f.stage.rotted.add(f.members[0])
    f.lose(f.members[:1], partial(disks.rot, f.rng))


def empty_two(f: Fault) -> None:
    f.lose(f.members[:2], disks.wipe)


def empty_four(f: Fault) -> None:
    f.lose(f.members[:4], disks.wipe)


def empty_cell(f: Fault) -> None:
    f.lose(f.members, disks.wipe)


def empty_site(f: Fault) -> None:
    f.lose(f.at(f.site), disks.wipe)


def empty_site_and_two(f: Fault) -> None:
    f.lose(f.at(f.site) + f.two_of_each_cell(other(f.site)), disks.wipe)


def empty_key_dirs(f: Fault) -> None:
    """The keys are lost, and all else stays."""
    count = f.rng.choice((2, 3, 8))
    if count > SPARE:
        f.lost_disks.add(f.site)
    f.restart(f.members[:count], disks.wipe_keys)


def in_turn(f: Fault, how: Callable[[Node], None]) -> None:
    """The cell is never down as a whole, and has no time to repair."""
    for node in f.members:
        f.lose([node], how)
        f.nap(2)
    f.harm[f.site], f.forgets = WHOLE_CELL, True


def empty_in_turn(f: Fault) -> None:
    in_turn(f, disks.wipe)


def empty_twice(f: Fault) -> None:
    f.rng.choice((empty_cell, empty_site))(f)
    f.nap(3)
    f.rng.choice((empty_cell, empty_site))(f)


def empty_under_skew(f: Fault) -> None:
    with f.clocks_wrong(f.site, -600):
        empty_site(f)
        f.wait()


def empty_and_wait(f: Fault, lost: list[Node], start_at_once: bool, **facts: bool) -> None:
    """Disks are lost while the other nodes take backups. Then the other site goes, before the repair has ended."""
    f.forgets, far = True, f.at(other(f.site))
    with f.own(f.everyone, harms=False), f.own(lost + far):
        f.signal("kill", lost)
        for node in lost:
            disks.wipe(node)
        since = now()
        if start_at_once:
            f.start(lost)
        f.wait()
        with f.down(far):
            f.start(lost)
            time.sleep(3)
            standing_alone.restore_some(f, since=since, **facts)


def empty_cell_and_wait(f: Fault) -> None:
    empty_and_wait(f, f.members, start_at_once=False)


def empty_three_and_wait(f: Fault) -> None:
    empty_and_wait(f, f.members[:3], start_at_once=f.rng.random() < 0.5, three_disks_lost=True)
