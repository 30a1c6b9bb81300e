"""A client whose network holds one call up, and delivers it long after the command has had its answer."""
import os
import random
import subprocess
import sys
import threading
import time
from typing import Any

from checker.rig import delay_line, files
from checker.rig.mishaps import Process
from checker.rig.record import REUSED_HOLD, SITES, SOLO, UNIT
from checker.rig.run import Run
from checker.rig.source import Source
from checker.rig.threads import for_each

WAYS = ("save", "erase", "lock", "release")
Changes = dict[str, tuple[int, int]]  # for each way, which of its command's calls is the change, and that call's size


def slow_path(run: Run, rng: random.Random, way: str, nth: int, orphan: bool = False) -> dict[str, Any]:
    """Options for Run.call that hold up a command's nth call.

    The client asks another node, and the first copy arrives up to 25 s after the command's end.
    An orphan's client is killed instead, and its call arrives at once after that.
    """
    name = f"slow-{rng.getrandbits(40):x}"
    config = f"{run.work}/{name}.json"
    held: dict[str, Any] = {"way": way, "nth": nth}
    line = subprocess.Popen([sys.executable, delay_line.__file__, f"{run.cluster.dir}/client.json", config, str(nth)])
    while not os.path.exists(config) and line.poll() is None:
        time.sleep(0.05)

    def deliver(after: float) -> None:
        run.stop.wait(after)
        files.write(config + ".go", "")
        time.sleep(4)
        line.terminate()
        line.wait()

    def then() -> None:
        if os.path.exists(config + ".held"):
            held["bytes"] = int(files.read(config + ".held"))
        if orphan:
            deliver(0)
        else:
            threading.Thread(target=deliver, args=(4 + rng.random() * 21,)).start()

    def kill_when_held(process: Process) -> None:
        while process.poll() is None and not os.path.exists(config + ".held"):
            time.sleep(0.002)
        process.kill()

    return dict(who=name, by="dev", struck="held up", held=held, then=then, during=kill_when_held if orphan else None)


def find_the_changes(run: Run) -> Changes:
    """Finds which call of each command is the change: the first that acts when it arrives after its client's death."""
    changes: Changes = {}
    hold = ("--name", REUSED_HOLD, "--reason", "test")

    def search(way: str) -> None:
        rng, source = random.Random(way), SOLO + way
        save = ("backup", "--stdin-name", "x", "--source", source, "--", "echo", "x")

        def rows() -> list[Any]:
            listed = run.ask("setup", "list", "--source", source)["out"] or []
            return [(row["id"], row["locked_until"], row["holds"]) for row in listed]

        for nth in range(1, 7):
            id = run.ask("setup", *save)["out"]["id"]
            if way == "release":
                run.call("setup", "hold", id, *hold)
            flags = {"erase": ("--yes",), "lock": ("--for", "3s"), "release": hold}
            before, path = rows(), slow_path(run, rng, way, nth, orphan=True)
            run.call("setup", *(save if way == "save" else (way, id, *flags[way])), site="east", **path)
            if rows() != before:
                changes[way] = nth, path["held"].get("bytes", 0)
                break
        if way == "lock":
            time.sleep(5)
        for id, _, holds in rows():
            if holds:
                run.call("setup", "release", id, *hold)
            run.call("setup", "erase", id, "--yes")

    for_each(WAYS, search)
    run.record.note("changes", calls=changes)
    return changes


def late(run: Run, rng: random.Random, changes: Changes, source: Source) -> float:
    """Has a copy of a save, a refused erasure, a release or a lock arrive long after its answer."""
    source.fill_afresh(UNIT)
    way, site = rng.choice(("save", "erase", *WAYS)), rng.choice(SITES)

    def held_up() -> dict[str, Any]:
        change = changes[way][0]
        return slow_path(run, rng, way, nth=rng.choice((*range(1, change + 2), change)))

    if way == "save":
        made = source.save(rng, "--source", source.name, keep=rng.choice((2, 60)), **held_up())
        if made["rc"] == 0 and rng.random() < 0.6:
            run.erase(source.last)
        return 1
    made = source.save(rng, keep=70, lock=5 if way == "erase" else None)
    if made["rc"] != 0:
        return 1
    id = source.last
    if way == "erase":
        run.call("erase", "erase", id, "--yes", site=site, id=id, **held_up())
    elif way == "lock":
        run.lock(id, 3, site=site, **held_up())
    elif run.hold(id, REUSED_HOLD)["rc"] == 0:
        released = run.release(id, REUSED_HOLD, site=site, **held_up())
        if released["rc"] == 0:
            run.hold(id, REUSED_HOLD)
    return 1
