"""Clients that back up."""
import contextlib
import random
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from checker.rig import files
from checker.rig.mishaps import Process, mishap, strike
from checker.rig.record import SITES, UNIT
from checker.rig.run import ANY, Run
from checker.rig.source import Plan, Source
from checker.rig.threads import together


def shared(run: Run, rng: random.Random, count: int) -> Plan:
    """Files that all sources share. They fall out of use and come back, so uploads meet condemned chunks."""
    names = {(run.age() // 5 % 9 * 8 + rng.randrange(16)) % 72 for _ in range(count)}
    return {f"shared/file-{n}": (f"shared{n}", UNIT * (1 + n * 37 % 160)) for n in names}


def big(run: Run, rng: random.Random, source: Source) -> float:
    image, own = f"image{run.age() // 15 % 5}", f"{source.name}own{source.serial // 2}"
    source.fill({"image": (image, 16 << 20), "own/secret": (own, 6 << 20), **shared(run, rng, 3)})
    flags = rng.choice(("", "--limit-rate 2MiB")).split()
    source.save(rng, *flags, keep=rng.choice((8, 20)), lock=rng.choice((None, 10)), **mishap(rng, 0.1, 1.5))
    return 2 + rng.random() * 4


def dump(run: Run, rng: random.Random, source: Source) -> float:
    """Saves the output of a command that may fail. Or it reads a pipe, and is refused or killed."""
    source.fill({"body": (f"dump{source.serial // 3}", 3 << 20)})
    parts = [f"{source.top}/body", f"{source.top}/serial"]
    data = b"".join(map(files.read, parts))
    save = partial(source.save, rng, keep=10, files={"dump": [files.digest(data), len(data)]})

    def feed_then_kill(process: Process) -> None:
        assert process.stdin
        with contextlib.suppress(BrokenPipeError):
            process.stdin.write(data)
            process.stdin.flush()
        time.sleep(rng.random())
        process.kill()
        process.wait()
        process.stdin = None

    end = rng.choice(("exit 0", "exit 0", "exit 3", "kill -9 $$", "pipe", "trusted pipe"))
    if end == "pipe":
        with subprocess.Popen(["cat", *parts], stdout=subprocess.PIPE) as writer:
            event = save(stream=["--stdin-name", "dump"], stdin=writer.stdout, doomed=True, refusable=True)
        run.demand(event["rc"] == 2, "pipe-not-refused", event)
    elif end == "trusted pipe":
        save(stream=["--stdin-name", "dump", "--trust-pipe"], doomed=True, during=feed_then_kill, struck="SIGKILL")
    else:
        command = ["sh", "-c", f'cat "$@"; {end}', "sh", *parts]
        save(stream=["--stdin-name", "dump", "--", *command], doomed=end != "exit 0")
    return 1 + rng.random() * 2


def crowd(run: Run, rng: random.Random, sources: list[Source]) -> float:
    """Small backups that start at one moment, so that they commit in groups. They share new chunks, and dying ones."""
    night, site, jobs = rng.getrandbits(40), rng.choice(ANY), []
    for source in rng.sample(sources, rng.choice((3, 6, len(sources)))):
        tide = (run.age() // 4 + rng.randrange(2)) % 5
        plan = {f"patch/{n}": (f"patch{night}/{n}", UNIT * (1 + n)) for n in range(4) if rng.random() < 0.6}
        plan["own/secret"] = (f"{source.name}/{source.serial // 2}", UNIT * int(rng.paretovariate(1.2) % 40 + 1))
        plan["stable"] = (f"stable{source.name[-1]}", UNIT * 2)
        plan[f"tide/{tide}"] = (f"tide{tide}", UNIT * 3)
        source.fill(plan)
        options: dict[str, Any] = dict(keep=rng.choice((2, 2, 5, 12, 40)), lock=rng.choice((None, None, None, 5)))
        if rng.random() < 0.7:
            options["site"] = site
        jobs.append(partial(source.save, random.Random(rng.random()), cache="crowd", **options, **mishap(rng, 0.05)))
    together(jobs)
    return rng.random() * 3


def repeated(run: Run, rng: random.Random, source: Source) -> float:
    """Saves a folder again with nothing changed, and at times erases the backup that it is compared with meanwhile."""
    if not source.files or rng.random() < 0.2:
        data = (f"same{source.serial // 2 % 3}", UNIT * rng.choice((4, 500)))
        source.fill({"own/data": data, **shared(run, rng, 1)})
    jobs: list[Callable[[], object]] = [
        partial(source.save, rng, keep=rng.choice((3, 10, 30)), repeat=True, **mishap(rng, 0.05))
    ]
    if source.last and rng.random() < 0.4:
        jobs.append(partial(run.erase, source.last))
    together(jobs)
    return rng.random() * 2


def paired(run: Run, rng: random.Random, source: Source) -> float:
    """One of two clients that save different folders under one source's name."""
    source.fill({"own/secret": (f"pair{source.serial // 6}", UNIT * rng.choice((8, 8, 400))), **shared(run, rng, 1)})
    source.save(rng, keep=rng.choice((2, 6, 20)), **mishap(rng, 0.05))
    return rng.random() * 2


def resumed(run: Run, rng: random.Random, source: Source) -> float:
    """Is killed once it has stored a pack, and tries again at once, or after the upload has timed out."""
    plan = {"own/secret": (f"resumed{source.serial}", 9 << 20), "kept": (f"resumed-kept{source.serial // 9}", 2 << 20)}
    for _ in range(rng.choice((1, 1, 2))):
        source.fill(plan)
        blow = strike(1 + rng.random() * 1.5, rng.choice((signal.SIGKILL, signal.SIGINT)))
        source.save(rng, "--limit-rate", "4MiB", keep=20, **blow)
        run.stop.wait(rng.choice((0, 0, 3, 9)))
    source.fill(plan)
    source.save(rng, keep=20)
    return 3


def large_tree(run: Run, rng: random.Random, source: Source) -> float:
    """A tree of many chunks, changed a little. Many of its files are copies of each other. It may be parked."""
    plan, last = source.plan, source.last

    def content() -> tuple[str, int]:
        return f"leaf{rng.randrange(run.args.tree * 3 // 2)}", UNIT

    def path() -> str:
        return f"d{rng.randrange(12)}/e{rng.randrange(8)}/{rng.randrange(10 ** 6)}"

    if not plan:
        plan.update({path(): content() for _ in range(run.args.tree)})
    for _ in range(rng.choice((0, 1, 1, 2, 3, 10, 60))):
        some, way = rng.choice(list(plan)), rng.choice(("edit", "copy", "move", "delete"))
        if way == "edit":
            plan[some] = content()
        if way in ("copy", "move"):
            plan[path()] = plan[some]
        if way in ("move", "delete"):
            del plan[some]
    source.fill({**plan, "own/secret": (f"leaf{source.serial // 4}", UNIT)})
    options: dict[str, Any] = dict(keep=25, **mishap(rng, 0.06, 0.5))
    if rng.random() < 0.1:
        options["cache"] = f"{source.name}-cold{source.serial}"
    if rng.random() < 0.5:
        made = source.save(rng, "--park", site=rng.choice(SITES), **options)
    else:
        made = source.save(rng, **options)
    if made["rc"] == 0 and last and rng.random() < 0.5:
        run.erase(last)
    return 1 + rng.random() * 2


def thinned(run: Run, rng: random.Random, source: Source) -> float:
    """Adds a few small files, drops some and brings old ones back, so that small packs are thinned and merged."""
    plan, newest = source.plan, source.serial * 3
    for n in (newest, newest + 1, newest + 2, rng.randint(0, newest), rng.randint(0, newest)):
        plan[f"f/{n}"] = (f"thin{n}", UNIT * (1 + n % 5))
    for path in rng.sample(list(plan), max(0, len(plan) - 60)):
        del plan[path]
    source.fill(plan)
    source.save(rng, keep=rng.choice((2, 2, 6, 45)))
    return rng.random()


def held(run: Run, rng: random.Random, source: Source) -> float:
    """Makes backups that only a hold on their source keeps."""
    source.fill_afresh(UNIT * 2)
    source.save(rng, keep=rng.choice((1, 3)))
    return 1 + rng.random()
