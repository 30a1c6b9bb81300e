"""What solo clients share."""
import random
from typing import Any

from checker.rig.record import SOLO, Event, now
from checker.rig.run import ANY, Run

MACHINES = ("solo-a", "solo-b")  # two caches, so that no answer can come from one machine's memory alone


class Solo:
    """A new source, and commands for it at any site."""

    def __init__(self, run: Run, rng: random.Random, kind: str) -> None:
        self.began = now()
        self.run, self.rng = run, rng
        self.source = f"{SOLO}{kind}-{rng.getrandbits(32):x}"
        self.top = f"{run.work}/src/{self.source}"

    def anywhere(self, more: dict[str, Any]) -> dict[str, Any]:
        return {"site": self.rng.choice(ANY), "cache": self.rng.choice(MACHINES), **more}

    def save(self, *argv: str, **more: Any) -> Event:
        return self.run.ask("save", "backup", "--source", self.source, *argv, **self.anywhere(more))

    def change(self, *argv: str, **more: Any) -> Event:
        """A command that may need both sites."""
        return self.run.ask("change", *argv, **self.anywhere(more))

    def ask(self, *argv: str, **more: Any) -> Event:
        """A read, which one whole site must answer."""
        return self.run.ask("use", *argv, **self.anywhere(more))

    def read(self, *argv: str, **more: Any) -> Event:
        return self.run.read("use", *argv, **self.anywhere(more))

    def expect(self, event: Event, kind: str, wanted: object) -> None:
        """If the command answered, even with "no such backup", its output must be this."""
        if event["rc"] in (0, 4):
            self.run.demand(event["out"] == wanted, kind, event, f"{event['out']!r}, not {wanted!r}")
