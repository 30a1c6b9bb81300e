"""Sources under policies and quotas."""
import random
import shutil
from typing import Any

from checker.clients.backups import shared
from checker.rig.record import UNIT, Event, now
from checker.rig.run import ANY, Run
from checker.rig.source import Source


def governed(run: Run, rng: random.Random, source: Source) -> float:
    """Backs up under the policy that stands for the whole run."""
    source.fill(shared(run, rng, 2))
    source.save(rng)
    return rng.choice((1, 2, 3, 25))


def limited(run: Run, rng: random.Random, source: Source) -> float:
    """Backs up until its quota refuses, and then erases half of its backups."""
    source.fill({"own/data": (f"quota{source.serial}", 1 << 20)})
    made = source.save(rng)
    if "quota" in made["err"]:
        own = [row for row in run.listing(None).get("rows", []) if row.source == source.name]
        for row in own[rng.randrange(3) :: 2]:
            run.erase(row.id)
    return 1.5


def new_source(run: Run, rng: random.Random, prefix: str) -> Source:
    source = Source(run, f"{prefix}-{rng.getrandbits(32):x}", folder=prefix)
    shutil.rmtree(source.top, ignore_errors=True)
    return source


def save_afresh(rng: random.Random, source: Source, size: int = UNIT, **more: Any) -> Event:
    source.fill_afresh(size)
    return source.save(rng, "--source", source.name, who="dev", **more)


def change_policy(run: Run, rng: random.Random, verb: str, name: str, *flags: str) -> None:
    run.persist(lambda: run.call(f"policy-{verb}", "policy", verb, name, *flags, site=rng.choice(ANY), source=name))


def set_policy(run: Run, rng: random.Random, name: str, *rules: str) -> bool:
    """Gives a source a policy of its own name. Returns whether that was seen in force."""
    change_policy(run, rng, "set", name, "--sources", name, *rules)
    for _ in range(15):
        listed = run.ask("policies", "policy", "list", extract=lambda out: [p for p in out if p["name"] == name])["out"]
        if listed and listed[0]["rules"] and not listed[0]["pending"]:
            return True
        if run.stop.wait(1):
            break
    return False


def removed_policies(run: Run, rng: random.Random, survivors: list[tuple[float, str]]) -> float:
    """Removes a policy that expires all but the newest backup, and goes on backing up. Nothing may expire after."""
    source = new_source(run, rng, "gov")
    set_policy(run, rng, source.name, "--keep-all", "2s")
    save_afresh(rng, source)
    change_policy(run, rng, "remove", source.name)
    for _ in range(3):
        made = save_afresh(rng, source)
        if made["rc"] == 0:
            survivors.append((now(), source.last))
    while survivors and survivors[0][0] < now() - 70:
        run.erase(survivors.pop(0)[1])
    return 4


def locking_policies(run: Run, rng: random.Random) -> float:
    """Tries to erase the first backup of a day, which a policy locks."""
    source = new_source(run, rng, "law")
    in_force = set_policy(run, rng, source.name, "--daily", "7", "--lock-daily", "20s")
    made = save_afresh(rng, source, policy_lock=20 if in_force else 0)
    while made["rc"] == 0 and now() < made["t0"] + 12:
        erasure = run.erase(source.last, site=rng.choice(ANY))
        if erasure["rc"] == 0 or run.stop.wait(2):
            break
    change_policy(run, rng, "remove", source.name)
    return 2


def quotas(run: Run, rng: random.Random) -> float:
    """A quota is in force in every cell once it is acknowledged."""
    source = new_source(run, rng, "tight")
    quota = run.call("quota-set", "quota", "set", source.name, 4 * UNIT, who="admin", site=rng.choice(ANY))
    if quota["rc"] == 0:
        save_afresh(rng, source, 16 * UNIT, keep=2, over_quota=True)
    run.call("quota-remove", "quota", "remove", source.name, who="admin", site=rng.choice(ANY))
    return 4
