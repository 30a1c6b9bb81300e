"""Clients that lock, hold, erase and redact."""
import os
import random
import time
from collections.abc import Callable

from checker.rig.mishaps import mishap
from checker.rig.record import ONE_SITE, REUSED_HOLD, SITES, UNIT, Event, now
from checker.rig.run import ANY, Run
from checker.rig.source import Source


def until_answered(request: Callable[[], Event]) -> None:
    """Goes on after the load has ended too, so that no hold is left behind."""
    while request()["rc"] in (5, 6):
        time.sleep(1)


def officer(run: Run, rng: random.Random) -> float:
    backup = run.pick(rng, "rec", "big", "vault", "dump", "crowd", "tree", "pair", "held", "res")
    if not backup:
        return 0.5
    id, site = backup.id, rng.choice(ANY)
    removals = [] if run.args.no_removals else ["erase"] * 3 + ["redact"] * 2
    verb = rng.choice(["lock", "hold", *removals])
    if verb == "lock":
        run.lock(id, rng.choice((2, 6, 15)), who="compliance", site=site, **mishap(rng, 0.05))
    elif verb == "hold":
        hold_for_a_moment(run, rng, id, site)
    elif verb == "erase":
        erase_with_receipt(run, rng, id, site)
    else:
        run.redact(id, "own/secret", site=site, **mishap(rng, 0.05))
    return rng.random() * 0.6


def hold_for_a_moment(run: Run, rng: random.Random, id: str, site: str | None) -> None:
    name = f"h{rng.getrandbits(40):x}"
    placed = run.hold(id, name, site=site)
    if placed["rc"] in (0, 6, ONE_SITE):
        time.sleep(rng.random() * 2)
        if not run.args.no_removals:
            run.erase(id, site=site)
        until_answered(lambda: run.release(id, name))


def erase_with_receipt(run: Run, rng: random.Random, id: str, site: str | None) -> None:
    receipt = f"{run.work}/receipt-{rng.getrandbits(60):x}.json"
    erasure = run.erase(id, "--receipt", receipt, site=site, **mishap(rng, 0.05))
    if erasure["rc"] == 0:
        run.call("must", "verify-receipt", receipt)
        os.remove(receipt)
        run.tar(id, rng.choice(SITES))


def refused(run: Run, rng: random.Random, source: Source, made: dict[str, float]) -> float:
    """Has erasures and redactions refused, and then leaves the backup alone, so that a late copy of a request shows.

    It also places and releases one hold again and again, so that a late copy of either shows.
    """
    source.fill_afresh(UNIT)
    event = source.save(rng, lock=3)
    if event["rc"] != 0:
        return 1
    id = source.last
    made[id] = now()
    while now() < event["t0"] + 2.2 and not run.stop.is_set():
        if rng.random() < 0.7:
            run.erase(id, site=rng.choice(ANY))
        else:
            run.redact(id, "own/secret", site=rng.choice(ANY))
        time.sleep(0.3)
    for verb in ("hold", "release", "hold", "release")[: rng.choice((0, 2, 3, 4))]:
        change = run.hold(id, REUSED_HOLD, verb=verb, site=rng.choice(ANY))
        if change["rc"] != 0:
            break
    for old in [old for old, when in made.items() if when < now() - 75][:2]:
        del made[old]
        erasure = run.erase(old)
        if erasure["rc"] == 3:
            run.release(old, REUSED_HOLD)
            run.erase(old)
    return 1


def source_holds(run: Run, rng: random.Random) -> float:
    name, sources = f"s{rng.getrandbits(40):x}", rng.choice(("held-0", "held-*", "held-*", "crowd-1*"))
    placed = run.hold_source("hold", sources, name, rng.choice(ANY))
    if placed["rc"] in (0, 6, ONE_SITE):
        for _ in range(rng.choice((1, 3, 8))):
            run.holds(rng.choice(SITES), who="compliance")
            run.stop.wait(3)
        until_answered(lambda: run.hold_source("release", sources, name, None))
    return rng.random() * 4
