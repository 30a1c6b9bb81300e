"""A source of patients' files that saves snapshots of its folder with --as."""
import os
import random
import shutil

from checker.clients.backups import shared
from checker.clients.patients import Ward
from checker.rig import files
from checker.rig.mishaps import mishap
from checker.rig.record import UNIT
from checker.rig.run import ANY, Run
from checker.rig.source import Source


def snapshots(run: Run, rng: random.Random, ward: Ward, source: Source) -> float:
    """Copies stand in for snapshots. Their files all have one date, and a changed one may have its old inode too.

    Cases must find the patients' files under their live names, and so take none of them for a lookalike.
    """
    copy = f"{source.top}-snapshot-{rng.randrange(2)}"
    with ward.mutex:
        own = (f"{source.name}/{source.serial}", UNIT * 20)
        source.fill({**shared(run, rng, 1), "own/secret": own, **ward.files(4)})
        source.remove(f"patients/{ward.first}")  # that case might close before this backup has begun
        shutil.copytree(source.top, copy)
    for path in files.contents(copy):
        os.utime(f"{copy}/{path}", (1e9, 1e9))
    made = source.save(rng, "--as", source.top, stream=[copy], keep=20, **mishap(rng, 0.1))
    shutil.rmtree(copy)
    if made["rc"] == 0:
        listed = run.ask(
            "use", "list", who=source.name, site=rng.choice(ANY), extract=lambda out: [row["top"] for row in out]
        )
        run.demand(set(listed["out"] or ()) <= {source.top, None}, "snapshot-has-own-name", listed, listed["out"])
    return rng.random() * 2
