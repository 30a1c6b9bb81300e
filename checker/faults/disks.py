"""What can be done to the folders of a node while it is down. The faults that use this are in other files."""
import glob
import os
import random
import shutil
import subprocess

from checker.faults.fault import Fault
from checker.rig.cluster import Node
from checker.rig.run import Run
from checker.rig.threads import for_each


def copy(source: str, target: str) -> None:
    subprocess.run(["cp", "-a", source, target], check=True)


def take_image(f: Fault, site: str) -> str:
    """Copies a site's folders as of one instant, as a snapshot of all its disks would. The last two are kept."""
    images, nodes = f.stage.images[site], f.at(site)
    folder = f"{f.stage.image_dir}/{site}-{f.rng.getrandbits(48):x}"
    os.makedirs(folder)
    with f.down(nodes, "pause"):
        for_each(nodes, lambda node: copy(node.home, folder))
    images.append(folder)
    if len(images) > 2:
        shutil.rmtree(images.pop(f.rng.randrange(2)))
    return folder


def leave(node: Node) -> None:
    """Does nothing, where a choice needs that."""


def wipe(node: Node) -> None:
    shutil.rmtree(node.data_dir, ignore_errors=True)


def wipe_keys(node: Node) -> None:
    for folder in (f"{node.data_dir}/keys", f"{node.home}/keys"):
        shutil.rmtree(folder, ignore_errors=True)


def put_back(image: str, node: Node) -> None:
    """Gives a node its data disk of the image. A node that is newer than the image gets an empty one."""
    wipe(node)
    if os.path.isdir(f"{image}/{node.name}/data"):
        copy(f"{image}/{node.name}/data", node.home)


def put_machine_back(image: str, node: Node) -> None:
    """Puts back the state folder too, which holds the node's high-water marks."""
    put_back(image, node)
    for old in glob.glob(f"{image}/{node.name}/state-*"):
        shutil.rmtree(f"{node.home}/{os.path.basename(old)}", ignore_errors=True)
        copy(old, node.home)


def set_aside(node: Node) -> None:
    if os.path.isdir(node.data_dir):
        os.rename(node.data_dir, node.data_dir + ".aside")


def put_forward(node: Node) -> None:
    """Gives a node the disk that was set aside."""
    if os.path.isdir(node.data_dir + ".aside"):
        wipe(node)
        os.rename(node.data_dir + ".aside", node.data_dir)


def nodes_in_doubt(run: Run) -> list[str]:
    status = run.ask("status", "status")["out"] or {"sites": []}
    return [name for site in status["sites"] for name in site.get("nodes_in_doubt", [])]


def accept(run: Run) -> None:
    """Says that the disks which earlier faults took away are gone for good. Replaced key shards stay until then."""
    nodes = nodes_in_doubt(run)
    if nodes:
        run.persist(lambda: run.call("reshape", "node", "accept-disk", *nodes))


def rot(rng: random.Random, node: Node) -> None:
    for path in glob.glob(f"{node.data_dir}/shards/**/*.seg", recursive=True):
        with open(path, "r+b") as file:
            for _ in range(8):
                file.seek(rng.randrange(os.path.getsize(path) + 1))
                file.write(b"rot")
