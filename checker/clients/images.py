"""A solo client that saves a disk from QEMU's NBD server by its dirty bitmap, over many generations."""
import contextlib
import os
import random
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.mishaps import mishap
from checker.rig.record import UNIT
from checker.rig.run import Run
from checker.rig.threads import together

SIZE = 8 << 20
BITMAP = "changes"


def listens(path: str) -> bool:
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(path) == 0


class Disk(Solo):
    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "image")
        self.image, self.socket = f"{self.top}/disk", f"{run.work}/nbd"
        self.content = bytearray(SIZE)
        self.parent = ""  # the last acknowledged backup, since which the bitmap has every write
        self.saved: dict[str, str] = {}  # the digests of the backups that must still be there
        os.makedirs(self.top)
        self.qemu("qemu-img", "create", "-f", "qcow2", self.image, str(SIZE))
        self.qemu("qemu-img", "bitmap", "--add", self.image, BITMAP)

    def qemu(self, *argv: str) -> None:
        subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)

    def edit(self) -> None:
        """Writes new bytes or zeros."""
        length = self.rng.choice((512, UNIT, 65536, 100 * UNIT))
        offset = self.rng.choice((0, SIZE - length, *(self.rng.randrange(0, SIZE - length, 512) for _ in range(6))))
        data = self.rng.randbytes(length) if self.rng.random() < 0.7 else bytes(length)
        files.write(f"{self.top}/data", data)
        how = f"-s {self.top}/data" if any(data) else "-z -u"
        self.qemu("qemu-io", "-t", "unsafe", "-c", f"write {how} {offset} {length}", self.image)
        self.content[offset : offset + length] = data

    @contextlib.contextmanager
    def exported(self) -> Iterator[str]:
        command = ["qemu-nbd", "-r", "-t", "--shared", "0", "-B", BITMAP, "-k", self.socket, self.image]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
            try:
                while server.poll() is None and not listens(self.socket):
                    time.sleep(0.02)
                yield f"nbd+unix:///?socket={self.socket}"
            finally:
                server.kill()
        os.remove(self.socket)

    def back_up(self, address: str) -> None:
        """Some backups expire at once, so that the next may lose its parent while it runs."""
        brief = self.rng.random() < 0.25
        flags = ["--dirty-bitmap", BITMAP, "--trust-bitmap", "--since", self.parent] if self.parent else []
        flags += ["--keep", "2s"] if brief else []
        made = self.save("--image", address, "--name", "disk", *flags, **mishap(self.rng, 0.15))
        if made["rc"] == 0:
            self.parent = made["out"]["id"]
            if not brief:
                self.saved[self.parent] = files.digest(self.content)

    def erase(self, id: str) -> None:
        self.saved.pop(id, None)
        self.change("erase", id, "--yes")

    def next_generation(self) -> None:
        for _ in range(self.rng.choice((0, 1, 3)) if self.parent else 6):
            self.edit()
        parent = self.parent
        with self.exported() as address:
            jobs: list[Callable[[], object]] = [lambda: self.back_up(address)]
            if parent and self.rng.random() < 0.3:
                jobs.append(lambda: self.erase(parent))
            together(jobs)
        if self.parent != parent:
            self.qemu("qemu-img", "bitmap", "--clear", self.image, BITMAP)

    def compare(self, id: str) -> None:
        more: dict[str, Any] = dict(parse=lambda event, out: event.update(out=files.digest(out)))
        self.expect(self.run.call("use", "cat", id, "disk", **self.anywhere(more)), "image-differs", self.saved[id])


def images(run: Run, rng: random.Random) -> float:
    disk = Disk(run, rng)
    for _ in range(20):
        if run.stop.wait(rng.random() * run.args.pace):
            break
        disk.next_generation()
        for id in list(disk.saved)[-1:]:
            disk.compare(id)
        for id in list(disk.saved)[:-2]:
            disk.compare(id)
            disk.erase(id)
    for row in disk.ask("list", "--source", disk.source, "--brief")["out"] or []:
        disk.erase(row["id"])
    shutil.rmtree(disk.top)
    return 1
