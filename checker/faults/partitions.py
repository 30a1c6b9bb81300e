"""Faults for --network: packets are lost or queued between chosen nodes."""
import contextlib
import time
from collections.abc import Iterator

from checker.faults.fault import Fault
from checker.rig import network
from checker.rig.cluster import Node
from checker.rig.record import SITES, now, other

Pair = tuple[list[Node], list[Node]]  # senders and receivers


def without(nodes: list[Node], left_out: list[Node]) -> list[Node]:
    return [node for node in nodes if node not in left_out]


def alone(f: Fault, nodes: list[Node]) -> Pair:
    return nodes, without(f.everyone, nodes)


def later_cell(f: Fault) -> int:
    return f.rng.choice(sorted({node.cell for node in f.everyone})[1:] or [0])


@contextlib.contextmanager
def apart(f: Fault, harmed: list[Node], *pairs: Pair, both_ways: bool = True, match: str = "") -> Iterator[None]:
    """Keeps the two sides of each pair apart. The harmed nodes count as down when the judge weighs an error."""
    f.harmed.update(harmed)
    for site in SITES:
        f.harm[site] = max(f.harm[site], sum(node.site == site for node in harmed))
    with f.stage.locks["network"]:
        for senders, receivers in pairs:
            network.drop(senders, receivers, match)
            if both_ways:
                network.drop(receivers, senders, match)
        began = now()
        try:
            yield
        finally:
            names = [[[node.name for node in side] for side in pair] for pair in pairs]
            lost = network.mend()
            f.run.record.note("apart", t0=began, fault=f.name, pairs=names, both_ways=both_ways, match=match, lost=lost)


def sever(f: Fault, harmed: list[Node], *pairs: Pair, both_ways: bool = True, match: str = "") -> None:
    with apart(f, harmed, *pairs, both_ways=both_ways, match=match):
        time.sleep(f.rng.choice((3, 8, 15, 25, 40)))


def net_one_node(f: Fault) -> None:
    some = f.rng.choice((f.members[:1], f.members[:2], f.leader(), f.entries))
    sever(f, some, alone(f, some))


def net_one_link(f: Fault) -> None:
    one = f.rng.choice((f.members[:1], f.leader()))
    peer = f.rng.choice(without(f.rng.choice((f.members, f.at(f.site))), one))
    sever(f, one, (one, [peer]))


def net_two_from_twin(f: Fault) -> None:
    sever(f, f.members[:2], (f.members[:2], f.at(other(f.site))))


def net_leader_from_twin(f: Fault) -> None:
    leader = f.leader()
    sever(f, leader, (leader, f.at(other(f.site))))


def net_node_from_clients(f: Fault) -> None:
    sever(f, f.entries, (f.entries, [network.CLIENTS]))


def net_site_from_clients(f: Fault) -> None:
    sever(f, f.at(f.site), (f.at(f.site), [network.CLIENTS]))


def net_cell_from_site(f: Fault) -> None:
    sever(f, f.at(f.site), (f.members, without(f.at(f.site), f.members)))


def net_cell_alone(f: Fault) -> None:
    sever(f, f.members, alone(f, f.members))


def net_cell_from_twin(f: Fault) -> None:
    sever(f, f.everyone, (f.members, f.cell_at(f.cell, other(f.site))))


def net_cell_from_cell_0(f: Fault) -> None:
    cell = f.cell_at(later_cell(f), *f.rng.choice((SITES, [f.site])))
    sever(f, f.everyone, (cell, without(f.cell_at(0), cell)))


def net_split_cell(f: Fault) -> None:
    few = f.members[: f.rng.choice((3, 4))]
    sever(f, f.members, (few, without(f.rng.choice((f.members, f.at(f.site), f.everyone)), few)))


def net_one_way(f: Fault) -> None:
    some, rest = alone(f, f.members[: f.rng.choice((1, 3, 8))])
    sever(f, f.everyone, f.rng.choice(((some, rest), (rest, some))), both_ways=False)


def net_lossy(f: Fault) -> None:
    some = f.rng.choice((f.members[:1], f.members[:3], f.at(f.site)))
    sever(f, f.everyone, alone(f, some), match=f"numgen random mod 100 < {f.rng.choice((5, 30))}")


def net_large_packets(f: Fault) -> None:
    sever(f, f.everyone, alone(f, f.rng.choice((f.members[:1], f.at(f.site)))), match="ip length > 1400")


def net_full_link(f: Fault) -> None:
    """The link between the sites becomes too thin for the load. No node is harmed, so no client may see an error."""
    kbit, buffer_ms = f.rng.choice((4_000, 10_000, 20_000)), f.rng.choice((50, 200))
    with f.stage.locks["network"]:
        began = now()
        with network.narrowed((f.at(f.site), f.at(other(f.site))), kbit, buffer_ms) as carried:
            time.sleep(f.rng.choice((20, 45, 90)))
        f.run.record.note("narrowed", t0=began, fault=f.name, kbit=kbit, buffer_ms=buffer_ms, carried=carried)


def net_random(f: Fault) -> None:
    """A third of the nodes each lose a quarter of the others."""
    count = len(f.everyone)
    losers = f.rng.sample(f.everyone, count // 3)
    sever(f, f.everyone, *[([node], f.rng.sample(without(f.everyone, [node]), count // 4)) for node in losers])


def net_split_and_kill(f: Fault) -> None:
    few = f.members[:3]
    with apart(f, f.members, alone(f, few)):
        f.wait()
        f.outage(f.rng.choice((f.members[3:5], f.members[3:], few, f.cell_at(f.cell, other(f.site)))))
        f.wait()


def net_cell_0_and_kill(f: Fault) -> None:
    number = later_cell(f)
    cell = f.cell_at(number)
    with apart(f, f.everyone, (cell, without(f.cell_at(0), cell))):
        f.wait()
        f.restart(f.rng.choice((cell, f.cell_at(0, f.site), f.cell_at(number, f.site))))
        f.wait()
