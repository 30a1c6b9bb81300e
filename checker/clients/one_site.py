"""Clients that go on while a site is away. judge/one_site.py weighs their answers."""
import random
from typing import Any

from checker.clients.backups import shared
from checker.rig.mishaps import mishap
from checker.rig.record import ONE_SITE, SITES, SOLO, UNIT, Event, other
from checker.rig.run import Run
from checker.rig.source import Source

SPARES = 8  # credentials that wait to be revoked


def parker(run: Run, rng: random.Random, site: str, source: Source) -> float:
    """Backs up with --park. It restores what was parked, and may ask to erase that while it waits or commits."""
    own = (f"{source.name}/{source.serial}", UNIT * rng.choice((2, 2, 2, 600)))
    stable = (f"{source.name}-stable{source.serial // 12}", UNIT * 100)
    source.fill({"own/secret": own, "stable": stable, **shared(run, rng, 2)})
    keep, lock = rng.choice((None, 4, 10, 30)), rng.choice((None, None, 8))
    made = source.save(rng, "--park", site=site, keep=keep, lock=lock, **mishap(rng, 0.08))
    if made["rc"] == ONE_SITE:
        run.tar(made["out"]["id"], site, parked=True)
        if rng.random() < 0.1 and not run.args.no_removals:
            run.persist(lambda: run.erase(made["out"]["id"], site=site))
    return rng.random() * 1.5


def parked_lister(run: Run, rng: random.Random, site: str) -> float:
    """A backup only moves from the first of these listings to the second, so it must be in one of them."""
    parked = run.parked(site)
    if parked["rc"] == 0:
        run.listing(site, parked={"t0": parked["t0"], "ids": [row.id for row in parked["out"]]})
        for row in parked["out"]:
            if row.damaged:  # it can never commit, so an officer gives it up
                erasure = run.erase(row.id, site=site)
                if erasure["rc"] == 3:
                    run.damage_held_by.update(row.holds)
    return 2


def holder(run: Run, rng: random.Random, placed: list[Event]) -> float:
    """Places holds on what is about to expire. It never waits for both sites, since another client releases them."""
    backup, name, site = run.pick(rng, "crowd", "held", "pair"), f"h{rng.getrandbits(40):x}", rng.choice(SITES)
    if backup and rng.random() < 0.75:
        placed.append(run.hold(backup.id, name, site=site))
    elif backup:
        placed.append(run.hold_source("hold", backup.source, name, site))
    return 1


def releaser(run: Run, rng: random.Random, placed: list[Event]) -> float:
    """A hold that exited 9 stays until the cluster has been healthy, and an erasure at the other site has tried it."""
    due = [e for e in placed if e["rc"] != ONE_SITE or e["t1"] < run.healthy_at or e["name"] in run.damage_held_by]
    for hold in due:
        placed.remove(hold)
        if hold["rc"] == ONE_SITE and "id" in hold and not run.args.no_removals:
            run.erase(hold["id"], site=other(hold["site"]))
        if hold["rc"] in (0, 6, ONE_SITE) and "id" in hold:
            run.persist(lambda: run.release(hold["id"], hold["name"]))
        elif hold["rc"] in (0, 6, ONE_SITE):
            run.persist(lambda: run.hold_source("release", hold["sources"], hold["name"], None))
    return 2


def issuer(run: Run, rng: random.Random, spares: list[str]) -> float:
    if len(spares) < SPARES:
        name, role = f"{SOLO}stolen-{rng.getrandbits(32):x}", rng.choice(("source", "restore"))
        issued = run.call("issue", "credential", "issue", name, "--role", role, "--out", f"{run.work}/{name}.json")
        if issued["rc"] == 0:
            spares.append(name)
    return 0.5


def suspender(run: Run, rng: random.Random, spares: list[str]) -> float:
    """Revokes credentials that were issued beforehand, and tries each at both sites, at once and later."""

    def probe(name: str, site: str) -> None:
        run.call("probe", "list", "--brief", who=name, site=site, cache="spare", name=name, revoked=True)

    if not spares:
        return 1
    name, site = spares.pop(), rng.choice(SITES)
    more: dict[str, Any] = dict(who="admin", site=site, name=name)
    revoked = run.call("revoke", "credential", "revoke", name, **more)
    probe(name, site)
    if revoked["rc"] == ONE_SITE:
        run.revoked_at_one_site.append(name)
    if run.revoked_at_one_site:
        probe(rng.choice(run.revoked_at_one_site[-10:]), rng.choice(SITES))
    return 2
