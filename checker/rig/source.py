"""A machine that is backed up."""
import os
import random
from collections.abc import Sequence
from typing import Any, NamedTuple

from checker.rig import files
from checker.rig.record import SITES, Event
from checker.rig.run import Ack, Backup, Run

Plan = dict[str, tuple[str, int]]  # for each path, the seed and the size of its random content


class File(NamedTuple):
    seed: str
    digest: str
    size: int


class Source:
    """A folder of files that are made from seeds.

    Sizes are multiples of UNIT, but for the file "serial", which is as long as the backup's serial number.
    So a listed size says which request made the backup, even after a redaction.
    """

    def __init__(self, run: Run, name: str, folder: str | None = None, serial: int = 0, step: int = 1) -> None:
        self.run, self.name = run, name
        self.top = f"{run.work}/src/{folder or name}"
        self.serial, self.step = serial, step
        self.files: dict[str, File] = {}  # what the folder holds now
        self.sent: dict[str, tuple[str, int]] = {}  # digest and size of what it held when it was last filled
        self.removed: list[str] = []  # since then
        self.plan: Plan = {}  # for clients that change a folder bit by bit
        self.last = ""  # the ID of its last acknowledged backup

    def fill(self, plan: Plan) -> None:
        """Makes the folder hold these files, and the next serial number."""
        self.serial += self.step
        plan = {**plan, "serial": (f"{self.name}/{self.serial}", self.serial)}
        for path in set(self.files) - set(plan):
            self.remove(path)
        for path, (seed, size) in plan.items():
            if path not in self.files or self.files[path].seed != seed:
                data = random.Random(seed).randbytes(size)
                files.write(f"{self.top}/{path}", data)
                self.files[path] = File(seed, files.digest(data), size)
        self.sent = {path: (file.digest, file.size) for path, file in self.files.items()}
        self.removed = []

    def fill_afresh(self, size: int) -> None:
        """Makes it hold one new file, which redactions remove."""
        self.fill({"own/secret": (f"{self.name}/{self.serial}", size)})

    def overwrite(self, path: str, offset: int, data: bytes) -> None:
        """Changes a file in place. It stays so for as long as plans give it the same seed."""
        with open(f"{self.top}/{path}", "r+b") as file:
            file.seek(offset)
            file.write(data)
        self.files[path] = self.files[path]._replace(digest=files.digest(files.read(f"{self.top}/{path}")))

    def remove(self, path: str) -> None:
        """A backup that is running may hold the file or not."""
        if path in self.files:
            self.removed.append(path)
            os.remove(f"{self.top}/{path}")
            del self.files[path]

    def save(
        self,
        rng: random.Random,
        *flags: str,
        keep: int | None = None,
        lock: int | None = None,
        stream: Sequence[str] = (),
        **more: Any,
    ) -> Event:
        """Backs up the folder, or the stream that these arguments name. keep and lock are seconds."""
        if self.run.args.no_removals:
            keep = None
        if keep:
            flags += ("--keep", f"{keep}s")
        if lock:
            flags += ("--lock", f"{lock}s")
        more = {"site": rng.choice((None, None, *SITES)), "who": self.name, "files": self.sent, **more}
        more.update(source=self.name, serial=self.serial, keep=keep, lock=lock, optional=self.removed)
        event = self.run.ask("backup", "backup", *flags, *(stream or [self.top]), **more)
        self.run.kept_until = max(self.run.kept_until, event["t1"] + (keep or 0))
        if event["rc"] in (0, 7):
            self.last = event["out"]["id"]
            self.run.known.append(Backup(self.last, self.name))
            self.run.acked.append(Ack(self.last, event["t0"], event["t1"]))
        return event
