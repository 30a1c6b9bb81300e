#!/usr/bin/env python3
"""Time mounts, backups by bitmap and snapshots on a new cluster, and check what each gives.

    reading.py /path/to/lockvault mount image snapshot

mount     runs tar on a mounted tree and on one large file, beside restic, and reads that file's last MiB.
image     backs up a disk with 1% dirty, once whole and then by its bitmap.
snapshot  backs up a tree on btrfs with one changed file, in turn with --snapshot alone and with --reread.

It needs Linux, root, restic, qemu-utils and btrfs-progs. The disk lies in /dev/shm, and the rest under $TMPDIR.
"""
import argparse
import contextlib
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

MIB = 1 << 20
GRAIN = 64 << 10  # of QEMU's bitmaps


def sh(script: str, stdin: str = "") -> str:
    command = ["bash", "-euo", "pipefail", "-c", script]
    return subprocess.run(command, input=stdin, text=True, check=True, stdout=subprocess.PIPE).stdout


def timed(label: str, script: str) -> str:
    began = time.monotonic()
    output = sh(script)
    print(f"{label}: {time.monotonic() - began:.3f} s", end="; ", flush=True)
    return output


def backup(label: str, arguments: str) -> Any:
    saved = json.loads(timed(label, f"$LOCKVAULT backup --json {arguments}"))
    print(f"read {saved['read_bytes'] / MIB:.1f} MiB", flush=True)
    return saved


@contextlib.contextmanager
def serving(command: str, ready: Callable[[], bool]) -> Iterator[None]:
    with subprocess.Popen(["bash", "-c", f"exec {command}"], stdout=subprocess.DEVNULL) as server:
        try:
            while not ready() and server.poll() is None:
                time.sleep(0.05)
            yield
        finally:
            server.terminate()


@contextlib.contextmanager
def mounted(program: str) -> Iterator[None]:
    with serving(f"{program} mount m 2>/dev/null", Path("m").is_mount):
        yield
        sh("umount m")


def save_for_mounts(options: argparse.Namespace) -> None:
    sh(f"mkdir m file; head -c {options.file_mib}M /dev/urandom >file/f; cp -a {options.tree}/. tree; restic init -q")
    for name in ("file", "tree"):
        sh(f"$LOCKVAULT backup {name} --source {name}; cd {name}; restic backup -q . --host {name}")
    sh("sync")


def mount(options: argparse.Namespace) -> None:
    save_for_mounts(options)
    tops = {"$LOCKVAULT": "m", "restic": "m/hosts"}
    for program, top in tops.items():  # this also brings both stores into the page cache
        with mounted(program):
            sh(f"diff -r --no-dereference tree {top}/tree/latest/; tar -C {top}/file/latest -c f | tar -xO | cmp - file/f")
    with mounted("$LOCKVAULT"):
        timed("last MiB", "tail -c 1M m/file/latest/f >last")
    sh("tail -c 1M file/f | cmp - last")
    for name, flags in (("tree", ""), ("file", ""), ("file", " -b 2048")):
        print(f"\ntar{flags} of the {name}", end="; ")
        for program, top in tops.items():
            with mounted(program):
                timed(program, f"tar -C {top}/{name}/latest{flags} -cf - . | wc -c")
    print()


def image(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory, contextlib.chdir(memory):
        def write(commands: list[str]) -> None:
            sh("qemu-io -t unsafe disk", "\n".join(commands))

        def night(label: str, flags: str = "") -> Any:
            with serving(f"qemu-nbd -t -r -B night -k {memory}/socket disk", Path("socket").exists):
                saved = backup(label, f"--image 'nbd+unix:///?socket={memory}/socket' --name disk --source vm {flags}")
            sh("qemu-img bitmap --clear disk night")
            return saved

        def dirty() -> None:
            grains = options.disk_gib * 1024 * MIB // GRAIN
            chosen = random.sample(range(grains), grains // 100)
            for i in range(len(chosen)):
                Path(f"grain{i}").write_bytes(os.urandom(GRAIN))
            write([f"write -s grain{i} {grain * GRAIN} {GRAIN}" for i, grain in enumerate(chosen)])

        sh(f"head -c 256M /dev/urandom >part; qemu-img create -q -f qcow2 disk {options.disk_gib}G")
        write([f"write -s part {i * 256}M 256M" for i in range(options.disk_gib * 4)])
        sh("qemu-img bitmap --add disk night")
        night("first")
        dirty()
        last = night("whole")
        for _ in range(options.rounds):
            dirty()
            last = night("by bitmap", f"--dirty-bitmap night --since {last['id']}")
        with serving(f"$LOCKVAULT nbd latest disk --source vm --socket {memory}/saved 2>/dev/null", Path("saved").exists):
            print(sh(f"qemu-img compare -F raw disk 'nbd+unix:///?socket={memory}/saved'"), end="")


def snapshot(options: argparse.Namespace) -> None:
    sh("truncate -s 2G btrfs; mkfs.btrfs -q btrfs; mkdir volume; mount -o loop btrfs volume")
    try:
        sh(f"btrfs subvolume create volume/srv; cp -a {options.tree}/. volume/srv")
        arguments = "volume/srv --snapshot --source files"
        backup("first", arguments)
        for _ in range(options.rounds):
            backup("--reread", f"{arguments} --reread")
            sh("date >>volume/srv/changed")
            backup("--snapshot", arguments)
        sh("$LOCKVAULT restore latest restored --source files; diff -r --no-dereference volume/srv restored")
    finally:
        sh("umount volume")


def main() -> None:
    trials = {trial.__name__: trial for trial in (mount, image, snapshot)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("trials", nargs="+", choices=trials)
    parser.add_argument("--tree", type=os.path.abspath, default="/usr/local/go")
    parser.add_argument("--file-mib", type=int, default=2048)
    parser.add_argument("--disk-gib", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work, contextlib.chdir(work):
        os.environ.update(
            LOCKVAULT=options.program, LOCKVAULT_CONFIG=f"{work}/cluster/client.json", XDG_CACHE_HOME=f"{work}/cache",
            RESTIC_REPOSITORY=f"{work}/restic", RESTIC_PASSWORD="trial",
        )
        sh("$LOCKVAULT dev up --dir cluster")
        try:
            for name in options.trials:
                trials[name](options)
        finally:
            sh("$LOCKVAULT dev down --dir cluster")


if __name__ == "__main__":
    main()
