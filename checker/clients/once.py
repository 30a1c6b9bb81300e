"""Machines that race to save one name with --once, at both sites. judge/once.py weighs their answers."""
import random
from functools import partial
from typing import Any

from checker.clients.solo import Solo
from checker.rig.mishaps import mishap
from checker.rig.record import SITES, Event
from checker.rig.run import ANY, Run
from checker.rig.threads import together


class Archive(Solo):
    """Each backup has the labels "name", and "request", which is unique."""

    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "once")
        self.answers: list[Event] = []

    def save_once(self, name: str, content: str, keep: int, lock: int, request: str, **more: Any) -> None:
        flags = ["--once", "--stdin-name", name, "--keep", f"{keep}s", *(["--lock", f"{lock}s"] if lock else [])]
        flags += ["--source", self.source, "--label", f"name={name}", "--label", f"request={request}"]
        more.update(source=self.source, name=name, content=content, keep=keep, lock=lock, request=request)
        self.answers.append(self.run.ask("once", "backup", *flags, "--", "printf", content, **more))

    def race(self, name: str) -> None:
        """Short keeps let a repeat meet the expiry of the first backup."""
        rng, jobs = self.rng, []
        contents = rng.choice(("A", "A", "AB", "AB", "B"))
        lineups: list[tuple[str | None, ...]] = [SITES, SITES, ANY, (rng.choice(ANY),)]
        for n, site in enumerate(rng.choice(lineups)):
            content, request = f"{name}-{rng.choice(contents)}", f"{rng.getrandbits(48):x}"
            keep, lock = rng.choice((2, 4, 10, 25)), rng.choice((0, 0, 0, 5))
            more = dict(site=site, cache=f"once-{n}", **mishap(rng, 0.06))
            jobs.append(partial(self.save_once, name, content, keep, lock, request, **more))
        together(jobs)

    def look(self, name: str) -> None:
        def rows(out: Any) -> Any:
            labels = {row["id"]: row["labels"] or {} for row in out}  # null while a site cannot open the manifest
            return [[r["id"], r["state"], labels[r["id"]].get("name"), labels[r["id"]].get("request")] for r in out]

        self.ask("list", "--source", self.source, extract=rows, once="list", source=self.source)
        argv = ("cat", "latest", name, "--once", "--source", self.source)
        self.read(*argv, once="cat", source=self.source, name=name)

    def erase_last(self) -> None:
        last = self.answers[-1]
        if last["rc"] == 0:
            self.change("erase", last["out"]["id"], "--yes", once="erase", id=last["out"]["id"])


def archivers(run: Run, rng: random.Random) -> float:
    archive = Archive(run, rng)
    for turn in range(30):
        if run.stop.wait(rng.random() * 1.5 * run.args.pace):
            break
        name = f"w{turn // 3 + rng.randrange(2)}"
        archive.race(name)
        if rng.random() < 0.2:
            archive.erase_last()
        archive.look(name)
    return 1
