"""The development cluster, driven by `lockvault dev`."""
import json
import os
import subprocess
from typing import NamedTuple

from checker.rig.record import Record

ANY_FAILURE = ""  # as an excuse


class Node(NamedTuple):
    name: str
    site: str
    cell: int
    port: int
    data_dir: str

    @property
    def home(self) -> str:
        """The folder with its config, its log, its state folder and its data_dir."""
        return os.path.dirname(self.data_dir)


def parse_nodes(text: str) -> dict[Node, int]:
    """Reads `dev nodes --json`. Gives each node's process ID, or 0 if it is down."""
    found = {}
    for entry in json.loads(text):
        port = int(entry["address"].rsplit(":", 1)[1])
        node = Node(entry["name"], entry["site"], entry["cell"], port, entry["data_dir"])
        found[node] = entry["pid"] if entry["up"] else 0
    return found


class Cluster:
    def __init__(self, binary: str, folder: str, record: Record, use_groups: bool) -> None:
        self.binary, self.dir, self.record = binary, folder, record
        self.use_groups = use_groups  # each node runs under the group that network.py knows it by
        self.programs: dict[Node, str] = {}  # for the nodes that run another release than binary

    def program(self, node: Node) -> str:
        return self.programs.get(node, self.binary)

    def dev(self, verb: str, *argv: str, group: int | None = None, excuse: str | None = None, binary: str = "") -> str:
        """A failure is the checker's own, unless its message contains the excuse."""
        command = [binary or self.binary, "dev", verb, "--dir", self.dir, *argv]
        done = subprocess.run(command, capture_output=True, text=True, group=group)
        if done.returncode and (excuse is None or excuse not in done.stderr):
            self.record.note("rig", err=f"dev {verb} {argv}: {done.stderr}")
        return done.stdout

    def start(self, node: Node, excuse: str | None = None) -> None:
        group = node.port if self.use_groups else None
        self.dev("start", node.name, group=group, excuse=excuse, binary=self.program(node))

    def pids(self) -> dict[Node, int]:
        """The process of each node that is up."""
        return {node: pid for node, pid in parse_nodes(self.dev("nodes", "--json")).items() if pid}

    def running(self, site: str | None = None) -> list[Node]:
        return [node for node in self.pids() if site in (None, node.site)]
