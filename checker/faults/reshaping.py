"""Nodes, cells and sites are replaced, added and removed under load."""
import time

from checker.faults import disks
from checker.faults.fault import SPARE, Fault
from checker.rig.cluster import Node


def reshape(f: Fault, *argv: object) -> None:
    for _ in range(20):
        event = f.run.call("reshape", *argv, "--dir", f.cluster.dir)
        if event["rc"] not in (5, 6):
            break
        time.sleep(2)


def replace(f: Fault, nodes: list[Node], *argv: object) -> None:
    f.forgets = len(nodes) > SPARE
    with f.own(nodes):
        f.signal("kill", nodes)
        for node in nodes:
            disks.wipe(node)
        f.wait()
        reshape(f, *argv)
        f.stage.retired.update(nodes)


def replace_node(f: Fault) -> None:
    replace(f, f.members[:1], "node", "replace", f.members[0].name)


def replace_cell(f: Fault) -> None:
    replace(f, f.members, "cell", "replace", f.site, f.cell, "--yes")


def replace_site(f: Fault) -> None:
    replace(f, f.at(f.site), "site", "replace", f.site, "--yes")


def add_and_remove_node(f: Fault) -> None:
    leaver = f.members[0]
    with f.own([leaver]):
        reshape(f, "node", "add", f.site, f.cell, "--yes")
        f.wait()
        reshape(f, "node", "remove", leaver.name, "--yes")
        f.stage.retired.add(leaver)


def add_cell(f: Fault) -> None:
    """Happens once in a run. It is not mild, since the manual says that cleanup and `check` wait for a new cell."""
    if not f.run.cell_added:
        f.run.cell_added = f.cuts = True
        reshape(f, "cell", "add")
