"""Faults for --mounts, where each node's data is on a tmpfs of its own."""
import glob
import os
import shutil
import subprocess
import time

from checker.faults.fault import Fault
from checker.faults.outages import few, many
from checker.rig.cluster import ANY_FAILURE, Node
from checker.rig.record import now, other
from checker.rig.run import Run
from checker.rig.threads import for_each

ROOMY = 8 << 30
MOUNT = f"mount -t tmpfs -o size={ROOMY},mode=700 none $0"


def give_each_node_a_disk(run: Run) -> None:
    nodes = run.cluster.running()
    run.cluster.dev("kill", "all")
    script = f"mv $0 $0.old; mkdir $0; {MOUNT}; cp -a $0.old/. $0; rm -r $0.old"
    for node in nodes:
        subprocess.run(["bash", "-ec", script, node.data_dir], check=True)
        for state in glob.glob(f"{node.home}/state-*"):
            subprocess.run([run.binary, "node", "accept-mounts", state], check=True, capture_output=True)
    run.cluster.dev("start", "all")
    run.heal("mounts")


def resize(node: Node, size: int) -> bool:
    """Fails if the disk holds more than that."""
    return subprocess.run(["mount", "-o", f"remount,size={size}", node.data_dir], capture_output=True).returncode == 0


def fill(f: Fault, nodes: list[Node], restart: bool = False) -> None:
    """Each disk shrinks to what it holds, and a little more. A node that stops for it is started once there is room."""
    with f.own(nodes):
        slack, began = f.rng.choice((0, 0, 1 << 16, 1 << 20, 8 << 20)), now()
        for node in nodes:
            shrunk = False
            while not shrunk:  # the node goes on writing
                shrunk = resize(node, shutil.disk_usage(node.data_dir).used + slack)
        f.wait()
        if restart:
            with f.down(nodes, excuse="no space left on device"):
                pass
        f.wait()
        for node in nodes:
            resize(node, ROOMY)
        f.run.record.note("starved", t0=began, nodes=[node.name for node in nodes], limit=slack, fault=f.name)
        for _ in range(2):
            f.start(nodes)
            time.sleep(1)


def fill_two(f: Fault) -> None:
    fill(f, few(f))


def fill_many(f: Fault) -> None:
    fill(f, many(f))


def fill_many_and_restart(f: Fault) -> None:
    fill(f, many(f), restart=True)


def start_on_bare_mount_points(f: Fault, nodes: list[Node]) -> None:
    """Starts nodes while their disks are not mounted. None may run, or write to the folder beneath."""
    with f.down(nodes):
        for node in nodes:
            os.makedirs(node.data_dir + ".away", exist_ok=True)
            subprocess.run(["mount", "--move", node.data_dir, node.data_dir + ".away"], check=True)
        began = now()
        for_each(nodes, lambda node: f.cluster.start(node, excuse=ANY_FAILURE))
        f.wait()
        running = [node for node in f.cluster.running() if node in nodes]
        wrong = {node.name: os.listdir(node.data_dir) for node in nodes if node in running or os.listdir(node.data_dir)}
        f.run.record.note("demand", t0=began, kind="ran-on-bare-mount-point", holds=not wrong, text=str(wrong))
        f.signal("kill", running)
        for node in nodes:
            subprocess.run(["mount", "--move", node.data_dir + ".away", node.data_dir], check=True)


def mount_missing_two(f: Fault) -> None:
    start_on_bare_mount_points(f, f.members[:2])


def mount_missing_many(f: Fault) -> None:
    three_at_each_site = f.members[:3] + f.cell_at(f.cell, other(f.site))[:3]
    start_on_bare_mount_points(f, f.rng.choice((three_at_each_site, many(f), f.everyone)))


def mount_empty_disks(f: Fault) -> None:
    """A failed disk is swapped for an empty one, which needs no command."""

    def swap(node: Node) -> None:
        subprocess.run(["bash", "-ec", f"umount $0; {MOUNT}", node.data_dir], check=True)

    f.lose(f.rng.choice((f.members[:2], f.members)), swap)


def up_to_headroom(f: Fault) -> None:
    """M77: the disks are full but for their headroom, an eighth. That harms no node, so only backups may fail."""
    nodes = f.rng.choice((f.at(f.site), f.everyone))
    for node in nodes:
        subprocess.run(["fallocate", "-l", "200M", f"{node.data_dir}/other-program"], check=True)
        if not resize(node, int(shutil.disk_usage(node.data_dir).used * 8 / 7 * 0.99)):
            raise RuntimeError(f"cannot shrink the disk of {node.name}")
    time.sleep(25)
    for node in nodes:
        os.remove(f"{node.data_dir}/other-program")
        resize(node, ROOMY)
