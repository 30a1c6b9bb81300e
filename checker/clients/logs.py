"""A server that archives its logs with --once and --park, under a policy. judge/logs.py weighs its answers."""
import random
from typing import Any

from checker.clients.policies import change_policy, set_policy
from checker.clients.solo import Solo
from checker.rig.record import ONE_SITE, SITES, Event
from checker.rig.run import Run

LOCK = 25  # seconds


class Logs(Solo):
    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "logs")
        self.site = rng.choice(SITES)
        self.names: list[str] = []
        self.locked: list[Event] = []

    def about(self, name: str) -> dict[str, Any]:
        return dict(source=self.source, name=name)

    def archive(self, name: str, content: str, lock: int = 0) -> Event:
        flags = ["--once", "--park", "--stdin-name", name, *(["--lock", f"{lock}s"] if lock else [])]
        more = dict(self.about(name), site=self.site, cache="logs", content=content, lock=lock)
        return self.run.ask("log", "backup", "--source", self.source, *flags, "--", "printf", content, **more)

    def add(self) -> None:
        """A name that was first saved without --once is the policy's to expire, until it is repeated."""
        name = f"log{len(self.names)}"
        self.names.append(name)
        if self.rng.random() < 0.2:
            self.save("--stdin-name", name, "--", "printf", name, site=self.site)
        if self.archive(name, name, self.rng.choice((0, 0, 2)))["rc"] in (0, ONE_SITE) and self.rng.random() < 0.4:
            self.archive(name, "other bytes")

    def repeat_with_lock(self) -> None:
        name = self.rng.choice(self.names[-4:])
        repeat = self.archive(name, name, LOCK)
        if repeat["rc"] in (0, ONE_SITE):
            self.locked.append(repeat)

    def try_erasure(self) -> None:
        for repeat in self.locked[-2:-1]:
            id = repeat["out"]["id"]
            self.change("erase", id, "--yes", log="erase", id=id, **self.about(repeat["name"]))

    def fetch(self, name: str) -> None:
        self.read("cat", "latest", name, "--once", "--source", self.source, log="cat", **self.about(name))


def logs(run: Run, rng: random.Random) -> float:
    server = Logs(run, rng)
    set_policy(run, rng, server.source, "--keep-all", "2s")
    while len(server.names) < 30 and not run.stop.wait(rng.random() * run.args.pace):
        server.add()
        if rng.random() < 0.5:
            server.repeat_with_lock()
        if rng.random() < 0.2:
            server.try_erasure()
        server.fetch(rng.choice(server.names))
    for name in server.names:
        server.fetch(name)
    change_policy(run, rng, "remove", server.source)
    return 1
