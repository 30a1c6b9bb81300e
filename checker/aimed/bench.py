"""What the steps work with: a cluster, the shell, and expectations."""
import contextlib
import glob
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, TypeAlias

from checker.rig import files

Done: TypeAlias = "subprocess.CompletedProcess[str]"
MIB = 1 << 20
failures: list[str] = []


def expect(promise: str, holds: object, what: str, seen: object = "") -> None:
    if holds:
        print(f"ok     {promise}: {what}", flush=True)
    else:
        print(f"BROKEN {promise}: {what}: {str(seen)[-900:]}", flush=True)
        failures.append(promise)


def sh(script: str) -> Done:
    return subprocess.run(["bash", "-c", script], capture_output=True, text=True, errors="replace")


def must(*commands: str) -> str:
    done = sh("\n".join(("set -e", *commands)))
    assert done.returncode == 0, done
    return done.stdout


def put(*paths: str, size: int = 4096) -> None:
    """Writes random files."""
    for path in paths:
        files.write(path, os.urandom(size))


def write_plan(path: str, source: str, **more: str) -> None:
    """A plan for `recover` that restores one source into the folder "back"."""
    group = {"sources": source, "to": os.path.abspath("back"), "critical": True}
    files.write(path, json.dumps({"restore": [group], **more}))


def within(seconds: float, condition: Callable[[], object]) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.3)
    return True


@contextlib.contextmanager
def mounted(folder: str, options: str = "defaults") -> Iterator[None]:
    must(f"mkdir -p {folder}", f"mount -t tmpfs -o {options} none {folder}")
    try:
        yield
    finally:
        sh(f"umount -l {folder}")


@contextlib.contextmanager
def running(*commands: list[str]) -> Iterator[list["subprocess.Popen[bytes]"]]:
    """Runs programs in the background until the block ends."""
    processes = [subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for argv in commands]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.wait()


class Cluster:
    """Commands are given as one text, which is split at spaces."""

    def __init__(self, folder: str, binary: str, *flags: str) -> None:
        self.dir, self.binary = os.path.abspath(folder), binary
        self.config = f"{self.dir}/client.json"
        self.dev("up", "--max-skew", "1s", *flags)

    def argv(self, command: str) -> list[str]:
        return [self.binary, *([] if "--config" in command else ["--config", self.config]), *command.split()]

    def run(self, command: str, **how: Any) -> Done:
        return subprocess.run(self.argv(command), capture_output=True, text=True, errors="replace", timeout=300, **how)

    def ok(self, command: str) -> Any:
        done = self.run("--json " + command)
        assert done.returncode == 0, done
        return json.loads(done.stdout or "null")

    def exits(self, promise: str, code: int, command: str, naming: str = "", **how: Any) -> None:
        done = self.run(command, **how)
        holds = done.returncode == code and naming in done.stderr + done.stdout
        expect(promise, holds, f"{command[:100]} exits {code} {naming}", done)

    def dev(self, verb: str, *argv: str) -> str:
        done = subprocess.run([self.binary, "dev", verb, "--dir", self.dir, *argv], capture_output=True, text=True)
        assert done.returncode == 0, done
        return done.stdout

    def kill(self, *targets: str) -> None:
        for target in targets:
            self.dev("kill", target)

    def heal(self) -> None:
        self.ok("status --wait-healthy 120s")

    def start_and_heal(self) -> None:
        self.dev("up")
        self.heal()

    def save(self, path: str, source: str, flags: str = "") -> str:
        return str(self.ok(f"backup {path} --source {source} {flags}")["id"])

    def erase(self, id: str) -> None:
        self.ok(f"erase {id} --yes")

    def ids(self, flags: str = "") -> list[str]:
        return [row["id"] for row in self.ok(f"list {flags}")]

    def ids_after_cleanup(self, flags: str = "") -> list[str]:
        self.ok("gc --wait")
        return self.ids(flags)

    def site_status(self, number: int) -> Any:
        return self.ok("status")["sites"][number]

    def paths(self, id: str) -> set[str]:
        return {entry["path"] for entry in self.ok(f"ls {id}") if entry["type"] == "file"}

    def same(self, id: str, folder: str, flags: str = "") -> bool:
        shutil.rmtree("copy", ignore_errors=True)
        return self.run(f"restore {id} copy {flags}").returncode == 0 and sh(f"diff -r {folder} copy").returncode == 0

    def stored(self, pattern: str) -> dict[str, bytes]:
        """The nodes' files that match."""
        found = {}
        for path in glob.glob(f"{self.dir}/nodes/{pattern}"):
            with contextlib.suppress(FileNotFoundError):
                found[path] = files.read(path)
        return found


class Step(NamedTuple):
    name: str
    function: Callable[[Cluster], None]
    flags: list[str]


def step(flags: str = "") -> Callable[[Callable[[Cluster], None]], Step]:
    """Makes a function a step, whose cluster is started with these flags."""
    return lambda function: Step(function.__name__, function, flags.split())
