"""A solo client that follows one source through its whole life, and looks at it in every way that there is."""
import os
import random
import shutil
import stat
from typing import Any, NamedTuple

from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.record import Event
from checker.rig.run import Run


class Entry(NamedTuple):
    mode: int
    owner: tuple[int, int]
    modified: int
    content: object


class Link(NamedTuple):
    """One backup of the chain."""

    id: str
    number: int  # the content of its file "n"
    entries: dict[str, Entry]
    small: bool
    marked_shrunk: bool


def picture(top: str) -> dict[str, Entry]:
    found = {}
    for folder, folders, names in os.walk(top):
        for path in (f"{folder}/{name}" for name in folders + names):
            info = os.lstat(path)
            content: object = None
            if stat.S_ISLNK(info.st_mode):
                content = os.readlink(path)
            elif stat.S_ISREG(info.st_mode):
                content = files.read(path), info.st_nlink
            found[path[len(top) + 1 :]] = Entry(info.st_mode, (info.st_uid, info.st_gid), info.st_mtime_ns, content)
    return found


class Chain(Solo):
    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "chain")
        self.live: list[Link] = []
        self.erased: list[str] = []
        files.write(f"{self.top}/d/one", "one")
        os.link(f"{self.top}/d/one", f"{self.top}/two")
        os.symlink("d/one", f"{self.top}/link")

    def step(self, number: int) -> bool:
        """Makes one change. Returns whether the state of the source is still known."""
        way = self.rng.choice(("save", "save", "save", "erase", "empty", "shrunk")) if self.live else "save"
        if way == "empty":
            event = self.save("--stdin-name", "x", "--", "true", doomed=True, empty=True)
            self.run.demand(event["rc"] not in (0, 7), "M21-empty", event)
            return event["rc"] in (1, 5, 6)  # the refusal may have been lost, but no later listing may have it
        if way == "erase":
            return self.erase_latest()
        return self.add(number, small=way == "shrunk")["rc"] in (0, 1, 5)

    def add(self, number: int, small: bool) -> Event:
        files.write(f"{self.top}/n", str(number))
        files.write(f"{self.top}/d/f{number}", "x" * number)
        files.write(f"{self.top}/body", "b" * (10 if small else 9000))
        os.chmod(f"{self.top}/d/f{number}", self.rng.choice((0o600, 0o755, 0o4711)))
        if os.geteuid() == 0:
            os.chown(f"{self.top}/n", number + 5000, number + 6000)
        event = self.save(self.top, "--label", f"n={number}")
        if event["rc"] == 0:
            shrunk = event["out"]["shrunk"]
            if self.live and not self.live[-1].marked_shrunk:
                self.run.demand(shrunk == (small and not self.live[-1].small), "M33-shrunk", event, event["out"])
            self.live.append(Link(event["out"]["id"], number, picture(self.top), small, shrunk))
        return event

    def erase_latest(self) -> bool:
        event = self.change("erase", "latest", "--source", self.source, "--yes", extract=lambda out: out["backup"])
        self.expect(event, "M65-erase-latest", self.live[-1].id)
        if event["rc"] == 0:
            self.erased.append(self.live.pop().id)
            return bool(event["out"] == self.erased[-1])
        return event["rc"] in (1, 5)

    def look(self) -> None:
        looks = [self.look_at_list]
        if self.erased:
            looks += [self.look_at_receipt, self.look_for_erased, self.look_at_trail]
        if self.live:
            looks += [self.look_by_label, self.look_at_paths, self.look_at_diff, self.look_by_prefix]
            looks += [self.look_at_metadata, self.look_by_date, self.look_at_report]
        self.rng.choice(looks)()

    def look_at_list(self) -> None:
        def extract(out: Any) -> Any:
            return [(row["id"], row["state"] != "unconfirmed", row["shrunk"]) for row in out]

        event = self.ask("list", "--source", self.source, extract=extract)
        event["out"] = event["out"] or []
        self.expect(event, "M18-list", [(link.id, True, link.marked_shrunk) for link in self.live])

    def look_at_receipt(self) -> None:
        id = self.rng.choice(self.erased)
        event = self.change("receipt", id, extract=lambda out: (out["backup"], len(out["signatures"])))
        self.expect(event, "M49-receipt", (id, 2))

    def look_for_erased(self) -> None:
        id = self.rng.choice(self.erased)
        event = self.read(*self.rng.choice((f"ls {id}", f"cat {id} n", f"cat {id[:10]} n", f"diff {id} {id}")).split())
        self.run.demand(event["rc"] != 0 and not event["out"], "B6-ls-cat-diff", event, event["out"])

    def look_at_trail(self) -> None:
        def erasures(out: Any) -> Any:
            return sorted(entry["backup"] for entry in out if entry["action"] == "erase" and not entry["refused"])

        event = self.change("audit", "list", "--source", self.source, extract=erasures)
        self.expect(event, "M101-erasures", sorted(self.erased))

    def look_by_label(self) -> None:
        link = self.rng.choice(self.live)
        argv = ("list", "--source", self.source, "--label", f"n={link.number}")
        self.expect(self.ask(*argv, extract=lambda out: [row["id"] for row in out]), "M18-label", [link.id])

    def look_at_paths(self) -> None:
        link = self.rng.choice(self.live)
        event = self.ask("ls", link.id, extract=lambda out: sorted(entry["path"] for entry in out))
        self.expect(event, "M66-ls", sorted(link.entries))

    def look_at_diff(self) -> None:
        def extract(out: Any) -> Any:
            return {entry["path"]: entry["change"] for entry in out if entry["change"] != "metadata"}

        first, second = self.rng.choice(self.live), self.rng.choice(self.live)
        old, new = first.entries, second.entries
        wanted = {path: "modified" for path in old.keys() & new.keys() if old[path].content != new[path].content}
        wanted |= dict.fromkeys(new.keys() - old.keys(), "added") | dict.fromkeys(old.keys() - new.keys(), "removed")
        self.expect(self.ask("diff", first.id, second.id, extract=extract), "M66-diff", wanted)

    def look_by_prefix(self) -> None:
        link = self.rng.choice(self.live)
        self.expect(self.read("cat", link.id[:10], "n"), "M65-prefix", str(link.number))

    def look_by_date(self) -> None:
        link = self.rng.choice(self.live)
        for row in self.ask("list", "--source", self.source, "--brief")["out"] or []:
            if row["id"] == link.id:
                event = self.read("cat", "latest", "n", "--source", self.source, "--at", row["created"])
                if not self.run.skews_since(self.began):  # or its dates may be out of order
                    self.expect(event, "M65-at", str(link.number))

    def look_at_metadata(self) -> None:
        link, dest = self.rng.choice(self.live), f"{self.run.work}/{self.source}"
        event = self.ask("restore", link.id, dest)
        if event["rc"] in (0, 4):
            found = picture(dest)
            wrong = [path for path in {*found, *link.entries} if found.get(path) != link.entries.get(path)]
            self.run.demand(not wrong, "M57-metadata", event, wrong)
        shutil.rmtree(dest, ignore_errors=True)

    def look_at_report(self) -> None:
        def complaints(out: Any) -> Any:
            return out["damaged"] + [entry for entry in out["missed"] if entry.get("source") == self.source]

        event = self.change("report", extract=complaints)
        if not self.run.skews_since(self.began):
            self.expect(event, "M104-report", [])


def chain(run: Run, rng: random.Random) -> float:
    """The source is given up at the first unknown outcome."""
    own = Chain(run, rng)
    for number in range(25):
        if run.stop.wait(rng.random() * 0.5):
            break
        known = own.step(number)
        if not known:
            break
        own.look()
        own.look()
    shutil.rmtree(own.top)
    for link in own.live:
        own.change("erase", link.id, "--yes")
    return 1
