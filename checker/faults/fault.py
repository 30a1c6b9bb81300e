"""One fault: where it strikes, and the means that all kinds of fault share."""
import collections
import contextlib
import random
import threading
import time
from collections.abc import Callable, Collection, Iterator

from checker.rig.cluster import Node
from checker.rig.record import SITES, now
from checker.rig.run import Run, Skew
from checker.rig.threads import for_each

SPARE = 2  # nodes that a cell can do without
WHOLE_CELL = 8


class Stage:
    """What the faults of a run share."""

    def __init__(self, run: Run) -> None:
        self.run = run
        # A fault holds the lock of each node that it works on, and those of "link", "network" and "clocks".
        self.locks: dict[str, threading.RLock] = collections.defaultdict(threading.RLock)
        self.retired: set[Node] = set()  # nodes that were replaced or removed
        self.image_dir = f"{run.cluster.dir}.images"
        self.images: dict[str, list[str]] = {site: [] for site in SITES}  # older copies of each site's folders
        self.rotted: set[Node] = set()  # the nodes with rot that nothing may have read yet


class Fault:
    def __init__(self, stage: Stage, rng: random.Random, name: str, site: str | None = None) -> None:
        self.stage, self.run, self.name = stage, stage.run, name
        self.cluster = stage.run.cluster
        self.rng = random.Random(rng.getrandbits(64))
        self.site = site or self.rng.choice(SITES)
        self.pids = self.cluster.pids()  # before the fault
        self.everyone = self.in_service(list(self.pids))
        self.cell = self.rng.choice((0, self.rng.choice(self.at(self.site)).cell))
        self.members = self.cell_at(self.cell, self.site)  # of the cell that is struck, in random order
        self.entries = self.members[1:3]  # the nodes that clients call first
        self.rng.shuffle(self.members)
        self.image = ""  # the folder of old disks to go back to
        # What the judge is told:
        self.harm = dict.fromkeys(SITES, 0)  # the most nodes of one cell that were out of service
        self.harmed: set[Node] = set()  # all that were out of service at some time
        self.cuts = False  # whether the sites were kept apart
        self.lost_disks: set[str] = set()  # the sites at which a cell lost over two; forgets implies its own
        self.forgets = False  # whether a cell may have lost its log

    def in_service(self, nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if node not in self.stage.retired]

    def at(self, site: str) -> list[Node]:
        return [node for node in self.everyone if node.site == site]

    def cell_at(self, cell: int, *sites: str) -> list[Node]:
        return [node for node in self.everyone if node.cell == cell and node.site in (sites or SITES)]

    def two_of_each_cell(self, site: str, rotten: Collection[Node] = ()) -> list[Node]:
        """Each rotten node stays up, and takes the place of one of the two."""
        chosen = []
        for cell in sorted({node.cell for node in self.at(site)}):
            members = self.cell_at(cell, site)
            sound = [node for node in members if node not in rotten]
            chosen += self.rng.sample(sound, SPARE - (len(members) - len(sound)))
        return chosen

    def leader(self) -> list[Node]:
        """The leader of the cell, or nobody if `status` names none."""
        status = self.run.ask("status", "status")["out"] or {"sites": []}
        leaders = [name for site in status["sites"] for name in site["leaders"]]
        return [node for node in self.members if node.name in leaders][:1]

    def wait(self) -> None:
        time.sleep(2 + self.rng.random() * 10)

    def nap(self, longest: float) -> None:
        time.sleep(self.rng.random() * longest)

    @contextlib.contextmanager
    def own(self, nodes: list[Node], harms: bool = True) -> Iterator[None]:
        """Keeps other faults away from these nodes."""
        with contextlib.ExitStack() as stack:
            for name in sorted(node.name for node in nodes):
                stack.enter_context(self.stage.locks[name])
            if harms:
                self.harmed.update(nodes)
                for (site, _), count in collections.Counter((node.site, node.cell) for node in nodes).items():
                    self.harm[site] = max(self.harm[site], count)
            yield

    def start(self, nodes: list[Node], excuse: str | None = None) -> None:
        for_each(self.in_service(nodes), lambda node: self.cluster.start(node, excuse))

    def signal(self, verb: str, nodes: list[Node]) -> None:
        """Kills, pauses or resumes nodes. A whole site takes one command, so that its nodes stop at one instant."""
        nodes, whole = self.in_service(nodes), []
        if len(nodes) >= WHOLE_CELL:
            whole = [site for site in SITES if set() < set(self.cluster.running(site)) <= set(nodes)]
        targets = whole + [node.name for node in nodes if node.site not in whole]
        for_each(targets, lambda target: self.cluster.dev(verb, target))

    @contextlib.contextmanager
    def down(self, nodes: list[Node], how: str = "kill", excuse: str | None = None) -> Iterator[None]:
        """The nodes are killed or paused for the length of the block. excuse is why they may then fail to start."""
        with self.own(nodes):
            since = now()
            self.signal(how, nodes)
            facts = dict(t0=now(), since=since, how=how, fault=self.name, nodes=[node.name for node in nodes])
            yield
            if nodes:
                new_life = [site for site in SITES if how == "kill" and set(self.cell_at(0, site)) <= set(nodes)]
                facts["sites"] = [site for site in SITES if set(self.at(site)) <= set(nodes)]
                self.run.record.note("down", new_life=new_life, **facts)
            self.bring_back(nodes, how, excuse)

    def bring_back(self, nodes: list[Node], how: str, excuse: str | None = None) -> None:
        if how == "kill":
            self.start(nodes, excuse)
        else:
            self.signal("resume", nodes)

    def outage(self, nodes: list[Node], how: str = "kill") -> None:
        with self.down(nodes, how):
            self.wait()

    def restart(self, nodes: list[Node], meanwhile: Callable[[Node], object] = lambda _: None) -> None:
        with self.down(nodes):
            for_each(nodes, meanwhile)

    def lose(self, nodes: list[Node], how: Callable[[Node], object]) -> None:
        """Restarts nodes on disks that have lost something."""
        self.forgets = self.forgets or len(nodes) > SPARE
        cells = collections.Counter((node.site, node.cell) for node in nodes)
        self.lost_disks.update(site for (site, _), count in cells.items() if count > SPARE)
        self.restart(nodes, how)

    @contextlib.contextmanager
    def link_cut(self, *flags: str) -> Iterator[None]:
        self.cuts = True
        with self.stage.locks["link"]:
            self.cluster.dev("cut", *flags)
            began = now()
            yield
            self.run.record.note("cut", t0=began, flags=flags)
            self.cluster.dev("heal")

    @contextlib.contextmanager
    def link_perhaps_cut(self) -> Iterator[None]:
        """Half of the time the link is cut during the block, and for a while after it."""
        if self.rng.random() < 0.5:
            yield
        else:
            with self.link_cut():
                yield
                self.wait()

    @contextlib.contextmanager
    def clocks_wrong(self, target: str, seconds: int) -> Iterator[None]:
        with self.stage.locks["clocks"]:
            skew = Skew(seconds, now())
            self.run.skews.append(skew)
            self.cluster.dev("skew", target, "--", f"{seconds}s")
            yield
            self.cluster.dev("skew", target, "0s")
            skew.ended = now()
            self.run.record.note("skew", t0=skew.began, t1=skew.ended, target=target, seconds=seconds)
