"""Runs the steps that are named, or all. Exits 1 if an expectation fails."""
import os
import shutil
import subprocess
import sys
import tempfile
import traceback

from checker.aimed import backups, erasure, installation, monitoring, nodes, old_machines, postgres, restores
from checker.aimed import retention, upgrade
from checker.aimed.bench import Cluster, Step, expect, failures

MODULES = (backups, restores, retention, erasure, nodes, old_machines, installation, monitoring, upgrade, postgres)


def run(step: Step, binary: str) -> None:
    work = tempfile.mkdtemp(prefix=f"aimed-{step.name}-")
    os.chmod(work, 0o755)
    os.chdir(work)
    os.environ.update(XDG_CACHE_HOME=f"{work}/cache", XDG_STATE_HOME=f"{work}/state")
    try:
        step.function(Cluster("cluster", binary, *step.flags))
    except Exception:
        expect("rig", False, step.name, traceback.format_exc())
    finally:
        subprocess.run([binary, "dev", "down", "--dir", "cluster"], capture_output=True)
        os.chdir("/")
        shutil.rmtree(work, ignore_errors=True)


def main() -> int:
    steps = {value.name: value for module in MODULES for value in vars(module).values() if isinstance(value, Step)}
    if not set(sys.argv[1:]) <= set(steps):
        sys.exit(f"the steps are: {' '.join(steps)}")
    for name in sys.argv[1:] or steps:
        run(steps[name], os.environ["LOCKVAULT_BIN"])
    print(f"{len(failures)} expectations failed", *sorted(set(failures)))
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
