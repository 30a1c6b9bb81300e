"""Solo clients that change one setting again and again, and read it at both sites."""
import random
from typing import Any

from checker.rig.record import ONE_SITE, SITES, SOLO, Event
from checker.rig.run import ANY, Run
from checker.rig.threads import for_each


class Register:
    """A value with one writer. A read gives the last acknowledged value, or one of unknown outcome since."""

    def __init__(self, run: Run, kind: str) -> None:
        self.run, self.kind = run, kind
        self.possible: list[object] = [None]
        self.last_change = "none"

    def changed(self, change: Event, value: object) -> None:
        self.last_change = f"to {value}, which exited {change['rc']}"
        if change["rc"] == 0:
            self.possible = [value]
        elif change["rc"] in (6, ONE_SITE) or change["rc"] < 0:
            self.possible.append(value)

    def check(self, read: Event) -> None:
        if read["rc"] == 0:
            seen = f"{read['out']}, not {self.possible}; the last change was {self.last_change}"
            self.run.demand(read["out"] in self.possible, self.kind, read, seen)
        self.run.stop.wait(0.5)


def quota_register(run: Run, rng: random.Random, register: Register) -> float:
    """M1, M5, M78"""
    source, size = SOLO + "register", rng.randrange(1 << 20, 1 << 30)

    def listed(out: Any) -> Any:
        return next((quota["bytes"] for quota in out if quota["sources"] == source), None)

    register.changed(run.call("quota-set", "quota", "set", source, size, site=rng.choice(ANY)), size)
    for site in rng.sample(ANY * 2, 4):
        if rng.random() < 0.6:
            read = run.ask("change", "quota", "list", site=site, extract=listed)
        else:
            read = run.ask("change", "quota", "show", source, site=site, extract=lambda out: out["quota"] or None)
        register.check(read)
    return 1


def quota_race(run: Run, rng: random.Random) -> float:
    """Two administrators set one quota at both sites at once. Both then show the same one, until its removal."""
    source = f"{SOLO}race-{rng.getrandbits(32):x}"
    register, changes = Register(run, "M1-quota-race"), {}

    def set_at(site: str) -> None:
        size = (1 << 20) + SITES.index(site)
        changes[size] = run.call("quota-set", "quota", "set", source, size, site=site)

    def read_everywhere(settled: bool) -> None:
        for site in rng.sample(ANY, len(ANY)):
            read = run.ask("change", "quota", "show", source, site=site, extract=lambda out: out["quota"] or None)
            register.check(read)
            if settled and read["rc"] == 0:
                register.possible = [read["out"]]

    for_each(SITES, set_at)
    exits = {change["rc"] for change in changes.values()}
    register.possible = [size for size, change in changes.items() if change["rc"] in (0, 6)]
    if 0 not in exits:
        register.possible.append(None)
    read_everywhere(settled=6 not in exits)
    if 0 in exits and 6 not in exits:
        register.changed(run.call("quota-remove", "quota", "remove", source, site=rng.choice(ANY)), None)
        read_everywhere(settled=False)
    return 2


def policy_register(run: Run, rng: random.Random, register: Register) -> float:
    """M1, M5, M46"""
    days = rng.randrange(1, 900)

    def newest(out: Any) -> Any:
        return next(((p["pending"] or p)["rules"]["keep"]["daily"] for p in out if p["name"] == "reg"), None)

    argv = ("policy", "set", "reg", "--sources", "nobody-*", "--daily", days)
    register.changed(run.call("policy-reg", *argv, site=rng.choice(ANY)), days)
    for site in rng.sample(ANY * 2, 5):
        register.check(run.ask("change", "policy", "list", site=site, extract=newest))
    return 2
