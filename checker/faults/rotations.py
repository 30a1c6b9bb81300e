"""With --rotate: the master secret is changed again and again. The next faults strike while keys are wrapped anew."""
import shutil

from checker.faults import disks
from checker.faults.fault import Fault
from checker.rig.record import SITES


def rotate_secret(f: Fault) -> None:
    """Begins a rotation, or ends the last. What the file made before the first must then be refused."""
    run, secrets = f.run, f"{f.cluster.dir}/dev-cluster.json"
    copy, thief = f"{run.work}/copied-secrets.json", f"thief-{f.rng.getrandbits(40):x}"
    if not run.rotated:
        shutil.copy(secrets, copy)
    disks.accept(run)
    rotation = run.persist(lambda: run.call("rotate", "secret", "rotate", "--secrets", secrets, "--no-wait"))
    if not run.demand(rotation["rc"] == 0, "rotation-failed", rotation):
        return
    run.rotated = True
    flags = ("--role", "restore", "--secrets", copy, "--out", f"{run.work}/{thief}.json")
    if run.call("forge", "credential", "issue", thief, *flags, who=thief, doomed=True, refusable=True)["rc"] == 0:
        for site in SITES:
            run.call("forbidden", "list", "--brief", who=thief, site=site, cache="spare", revoked=True)
        run.revoked.append(thief)
