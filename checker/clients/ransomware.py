"""A solo client whose files are all replaced one night: see docs/ransomware.md."""
import random
import shutil

from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.run import Run

FILES = 40


def ransomware(run: Run, rng: random.Random) -> float:
    """Only that night's backup is unusual, and `last-normal` is the one before it, even once it has been erased."""
    own, attack = Solo(run, rng, "ransom"), rng.choice((1, 2, 4))
    ids: list[str] = []
    for night in range(attack + 2):
        for n in range(FILES if night in (0, attack) else 1):
            files.write(f"{own.top}/f{n}", rng.randbytes(500))
        files.write(f"{own.top}/night", str(night))
        saved = own.save(own.top)
        if saved["rc"] != 0:
            break
        ids.append(saved["out"]["id"])
        run.stop.wait(rng.random() * run.args.pace)
    shutil.rmtree(own.top)
    if len(ids) < attack + 2 or run.cell_added:  # a new cell has nothing to compare with
        return 1
    marks = own.ask("list", "--source", own.source, extract=lambda out: [row["id"] for row in out if row["unusual"]])
    own.expect(marks, "wrong-alarm", [ids[attack]])
    if rng.random() < 0.5:
        own.change("erase", ids[attack], "--yes")
    normal = own.read("cat", "last-normal", "night", "--source", own.source)
    own.expect(normal, "wrong-last-normal", str(attack - 1))
    return 1
