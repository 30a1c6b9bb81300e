"""Clients that list, clean up and inspect."""
import json
import os
import random
from typing import Any

from checker.rig import files
from checker.rig.run import ANY, Run


def lister(run: Run, rng: random.Random, site: str) -> float:
    run.listing(site if rng.random() < 0.8 else None)
    return 0.5


def cleaner(run: Run, rng: random.Random) -> float:
    run.call("gc", "gc", "--wait", who="admin")
    return rng.random() * 3


def inspector(run: Run, rng: random.Random) -> float:
    run.ask("inspect", *rng.choice(("check", "check --read-data", "audit verify")).split(), site=rng.choice(ANY))
    return 5


def trail_follower(run: Run, rng: random.Random) -> float:
    """M102: the audit trails continue from an earlier check."""
    path = f"{run.work}/since.json"
    flags = ["--since", path] if os.path.exists(path) else []
    verified = run.ask("inspect", "audit", "verify", *flags, site=rng.choice(ANY))
    if verified["rc"] in (0, 1) and verified["out"] and rng.random() < 0.5:
        files.write(path, json.dumps(verified["out"]))
    return 4


def watcher(run: Run, rng: random.Random) -> float:
    def extract(out: Any) -> Any:
        packs = {kind: [site[f"{kind}_packs"] for site in out["sites"]] for kind in ("lost", "wide")}
        return dict(verdict=out["verdict"], problems=out["problems"][:3], level=out["format_level"], **packs)

    run.ask("verdict", "status", who="auditor", site=rng.choice(ANY), extract=extract)
    return 1
