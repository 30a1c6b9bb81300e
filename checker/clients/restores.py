"""Clients that restore."""
import dataclasses
import fcntl
import json
import random
import shutil
import signal
import struct
import termios
import time
from typing import Any

from checker.rig import files
from checker.rig.mishaps import Process, mishap, strike
from checker.rig.record import UNIT, Event, now
from checker.rig.run import ANY, Run
from checker.rig.source import Source


def restorer(run: Run, rng: random.Random, name: str, prefixes: tuple[str, ...], rest: float) -> float:
    """Restores as an archive or into a folder. Some are slow, and some are killed and run again."""
    backup = run.pick(rng, *prefixes)
    site, dest, way = rng.choice(ANY), f"{run.work}/{name}", rng.random()
    if backup and way < 0.4:
        run.tar(backup.id, site)
    elif backup:
        large = backup.source.startswith(("big", "res", "tree", "bulk"))
        slow = ["--limit-rate", "8MiB" if large else "512KiB"] if way > 0.7 else []
        blow = strike(rng.random(), signal.SIGKILL) if way > 0.9 else {}
        first = run.restore(backup.id, site, dest, *slow, **blow)
        if blow and not first["files"]:
            run.restore(backup.id, site, dest)
        shutil.rmtree(dest, ignore_errors=True)
    return rng.random() * rest


def roller(run: Run, rng: random.Random, prefixes: tuple[str, ...]) -> float:
    """Rolls one folder to and fro between backups."""
    backup = run.pick(rng, *prefixes)
    if backup:
        dest = f"{run.work}/rolled-{prefixes[0]}"
        files.write(f"{dest}/stray/{rng.randrange(3)}", rng.randbytes(9))
        flags = rng.choice((["--overwrite"], ["--delete", "--yes"], ["--delete", "--yes"]))
        run.restore(backup.id, rng.choice(ANY), dest, *flags, **mishap(rng, 0.2, 0.4))
    return 1 + rng.random() * 2


def bytes_in_pipe(process: Process) -> int:
    assert process.stdout
    return int(struct.unpack("i", fcntl.ioctl(process.stdout, termios.FIONREAD, bytes(4)))[0])


def frozen(run: Run, rng: random.Random, source: Source) -> float:
    """Erases a backup while its restore is frozen, or blocked on a full pipe, and notes what had come until then."""
    source.fill({f"part{n}": (f"frozen{source.serial}/{n}", UNIT * 64) for n in range(8)})
    made = source.save(rng, keep=60)
    if made["rc"] != 0:
        return 1
    id, way, dest = source.last, rng.choice(("folder", "overwrite", "tar", "cat")), f"{run.work}/frozen"
    freeze = way in ("folder", "overwrite") or rng.random() < 0.5

    def erase(process: Process) -> Event:
        time.sleep(rng.random() * 0.5)
        if freeze:
            process.send_signal(signal.SIGSTOP)
        erasure = run.erase(id, site=rng.choice(ANY))
        so_far = dict(piped=bytes_in_pipe(process), there=sorted(files.contents(dest)))
        process.send_signal(signal.SIGCONT)
        return so_far if erasure["rc"] == 0 else {}

    more: dict[str, Any] = dict(during=erase, struck="SIGSTOP")
    if way == "tar":
        run.tar(id, rng.choice(ANY), **more)
    elif way == "cat":
        more["parse"] = lambda event, out: event.update(bytes=len(out))
        run.call("cat", "cat", id, "part0", who="restore", site=rng.choice(ANY), id=id, **more)
    else:
        flags = ["--overwrite"] if way == "overwrite" else []
        flags += rng.choice(("", "--limit-rate 8MiB")).split()
        run.restore(id, rng.choice(ANY), dest, *flags, **more)
        shutil.rmtree(dest, ignore_errors=True)
    return 2


def ghosts(run: Run, rng: random.Random) -> float:
    """Asks again for what was erased a while ago, since an old disk may have it."""
    if run.erased:
        run.tar(rng.choice(run.erased[-40:]), rng.choice(ANY))
    return 0.5


def newest(run: Run, rng: random.Random) -> float:
    """Asks for a source's latest backup, or searches all of its backups."""
    backup = run.pick(rng, "rec", "crowd", "thin", "pol", "tree", "held", "refused")
    if backup and rng.random() < 0.6:
        argv = ("cat", "latest", "serial", "--source", backup.source)
        more: dict[str, Any] = dict(source=backup.source, parse=lambda event, out: event.update(serial=len(out)))
        run.call("latest", *argv, who="restore", site=rng.choice(ANY), **more)
    elif backup:
        run.find("serial", rng.choice(ANY), backup.source)
    return 0.7


@dataclasses.dataclass
class Recovery:
    unfinished_since: float = 0  # when the last recovery chose its backups, if it did not end well


def recoverer(run: Run, rng: random.Random, last: Recovery) -> float:
    """Runs `recover`, and resumes it if it fails. Each source that comes back is recorded as a restore."""
    top, plan = f"{run.work}/recovered", f"{run.work}/plan.yaml"
    picks = [run.pick(rng, "rec", "crowd", "thin", "pol", "vault", "refused") for _ in range(5)]
    names = sorted({backup.source for backup in picks if backup})
    if not names:
        return 1
    groups = [{"sources": name, "to": top + "/{source}", "critical": name == names[0]} for name in names]
    files.write(plan, json.dumps({"restore": groups}))
    site, began = rng.choice(ANY), now()
    event = run.ask(
        "recover", "recover", plan, "--restart", who="restore", site=site, sources=names, **mishap(rng, 0.3)
    )
    if event["rc"] != 0:
        if event.get("struck") in ("SIGKILL", "SIGINT"):  # perhaps before it forgot what the last one had chosen
            began = last.unfinished_since or began
        event = run.ask("recover", "recover", plan, who="restore", site=site, sources=names, again=True)
    last.unfinished_since = began if event["rc"] != 0 else 0
    request = dict(who="restore", site=site, argv=["recover"], t0=began, t1=event["t1"], rc=0, err="")
    for part in (event["out"] or {}).get("sources") or []:
        if part["state"] == "done":
            found = dict(id=part["backup"]["id"], files=files.contents(part["to"]), recovered=part["source"])
            run.record.note("restore", **request, **found)
    shutil.rmtree(top, ignore_errors=True)
    return 3
