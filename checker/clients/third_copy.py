"""A solo client that races an archive with erasures, a case, expiry and a policy: see docs/archives.md."""
import random
import shutil
from functools import partial
from typing import Any

from checker.clients import policies
from checker.clients.own_case import go_through
from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.record import SITES, Event
from checker.rig.run import Run
from checker.rig.threads import together


class Archive(Solo):
    """It is named after its source, as its case and its policy are. Each step returns whether the next can follow."""

    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "archived")
        self.folder, self.key = f"{self.top}.archive", f"{self.top}.key"
        self.saved: dict[str, dict[str, str]] = {}  # each backup's files
        self.copied: list[str] = []
        self.removals: dict[str, Event] = {}
        self.has_policy = rng.random() < 0.3

    def back_up(self) -> bool:
        if self.has_policy:
            policies.set_policy(self.run, self.rng, self.source, "--keep-all", "2s")
        for turn in range(4):
            files.write(f"{self.top}/secret", self.source)
            files.write(f"{self.top}/data", self.rng.randbytes(20_000))
            event = self.save(self.top, *(("--keep", "3s") if turn == 0 else ()))
            if event["rc"] != 0:
                return False
            self.saved[event["out"]["id"]] = files.contents(self.top)
        return bool(self.run.call("must", "archive", "keygen", "--out", self.key)["rc"] == 0)

    def write(self) -> bool:
        argv = ["archive", "write", self.source, "--sources", self.source, "--to", self.folder, "--all"]
        argv += ["--recipient", f"{self.key}.pub"]
        written: list[Event] = []
        erased, redacted = list(self.saved)[1:3]
        delays = [self.rng.random() * 0.4 for _ in range(3)]

        def write() -> None:
            self.run.stop.wait(delays[0])
            written.append(self.run.persist(lambda: self.change(*argv)))

        def remove(id: str, delay: float, verb: str, *flags: str) -> None:
            self.run.stop.wait(delay)
            self.removals[id] = self.change(verb, id, "--yes", *flags)

        erase = partial(remove, erased, delays[1], "erase")
        together([write, erase, partial(remove, redacted, delays[2], "redact", "--path", "secret")])
        if written[0]["rc"] != 0:
            return False
        self.copied = written[0]["out"]["backups"]
        self.run.demand(list(self.saved)[-1] in self.copied, "archive-lacks-backup", written[0], self.copied)
        for id, removal in self.removals.items():
            self.run.demand(removal["rc"] != 0 or id not in self.copied, "erased-data-archived", removal, id)
        return True

    def stays(self) -> bool:
        """Neither a person, a case, a retention nor a policy removes what the archive has."""
        newest = list(self.saved)[-1]
        erasure = self.change("erase", newest, "--yes")
        named = erasure["rc"] != 3 or self.source in erasure["err"]
        self.run.demand(erasure["rc"] not in (0, 4) and named, "archive-hold-broken", erasure)
        release = self.change("release", newest, "--name", f"archive:{self.source}", "--reason", "test")
        self.run.demand(release["rc"] not in (0, 4), "archive-hold-broken", release)
        if self.change("case", "open", self.source, "--path", "secret", "--sources", self.source)["rc"] == 0:
            closing = self.change("case", "close", self.source, doomed=True)
            self.run.demand(closing["rc"] != 0, "case-closed-over-archive", closing)
        self.run.stop.wait(6)
        for site in SITES:
            listed = self.ask("list", "--source", self.source, site=site, extract=self.held)
            if listed["rc"] == 0:
                self.run.demand(sorted(self.copied) == listed["out"], "archive-hold-broken", listed, listed["out"])
        return True

    def held(self, out: Any) -> list[str]:
        return sorted(b["id"] for b in out if any(hold["name"] == f"archive:{self.source}" for hold in b["holds"]))

    def restores(self) -> bool:
        self.run.call("must", "archive", "verify", self.folder, "--key", self.key)
        for id in set(self.copied) & set(self.saved):
            dest = f"{self.top}.restored"
            event = self.run.call("must", "archive", "restore", self.folder, id, dest, "--key", self.key)
            self.run.demand(files.contents(dest) == self.saved[id], "wrong-bytes", event)
            shutil.rmtree(dest, ignore_errors=True)
        return True

    def import_again(self) -> Event:
        return self.run.persist(lambda: self.change("archive", "import", self.folder, "--key", self.key))

    def retire(self) -> bool:
        event = self.run.persist(lambda: self.change("archive", "retire", self.source, "--yes"))
        for site in SITES if event["rc"] == 0 else ():
            listed = self.ask("list", "--source", self.source, site=site, extract=self.held)
            self.expect(listed, "retired-archive-holds", [])
        return bool(event["rc"] == 0)

    def adds_nothing(self) -> bool:
        event = self.import_again()
        if event["rc"] in (0, 3):
            self.run.demand(event["rc"] == 0 and not event["out"]["added"], "imported-twice", event, event["out"])
        return True

    def stays_erased(self) -> bool:
        newest = list(self.saved)[-1]
        if self.change("erase", newest, "--yes")["rc"] != 0:
            return False
        event = self.import_again()
        if event["rc"] in (0, 3):
            refused = [backup["id"] for backup in event["out"]["refused"]]
            self.run.demand(newest in refused, "erased-data-imported", event, event["out"])
        return True

    def tidy_up(self) -> None:
        if self.has_policy:
            policies.change_policy(self.run, self.rng, "remove", self.source)
        for folder in (self.top, self.folder):
            shutil.rmtree(folder, ignore_errors=True)


def third_copy(run: Run, rng: random.Random) -> float:
    a = Archive(run, rng)
    pause = go_through(a.back_up, a.write, a.stays, a.restores, a.adds_nothing, a.retire, a.stays_erased)
    a.tidy_up()
    return pause
