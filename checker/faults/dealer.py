"""Deals rounds. A round is one main fault and, with --overlap, others beside it. The cluster heals between rounds.

Each round is a "fault" event, from its first blow until `status` is healthy. It is "mild" if no cell lacked more than
two nodes and the sites stayed in touch. "spared" names the sites that stayed that whole.
The checker's own steps, such as pausing a site to take its image, have events of their own, so that they excuse no
error of the round before or after.
"""
import json
import random
import time

from checker.faults import deck, disks, standing_alone
from checker.faults.fault import SPARE, Fault, Stage
from checker.rig import files, network
from checker.rig.cluster import Node
from checker.rig.record import SITES, now, other
from checker.rig.run import Run
from checker.rig.threads import for_each


class Dealer:
    def __init__(self, run: Run, rng: random.Random) -> None:
        self.run, self.rng, self.stage = run, rng, Stage(run)

    def fault(self, name: str, site: str | None = None) -> Fault:
        return Fault(self.stage, self.rng, name, site)

    def harm_to_cell_0(self, faults: list[Fault]) -> dict[str, dict[str, int]]:
        """How many of its nodes at each site were restarted or replaced, and how many were out in any way."""
        first, pids, found = faults[0], self.run.cluster.pids(), {}
        for site in SITES:
            nodes = first.cell_at(0, site)
            restarted = {node for node in nodes if pids.get(node) != first.pids[node]}
            harmed = {node for node in nodes if any(node in f.harmed for f in faults)}
            found[site] = {"restarted": len(restarted), "out": len(restarted | harmed)}
        return found

    def note(self, faults: list[Fault], began: float, counts: bool = True, **facts: object) -> None:
        spared = [site for site in SITES if sum(f.harm[site] for f in faults) <= SPARE]
        name = "+".join(f"{f.name}({f.site} {f.cell})" for f in faults)
        self.run.record.note(
            "fault",
            t0=began,
            t1=now(),
            name=name,
            count=len(faults) if counts else 0,
            mild=len(spared) == len(SITES) and not any(f.cuts for f in faults),
            spared=spared,
            forgets=any(f.forgets for f in faults),
            lost_disks=[s for s in SITES if any(s in f.lost_disks or (f.forgets and s == f.site) for f in faults)],
            cell_0=self.harm_to_cell_0(faults),
            **facts,
        )
        print(f"{began - self.run.began:6.0f} s  {name}: {now() - began:.0f} s", flush=True)

    def deal(self, name: str, others: int) -> bool:
        """Returns whether the cluster healed."""
        if not self.settle_in():
            return False
        main = self.fault(name)
        faults = [main] + [self.fault(self.rng.choice(deck.side_faults(self.run.args))) for _ in range(others)]
        if deck.needs_image(name):
            main.image = self.choose_image(main.site)

        def strike(f: Fault) -> None:
            if f is not main:
                f.nap(4)
            deck.kind(f.name)(f)

        began = now()
        for_each(faults, strike)
        mended = now()
        if self.rng.random() < self.run.args.just_saved:
            healed = self.heal_after_standing_alone(main)
        else:
            healed = self.run.heal(name)
        self.note(faults, began, mended=mended)
        lost_disks = main.harm[main.site] and deck.touches_disks(name)
        if healed and self.rng.random() < self.run.args.prove / (1 if lost_disks else 3):
            return self.prove(main.site)
        return healed

    def heal_after_standing_alone(self, main: Fault) -> bool:
        step = self.fault("just_saved", self.rng.choice((main.site, main.site, other(main.site))))
        since = standing_alone.await_backup(self.run)
        began = now()
        standing_alone.just_saved(step, since)
        healed = self.run.heal(main.name)
        self.note([step], began)
        return healed

    def prove(self, site: str) -> bool:
        rotten = {node for node in self.stage.rotted if node.site == site}
        if 0 < len(rotten) <= SPARE:
            self.stand_alone("prove_beside_rot", site, rotten)
        if rotten:  # status cannot know of unread rot, which would be a third lost shard
            self.stage.rotted -= rotten
            self.run.call("must", "check", "--read-data", site=site)
            self.run.heal("rot_node")
        return self.stand_alone("prove", site, set())

    def stand_alone(self, name: str, site: str, rotten: set[Node]) -> bool:
        step, began = self.fault(name, site), now()
        standing_alone.prove(step, rotten)
        healed = self.run.heal(step.name)
        self.note([step], began)
        return healed

    def choose_image(self, site: str) -> str:
        """Most often a new image, which then ages for a few seconds."""
        images = self.stage.images[site]
        if not images or self.rng.random() < 0.7:
            step, began = self.fault("image", site), now()
            disks.take_image(step, site)
            self.run.heal(step.name)
            self.note([step], began, counts=False)
            time.sleep(1 + self.rng.random() * 10)
        return images[-1] if self.rng.random() < 0.7 else images[0]

    def settle_in(self) -> bool:
        """Restarts the nodes that lack their group or their key_dir, as new ones do."""
        args, step, began = self.run.args, self.fault("settle_in"), now()

        def config(node: Node) -> dict[str, object]:
            return dict(json.loads(files.read(f"{node.home}/node.json")))

        def unsettled(node: Node, pid: int) -> bool:
            lacks_group = args.network and not network.has_own_group(node, pid)
            return bool(lacks_group or args.key_dir and "key_dir" not in config(node))

        def give_key_dir(node: Node) -> None:
            if args.key_dir:
                files.write(f"{node.home}/node.json", json.dumps({**config(node), "key_dir": "keys"}))

        nodes = step.in_service([node for node, pid in self.run.cluster.pids().items() if unsettled(node, pid)])
        if not nodes:
            return True
        step.restart(nodes, give_key_dir)
        healed = self.run.heal(step.name)
        self.note([step], began, counts=False)
        return healed
