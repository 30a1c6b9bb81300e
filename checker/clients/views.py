"""Clients that read a backup through `mount` or `nbd`, before and after its erasure. Each read is a "view" event."""
import contextlib
import errno
import os
import random
import signal
import subprocess
import sys
import tempfile
import time

from checker.rig import files, reader
from checker.rig.mishaps import Process
from checker.rig.record import UNIT, Event, now
from checker.rig.run import ANY, HUNG, Run
from checker.rig.source import Source

FILE, SIZE = "disk", UNIT * 200
EXITS = {0: 0, errno.ENOENT: 4, errno.ESTALE: 4, errno.EIO: 5, errno.EACCES: 8}  # what a command would have said


class Reader:
    """Has the file of a source's last backup open."""

    def __init__(self, source: Source, site: str | None, way: str, path: str) -> None:
        self.run, self.saved = source.run, files.read(f"{source.top}/{FILE}")
        self.request: Event = dict(who="restore", site=site, id=source.last, argv=[way, "read", source.last])
        command = ["timeout", "--signal=KILL", str(HUNG), sys.executable, reader.__file__, way, path]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def ask(self, offset: int, length: int) -> None:
        assert self.process.stdin
        self.request["t0"], self.wanted = now(), self.saved[offset : offset + length]
        self.process.stdin.write(f"{offset} {length}\n")

    def record_answer(self, doomed: bool = False) -> None:
        assert self.process.stdout
        number, *data = self.process.stdout.readline().split()
        error = int(number)
        answer = dict(rc=EXITS.get(error, 1), err=os.strerror(error), right="".join(data) == self.wanted.hex())
        self.run.record.note("view", doomed=doomed, **self.request, **answer)

    def close(self) -> None:
        self.process.communicate()


def read_around_erasure(run: Run, rng: random.Random, id: str, server: Process, early: Reader, late: Reader) -> None:
    """The server may be paused during the erasure. It has no read under way then, so no later one may succeed."""
    ranges = [(rng.randrange(SIZE), rng.choice((1, UNIT, 70_000))) for _ in range(4)]
    ranges = [(offset, min(length, SIZE - offset)) for offset, length in ranges]
    for part in ranges[:3]:
        run.stop.wait(rng.choice((0, 0, 3)))
        early.ask(*part)
        early.record_answer()
    if rng.random() < 0.5:
        server.send_signal(signal.SIGSTOP)
    run.erase(id, site=rng.choice(ANY))
    early.ask(*ranges[2])
    time.sleep(0.1)
    server.send_signal(signal.SIGCONT)
    early.record_answer(doomed=True)
    for who, part in (early, ranges[3]), (late, ranges[2]):
        who.ask(*part)
        who.record_answer(doomed=True)


def view(run: Run, rng: random.Random, source: Source, way: str) -> float:
    source.fill({FILE: (f"{source.name}/{source.serial}", SIZE)})
    made = source.save(rng, keep=60)
    if made["rc"] != 0:
        return 1
    id, site, folder = source.last, rng.choice(ANY), tempfile.mkdtemp(dir=run.work)
    if way == "mount":
        path, argv = f"{folder}/{source.name}/{id}/{FILE}", [folder, "--source", source.name]
    else:
        path, argv = f"{folder}/s", [id, FILE, "--socket", f"{folder}/s"]

    def use(server: Process) -> None:
        assert server.stdout
        ready = server.stdout.readline()
        with contextlib.ExitStack() as stack:
            stack.callback(server.send_signal, signal.SIGINT)
            if ready:
                readers = [stack.enter_context(contextlib.closing(Reader(source, site, way, path))) for _ in range(2)]
                read_around_erasure(run, rng, id, server, *readers)

    served = run.call("serve", "--json", way, *argv, who="restore", site=site, during=use)
    run.demand(folder not in files.read("/proc/mounts").decode(), "mount-left-behind", served)
    return 2


def mounted(run: Run, rng: random.Random, source: Source) -> float:
    return view(run, rng, source, "mount")


def exported(run: Run, rng: random.Random, source: Source) -> float:
    return view(run, rng, source, "nbd")
