"""With --upgrade-to: hosts of two nodes are restarted on the next release, and some go back, until all have it.

`upgrade finish` is then run, after which the old release must not start. Each call of the fault does a part of that.
"""
import os
import time

from checker.faults import outages
from checker.faults.fault import Fault
from checker.rig.cluster import ANY_FAILURE, Node

HOSTS_A_ROUND = 9


def old_nodes(f: Fault) -> list[Node]:
    return [node for node in f.everyone if f.cluster.program(node) != f.run.args.upgrade_to]


def restart_one_host(f: Fault) -> None:
    old = old_nodes(f)
    new = [node for node in f.everyone if node not in old]
    goes_back = bool(new) and f.rng.random() < 0.15
    pool = new if goes_back else old
    site = f.rng.choice(pool).site
    host = [node for node in pool if node.site == site][:2]
    with f.own(host):
        f.cluster.programs.update(dict.fromkeys(host, f.cluster.binary if goes_back else f.run.args.upgrade_to))
        outages.terminate(f, host)
    f.run.heal(f.name)


def finish(f: Fault) -> None:
    event = f.run.persist(lambda: f.run.call("upgrade", "upgrade", "finish"))
    if event["rc"] in (0, 6):
        f.run.binary = f.cluster.binary = f.run.args.upgrade_to
        set_tiebreaker(f)


def set_tiebreaker(f: Fault) -> None:
    """An upgraded cluster may have none, and then refuses to replace a site."""
    folder = f"{f.run.work}/tiebreaker"
    os.makedirs(folder, exist_ok=True)
    event = f.run.persist(lambda: f.run.call("tiebreaker", "tiebreaker", "set", folder))
    f.run.demand(event["rc"] == 0, "tiebreaker-not-set", event)


def try_old_release(f: Fault, old_binary: str) -> None:
    node = f.members[0]
    with f.down([node]):
        f.cluster.programs[node] = old_binary
        f.cluster.start(node, excuse=ANY_FAILURE)
        time.sleep(8)
        runs = node in f.cluster.running()
        f.run.record.note("demand", kind="old-release-runs-after-upgrade", holds=not runs, text=node.name)
        f.signal("kill", [node])
        del f.cluster.programs[node]


def upgrade(f: Fault) -> None:
    if f.cluster.binary == f.run.args.upgrade_to:
        try_old_release(f, f.run.first_binary)
        return
    for _ in range(HOSTS_A_ROUND):
        if old_nodes(f):
            restart_one_host(f)
    if old_nodes(f):
        event = f.run.call("upgrade", "upgrade", "finish", doomed=True)
        f.run.demand(event["rc"] in (1, 5), "upgrade-finished-too-soon", event)
    else:
        finish(f)
