"""Sources that hold patients' files, and the officer who answers their erasure requests."""
import random
import threading

from checker.clients.backups import shared
from checker.rig.mishaps import mishap
from checker.rig.record import ONE_SITE, SITES, UNIT, other
from checker.rig.run import ANY, Run
from checker.rig.source import Plan, Source


class Ward:
    """The sources rec-* hold the files of four patients. The first of them is the next to ask for erasure."""

    def __init__(self, sources: list[Source]) -> None:
        self.sources, self.first = sources, 0
        self.mutex = threading.Lock()  # held while patients' files are written or deleted

    def files(self, count: int) -> Plan:
        return {f"patients/{n}": (f"patient{n}", UNIT * 30) for n in range(self.first, self.first + count)}


def change_records(run: Run, rng: random.Random, ward: Ward, source: Source) -> None:
    with ward.mutex:
        own = (f"{source.name}secret{source.serial // 3}", UNIT * 20)
        source.fill({**shared(run, rng, rng.choice((0, 1, 4))), "own/secret": own, **ward.files(4)})


def records(run: Run, rng: random.Random, ward: Ward, source: Source) -> float:
    change_records(run, rng, ward, source)
    keep, lock = rng.choice((None, 4, 8, 15, 30, 30)), rng.choice((None, None, None, 4, 12))
    source.save(rng, keep=keep, lock=lock, **mishap(rng, 0.14))
    return rng.random() * 2


def parked_records(run: Run, rng: random.Random, ward: Ward, source: Source) -> float:
    """No case may close over a parked backup."""
    change_records(run, rng, ward, source)
    source.save(rng, "--park", keep=30, site=rng.choice(SITES))
    return rng.random() * 3


def database(run: Run, rng: random.Random, ward: Ward, source: Source) -> float:
    """Overwrites pages of a large file, mostly the same few, so each backup needs parts of many that have gone."""
    size = 4 << 20
    for _ in range(rng.choice((0, 1, 3, 12)) if "table" in source.files else 0):
        page = rng.randrange(rng.choice((40, size // UNIT - 3)))
        length = rng.choice((1, 100, 2 * UNIT))
        data = rng.randbytes(length) if rng.random() < 0.7 else bytes(length)
        source.overwrite("table", page * UNIT + rng.choice((0, rng.randrange(UNIT))), data)
    with ward.mutex:
        own = (f"{source.name}/{source.serial}", UNIT)
        source.fill({"table": (f"table{source.serial // 25}", size), "own/secret": own, **ward.files(2)})
    site = rng.choice(SITES)
    made = source.save(rng, "--park", keep=rng.choice((4, 15, 40)), site=site, **mishap(rng, 0.08, 0.5))
    if made["rc"] in (0, ONE_SITE):
        run.tar(made["out"]["id"], site if made["rc"] else other(site))
    return rng.random()


def vault(run: Run, rng: random.Random, ward: Ward, source: Source) -> float:
    """Keeps a patient's file under a lock that outlasts the run, in a source that no case covers."""
    source.fill({**shared(run, rng, 1), **ward.files(1)})
    source.save(rng, keep=2, lock=7200)
    return 12


def redact_for_case(run: Run, name: str, path: str, site: str | None) -> None:
    """The ward has no lookalike: no other file has a patient's name, though one may have taken over its inode."""
    argv = ("case", "redact", name, "--yes")
    event = run.with_approval(lambda: run.call("case-redact", *argv, who="compliance", site=site, path=path))
    if event["rc"] in (1, 3, 7):
        shown = run.show_case("change", name, site=site)
        wrong = [backup for backup in shown["out"] or [] if backup[1] in ("lookalike", "unreadable")]
        run.demand(not wrong and event["rc"] != 7, "false-lookalike", event, wrong)


def cases(run: Run, rng: random.Random, ward: Ward) -> float:
    """Deletes a patient's file at the sources while backups that have read it may still run, and answers the case."""
    with ward.mutex:
        name, path = f"case-{ward.first}", f"patients/{ward.first}"
        ward.first += 1
        for source in ward.sources:
            source.remove(path)
    scope = ("--path", path, "--sources", "rec-*", "--allow-absent")
    run.persist(lambda: run.call("case-open", "case", "open", name, *scope, who="compliance", path=path))
    for _ in range(12):  # a lock that was taken under a fast clock keeps a case open for ten minutes
        if run.stop.wait(0.3):
            break
        if rng.random() < 0.8:
            redact_for_case(run, name, path, rng.choice(ANY))
        closing = run.call("case-close", "case", "close", name, who="compliance", site=rng.choice(ANY), path=path)
        if closing["rc"] in (0, 4) or "is closed" in closing["err"] or "was closed" in closing["err"]:
            break
        run.stop.wait(1)
    run.find("patients/*", rng.choice(ANY))
    return 2
