"""Disks go back in time, and some come forward again."""
import shutil
import time
from collections.abc import Callable
from functools import partial

from checker.faults import disks
from checker.faults.empty_disks import empty_site, in_turn
from checker.faults.fault import Fault
from checker.rig.cluster import Node
from checker.rig.record import other


def old_disk(f: Fault) -> Callable[[Node], None]:
    return partial(disks.put_back, f.image)


def old_machine(f: Fault) -> Callable[[Node], None]:
    return partial(disks.put_machine_back, f.image)


def lose_by_one_of(f: Fault, nodes: list[Node], ways: list[Callable[[Node], None]]) -> None:
    f.forgets = True
    f.restart(nodes, lambda node: f.rng.choice(ways)(node))


def go_back_somehow(f: Fault, nodes: list[Node]) -> None:
    old = old_disk(f)
    mixes: list[list[Callable[[Node], None]]] = [[old], [old], [disks.wipe], [old, disks.wipe], [old_machine(f)]]
    lose_by_one_of(f, nodes, f.rng.choice(mixes))


def roll_back_node(f: Fault) -> None:
    f.lose(f.members[:1], old_disk(f))


def roll_back_five(f: Fault) -> None:
    f.lose(f.members[:5], old_disk(f))


def roll_back_cell(f: Fault) -> None:
    f.lose(f.members, old_disk(f))


def roll_back_site(f: Fault) -> None:
    f.lose(f.at(f.site), old_disk(f))


def roll_back_machines(f: Fault) -> None:
    f.lose(f.at(f.site), old_machine(f))


def roll_back_mixed(f: Fault) -> None:
    lose_by_one_of(f, f.members, [old_disk(f), old_disk(f), disks.wipe, disks.leave])


def roll_back_in_turn(f: Fault) -> None:
    in_turn(f, old_disk(f))


def roll_back_storm(f: Fault) -> None:
    """Strikes again before the cell has settled."""
    ways = [old_disk(f), old_disk(f), disks.wipe] + [disks.leave] * 5
    with f.own(f.members):
        for _ in range(12):
            lose_by_one_of(f, f.rng.sample(f.members, f.rng.randint(2, len(f.members))), ways)
            time.sleep(f.rng.choice((0, 0.1, 0.3, 0.6, 1.2, 2.5)))


def roll_back_to_catch_up(f: Fault) -> None:
    """Goes back to an image that was taken while the site was still copying."""
    empty_site(f)
    f.nap(3)
    f.image = disks.take_image(f, f.site)
    f.wait()
    roll_back_site(f)


def roll_back_alone(f: Fault) -> None:
    """Everything dies a moment after a site's image was taken. That site starts on the image, without the other."""
    f.image = disks.take_image(f, f.site)
    f.nap(f.rng.choice((0.5, 1, 3)))
    with f.own(f.everyone), f.down(f.at(other(f.site))):
        roll_back_site(f)
        f.wait()


def roll_back_to_a_cut(f: Fault) -> None:
    """Goes back to an image that is full of undecided changes."""
    with f.link_cut():
        f.nap(1)
        f.image = disks.take_image(f, f.site)
    f.wait()
    with f.link_perhaps_cut():
        roll_back_site(f)


def roll_back_behind_gateway(f: Fault) -> None:
    """Nodes of the other site hold requests from before the rollback, and let them go after it."""
    with f.down(f.rng.sample(f.cell_at(f.cell, other(f.site)), 2), "pause"):
        f.nap(4)
        f.rng.choice((roll_back_cell, roll_back_site, empty_site))(f)
        f.wait()


def roll_back_beside_running(f: Fault) -> None:
    with f.link_perhaps_cut():
        go_back_somehow(f, f.members[: f.rng.randint(3, 7)])


def roll_back_beside(f: Fault, how: str) -> None:
    """A few nodes are away with their own disks while the rest of their cell goes back."""
    count = f.rng.randint(1, 4)
    with f.own(f.members), f.link_perhaps_cut(), f.down(f.members[:count], how):
        go_back_somehow(f, f.members[count:])
        f.wait()


def roll_back_beside_paused(f: Fault) -> None:
    roll_back_beside(f, "pause")


def roll_back_beside_late(f: Fault) -> None:
    roll_back_beside(f, "kill")


def roll_back_the_majority(f: Fault) -> None:
    """Some nodes miss changes. Of those that took them, some go back and the rest are away when the first return."""
    count, how = f.rng.choice((2, 2, 3)), f.rng.choice(("kill", "pause"))
    behind, old, away = f.members[:count], f.members[count:5], f.members[5:]
    with f.own(f.members):
        f.signal(how, behind)
        f.wait()
        with f.link_perhaps_cut(), f.down(away):
            go_back_somehow(f, old)
            f.bring_back(behind, how)
            f.wait()


def on_wrong_disks(f: Fault, nodes: list[Node], images: dict[str, str], returning: list[Node] | None = None) -> None:
    """Starts nodes on their site's image, or on empty disks, and later gives some or all of them their own again.

    State folders and key_dirs stay as they are.
    """

    def swap(node: Node) -> None:
        disks.set_aside(node)
        if node.site in images:
            disks.put_back(images[node.site], node)

    with f.own(nodes):
        f.lose(nodes, swap)
        f.wait()
        f.lose(returning or nodes, disks.put_forward)
        for node in nodes:
            shutil.rmtree(node.data_dir + ".aside", ignore_errors=True)


def roll_back_and_forward(f: Fault) -> None:
    nodes = f.rng.choice((f.members, f.members[:5], f.at(f.site)))
    returning = f.rng.choice((nodes, nodes, f.rng.sample(nodes, f.rng.randint(1, len(nodes)))))
    with f.link_perhaps_cut():
        on_wrong_disks(f, nodes, {f.site: f.image}, returning)


def roll_back_to_and_fro(f: Fault) -> None:
    """Disks are set aside in mid-change, the site goes on without them, and they return. Twice."""
    for _ in range(2):
        on_wrong_disks(f, f.members, {f.site: f.image} if f.rng.random() < 0.5 else {})
        f.nap(4)


def roll_back_both_and_forward(f: Fault) -> None:
    images = {f.site: f.image, other(f.site): disks.take_image(f, other(f.site))}
    f.wait()
    on_wrong_disks(f, f.everyone, images)


def roll_back_both_in_turn(f: Fault) -> None:
    second = disks.take_image(f, other(f.site))
    f.wait()
    roll_back_site(f)
    if f.run.heal(f.name):
        f.lose(f.at(other(f.site)), partial(disks.put_back, second))


def empty_for_a_while(f: Fault) -> None:
    nodes = f.rng.choice((f.members, f.members[: f.rng.randint(3, 7)], f.at(f.site)))
    with f.link_perhaps_cut():
        on_wrong_disks(f, nodes, {})


def empty_twins_for_a_while(f: Fault) -> None:
    on_wrong_disks(f, f.rng.choice((f.everyone, f.cell_at(f.cell))), {})
