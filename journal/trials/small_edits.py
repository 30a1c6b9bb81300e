#!/usr/bin/env python3
"""Back up a PostgreSQL folder and a disk image for many nights, to one cluster for each program, and print what each stores.

    small_edits.py --nights 150 old=/path/to/lockvault new=/path/to/another

The database is pgbench's. Its WAL is a source of its own, so that it can be counted apart. The image is random bytes, and
gets writes of 4 KiB at random places. Every 50th night and the last are restored and compared.
It needs Linux and PostgreSQL's server, and about 10 GB under $TMPDIR for each program. As root it runs the server as "postgres".
"""
import argparse
import contextlib
import glob
import hashlib
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

PAGE = 4096
SOURCES = ("database", "wal", "image")


class Cluster:
    def __init__(self, name: str, program: str, work: Path) -> None:
        self.name, self.program, self.folder = name, program, work / name
        self.env = os.environ | {"LOCKVAULT_CONFIG": f"{self.folder}/client.json", "XDG_CACHE_HOME": f"{self.folder}-cache"}
        self.nights: dict[str, list[dict[str, float]]] = defaultdict(list)
        self.run("dev", "up", "--dir", self.folder)
        self.pids = [node["pid"] for node in self.run("dev", "nodes", "--dir", self.folder)]

    def run(self, *args: object) -> Any:
        command = [self.program, *map(str, args), "--json"]
        return json.loads(subprocess.run(command, env=self.env, check=True, stdout=subprocess.PIPE).stdout or "{}")

    def cpu(self) -> float:
        stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def timed(self, *args: object) -> dict[str, Any]:
        nodes, client, began = self.cpu(), sum(os.times()[2:4]), time.monotonic()
        result = self.run(*args)
        return {**result, "s": time.monotonic() - began, "nodes_s": self.cpu() - nodes, "client_s": sum(os.times()[2:4]) - client}

    def back_up(self, work: Path) -> None:
        before = self.run("status")["sites"][0]
        for source in SOURCES:
            night = self.timed("backup", work / source, "--source", source, "--site", "east")
            after = self.run("status")["sites"][0]
            self.nights[source].append(night | {key: after[key] - before[key] for key in ("chunks", "chunk_bytes", "index_lookups")})
            before = after

    def restore(self, work: Path, source: str) -> str:
        took = self.timed("restore", "latest", work / "out", "--source", source)
        if digests(work / "out") != digests(work / source):
            raise SystemExit(f"{self.name} restored other bytes of {source}")
        shutil.rmtree(work / "out")
        return f"{took['s']:.2f} s (nodes {took['nodes_s']:.2f}, client {took['client_s']:.2f})"

    def report(self, first: int, last: int) -> None:
        for source in SOURCES:
            nights = self.nights[source][first : last + 1]
            keys = ("sent_bytes", "chunk_bytes", "chunks", "index_lookups", "s", "nodes_s", "client_s")
            means = (f"{key} {sum(night[key] for night in nights) / len(nights):.2f}" for key in keys)
            print(f"nights {first}-{last}", self.name, source, *means, flush=True)


def digests(folder: Path) -> list[bytes]:
    files = (Path(top, name) for top, _, names in os.walk(folder) for name in names)
    return sorted(hashlib.sha256(path.name.encode() + path.read_bytes()).digest() for path in files if not path.is_symlink())


def postgres(tool: str, *args: object) -> None:
    command = [max(glob.glob(f"/usr/lib/postgresql/*/bin/{tool}")), *map(str, args)]
    subprocess.run(command, check=True, capture_output=True, cwd="/", user="postgres" if os.geteuid() == 0 else None)


def pgbench(work: Path, *args: object) -> None:
    options = f"-k {work}/socket -c listen_addresses= -c fsync=off"
    postgres("pg_ctl", "-D", work / "database", "-l", work / "socket/log", "-o", options, "start")
    try:
        postgres("pgbench", "-h", work / "socket", *args, "postgres")
    finally:
        postgres("pg_ctl", "-D", work / "database", "stop")


def play(args: argparse.Namespace, work: Path, clusters: list[Cluster]) -> None:
    rng, image = random.Random(args.seed), work / "image/disk.img"
    for name in (*SOURCES, "socket"):
        (work / name).mkdir()
        if os.geteuid() == 0:
            shutil.chown(work / name, "postgres")
    postgres("initdb", "-D", work / "database", "--waldir", work / "wal", "--no-sync")
    pgbench(work, "-i", "-s", args.scale)
    image.write_bytes(b"".join(rng.randbytes(1 << 20) for _ in range(args.image_mib)))
    reported = -1
    for night in range(args.nights + 1):
        if night > 0:
            pgbench(work, "-n", "-t", args.transactions, f"--random-seed={rng.randrange(1 << 30)}")
            with image.open("r+b") as file:
                for _ in range(args.writes):
                    os.pwrite(file.fileno(), rng.randbytes(PAGE), rng.randrange(0, args.image_mib << 20, PAGE))
        for cluster in clusters:
            cluster.back_up(work)
        if night % 30 == 0 or night in (5, args.nights):
            for cluster in clusters:
                cluster.report(reported + 1, night)
            reported = night
        for _ in range(3 if night == args.nights else int(night % 50 == 0)):
            for cluster in clusters:
                print(f"restore {night}", cluster.name, *(f"{source} {cluster.restore(work, source)}" for source in SOURCES))
    for cluster in clusters:
        cluster.report(1, args.nights)
        print("check", cluster.name, f"{cluster.timed('check')['s']:.1f} s")
        print("end", cluster.name, {key: cluster.run("status")["sites"][0][key] for key in ("chunks", "chunk_bytes", "duplicate_chunks")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in dict(nights=150, seed=1, scale=15, transactions=500, image_mib=128, writes=100).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("programs", nargs="+", metavar="NAME=PROGRAM")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        os.chmod(folder, 0o755)
        clusters = []
        for given in args.programs:
            name, program = given.split("=", 1)
            clusters.append(Cluster(name, program, Path(folder)))
            stack.callback(clusters[-1].run, "dev", "down", "--dir", clusters[-1].folder)
        play(args, Path(folder), clusters)


if __name__ == "__main__":
    main()
