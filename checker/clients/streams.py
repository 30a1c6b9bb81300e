"""Solo clients that save streams."""
import random
import shutil

from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.record import SOLO
from checker.rig.run import ANY, Run


def by_name(run: Run, rng: random.Random) -> float:
    """M65, M110: --by-name finds the newest stream of each name that was saved, and no other."""
    own = Solo(run, rng, "wal")
    saved = {"never": ""}
    for n in range(30):
        if run.stop.wait(rng.random()):
            break
        name = f"w{rng.randrange(n + 1)}"
        event = own.save("--stdin-name", name, "--", "echo", str(n))
        if event["rc"] == 0:
            saved[name] = f"{n}\n"
        elif event["rc"] != 5:
            break
        name = rng.choice(list(saved))
        own.expect(own.read("cat", "latest", name, "--by-name", "--source", own.source), "M65-by-name", saved[name])
    return 1


def twice(run: Run, rng: random.Random) -> float:
    """B13, M12: what has just been acknowledged is not sent again by another source with no cache, at either site."""
    path, first = f"{run.work}/twice", None
    files.write(path, rng.randbytes(600_000))
    for n in range(2):
        shutil.rmtree(f"{run.work}/cache/twice", ignore_errors=True)
        flags = ("--stdin-name", "x", "--source", f"{SOLO}twice-{n}-{rng.randrange(4)}", "--keep", "30s")
        event = run.ask("twice", "backup", *flags, "--", "cat", path, site=rng.choice(ANY), cache="twice", first=first)
        if event["rc"] != 0:
            break
        first = event["t0"]
    return 5
