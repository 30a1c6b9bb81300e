"""Data of earlier releases opens. OLD_BINS names their programs, with spaces between them."""
import os
import time

from checker.aimed.bench import MIB, Cluster, expect, put, step
from checker.rig.record import SITES


def upgrade_from(c: Cluster, new: str) -> None:
    old = c.binary
    put("s/f", size=4 * MIB)
    locked, held, gone = c.save("s", "s", "--lock 1h"), c.save("s", "s"), c.save("s", "s")
    c.ok(f"hold {held} --name h --reason r")
    c.erase(gone)
    c.dev("down")
    for c.binary, site in ((new, "east"), (old, "west")):
        c.dev("start", site)
    time.sleep(5)
    c.binary = new
    c.exits("M93", 5, "backup s --source s")  # nodes of two releases refuse each other
    c.dev("down")
    c.start_and_heal()
    opens = c.ids() == [locked, held] and all(c.same(locked, "s", f"--site {site}") for site in SITES)
    expect("M93", opens, f"data of {os.path.basename(old)} opens")
    c.exits("M93", 3, f"erase {locked} --yes")
    c.exits("M93", 3, f"erase {held} --yes")
    c.binary = old
    if "0.5." in c.run("--version").stdout:
        expect("M93", c.same(c.save("s", "s"), "s"), "its client backs up and restores")
    else:
        done = c.run("backup s --source s")
        expect("M93", done.returncode not in (0, 6, 7), "its client is refused", done)


@step()
def upgrade(new: Cluster) -> None:
    for n, binary in enumerate(os.environ["OLD_BINS"].split()):
        c = Cluster(f"old{n}", binary)
        try:
            upgrade_from(c, new.binary)
        finally:
            c.binary = new.binary
            c.dev("down")
