"""A second fault strikes while a cell or a site is being rebuilt from its twin."""
import time

from checker.faults import outages, standing_alone
from checker.faults.empty_disks import empty_cell, empty_four, empty_site
from checker.faults.fault import Fault
from checker.faults.old_disks import roll_back_cell, roll_back_site
from checker.rig.record import now, other

LOSSES = (empty_cell, empty_site, roll_back_cell, roll_back_site)


def rebuild_then_cut(f: Fault) -> None:
    f.rng.choice(LOSSES)(f)
    f.nap(3)
    outages.cut(f)


def rebuild_then_kill(f: Fault) -> None:
    f.rng.choice(LOSSES)(f)
    f.nap(3)
    f.rng.choice((outages.kill_site, outages.kill_all))(f)


def rebuild_then_lose_other(f: Fault) -> None:
    """The other site goes as soon as this one has taken a backup again, while it is still copying."""
    f.rng.choice((empty_four, *LOSSES))(f)
    since, patience = now(), f.rng.choice((0, 20, 20, 20))
    while now() < since + patience and not any(ack.ended > since for ack in f.run.acked[-1:]):
        time.sleep(0.02)
    time.sleep(f.rng.random() ** 2 * 2)
    with f.own(f.everyone, harms=False), f.down(f.at(other(f.site))):
        if f.rng.random() < 0.3:
            f.restart(f.at(f.site))
            time.sleep(3)
        standing_alone.restore_some(f, since=since)
