"""Whole machines go back in time, with their high-water marks. The manual then promises less than elsewhere."""
import os
import random
import threading
import time

from checker.aimed.bench import Cluster, expect, must, put, step, within
from checker.rig.record import SITES, other
from checker.rig.threads import for_each, together

MACHINES = 12


def take_image(c: Cluster, site: str, image: str) -> None:
    c.dev("pause", site)
    must(f"rm -rf {image}", f"mkdir {image}", f"cp -a {c.dir}/nodes/{site}-* {image}")
    c.dev("resume", site)


def put_back(c: Cluster, image: str) -> None:
    for node in os.listdir(image):
        must(f"cd {c.dir}/nodes/{node}", "rm -r data state-*", f"cp -a {os.getcwd()}/{image}/{node}/{{data,state-*}} .")


def machine(n: int) -> dict[str, str]:
    return dict(os.environ, XDG_CACHE_HOME=os.path.abspath(f"cache/{n}"), XDG_STATE_HOME=os.path.abspath(f"state/{n}"))


def lone_old_site(c: Cluster, site: str, serials: list[int]) -> None:
    """Under load a site's image is taken, everything dies a moment later, and that image starts alone."""
    stop, last = threading.Event(), {}

    def back_up(n: int) -> None:
        while not stop.wait(random.random() * 0.3):
            serials[n] += 1
            done = c.run(f"backup --source m{n} --stdin-name n -- echo {serials[n]}", env=machine(n))
            if done.returncode == 0:
                last[n] = serials[n]

    def strike() -> None:
        time.sleep(3)
        take_image(c, site, "image")
        time.sleep(random.choice((0.3, 1, 3)))
        c.kill("all")
        stop.set()

    def ask(n: int) -> None:
        done = c.run(f"cat latest n --source m{n}", env=machine(n))
        current = done.returncode == 0 and int(done.stdout) >= last[n]
        expect("N11", current or done.returncode == 5, f"m{n} is given no older backup than its last", (last[n], done))

    together([strike, lambda: for_each(range(MACHINES), back_up)])
    put_back(c, "image")
    c.dev("start", site)
    time.sleep(8)
    for_each(last, ask)
    c.start_and_heal()
    answers = {n: c.run(f"cat latest n --source m{n} --site {site}", env=machine(n)).stdout for n in last}
    expect("N11", all(int(answers[n] or 0) >= last[n] for n in last), "with its twin the site has them all", answers)


@step()
def last_backup(c: Cluster) -> None:
    serials = [0] * MACHINES
    for site in SITES * 2:
        lone_old_site(c, site, serials)


@step()
def histories_meet(c: Cluster) -> None:
    """Both sites go back to before some holds and a lock, and remove those backups. One site's own disks return."""
    ids = {}
    for name in ("held", "held-expiring", "by-source", "by-source-expiring", "locked"):
        put(f"{name}/f", size=300_000)
        ids[name] = c.save(name, name, "--keep 20s" if "expiring" in name else "")
    for site in SITES:
        take_image(c, site, f"old-{site}")
    c.ok(f"hold {ids['held']} --name court --reason r")
    c.ok(f"hold {ids['held-expiring']} --name court --reason r")
    c.ok("hold --source by-source* --name audit --reason r")
    c.ok(f"lock {ids['locked']} --for 1h")
    keeper = random.choice(SITES)
    take_image(c, keeper, "own")
    c.kill("all")
    for site in SITES:
        put_back(c, f"old-{site}")
    c.start_and_heal()
    for name in ("held", "by-source", "locked"):
        c.erase(ids[name])
    assert within(120, lambda: not c.ids_after_cleanup())
    c.kill(keeper)
    put_back(c, "own")
    c.dev("start", keeper)
    named = within(90, lambda: all(id[:8] in c.run("status").stdout for id in ids.values()))
    expect("N8", named, "status names each backup that is held back", c.run("status").stdout)
    c.run("gc --wait")
    for id in ids.values():
        c.exits("N8", 0, f"reinstate {id} --reason test")
    c.heal()
    for name, id in ids.items():
        expect("N8", c.same(id, name, f"--site {other(keeper)}"), f"{name} restores at the site that removed it")
        c.exits("N8", 3, f"erase {id} --yes")
