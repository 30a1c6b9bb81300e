"""A solo client that follows one erasure case through its whole life: M51, M53, M54, M55."""
import random
import shutil
from collections.abc import Callable
from typing import Any

from checker.clients.settings import Register
from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.record import Event
from checker.rig.run import ANY, Run


class Case(Solo):
    """It is named after its source. Each step returns whether the next can follow."""

    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "case")
        self.folder = "p"
        self.path = "p/secret"
        self.ids: list[str] = []
        self.state = Register(run, "M1-case")

    def command(self, verb: str, *flags: str, **more: Any) -> Event:
        return self.run.read("change", "case", verb, self.source, *flags, site=self.rng.choice(ANY), **more)

    def follow(self, change: Event, state: str) -> bool:
        def extract(out: Any) -> Any:
            return next((c["state"].replace("overdue", "open") for c in out if c["reference"] == self.source), None)

        self.state.changed(change, state)
        for site in ANY:
            self.state.check(self.change("case", "list", site=site, extract=extract))
        return bool(change["rc"] == 0)

    def back_up(self) -> bool:
        files.write(f"{self.top}/{self.folder}/secret", self.source)
        files.write(f"{self.top}/rest", "rest")
        for _ in range(2):
            event = self.save(self.top)
            if event["rc"] != 0:
                return False
            self.ids.append(event["out"]["id"])
        return True

    def open(self) -> bool:
        return self.follow(self.command("open", "--path", self.path, "--sources", self.source), "open")

    def look(self) -> bool:
        for _ in range(3):
            shown = self.change(
                "case", "show", self.source, extract=lambda out: sorted(b["id"] for b in out["backups"])
            )
            self.expect(shown, "M54-show", sorted(self.ids))
            dest = f"{self.run.work}/{self.source}"
            restored = self.ask("restore", self.rng.choice(self.ids), dest)
            shutil.rmtree(dest, ignore_errors=True)
            if restored["rc"] == 0:
                named = restored["out"]["open_cases"]  # null if the cases could not be asked for
                self.run.demand(named is None or self.source in named, "M55-named", restored, named)
        return True

    def close_too_soon(self) -> bool:
        event = self.command("close", doomed=True)
        self.run.demand(event["rc"] not in (0, 4), "M53-closed-over-files", event)
        return event["rc"] not in (0, 4, 6)

    def redact(self) -> bool:
        event = self.run.persist(lambda: self.command("redact", "--yes"))
        if event["rc"] != 0:
            return False
        found = self.ask("find", "secret", "--source", self.source)
        if found["rc"] == 0:
            self.run.demand(not found["out"], "M51-case-redact", found, found["out"])
        return True

    def close(self) -> bool:
        return self.follow(self.command("close"), "closed")

    def export(self) -> bool:
        event, path = self.command("export"), f"{self.run.work}/{self.source}.export"
        if event["rc"] == 0:
            self.run.demand(all(id in event["out"] for id in self.ids), "M49-export-has-receipts", event, self.ids)
            files.write(path, event["out"])
            self.run.call("must", "verify-receipt", path)
        return True


def go_through(*steps: Callable[[], bool]) -> float:
    for step in steps:
        goes_on = step()
        if not goes_on:
            return 1
    return 2


def own_case(run: Run, rng: random.Random) -> float:
    case = Case(run, rng)
    return go_through(case.back_up, case.open, case.look, case.close_too_soon, case.redact, case.close, case.export)
