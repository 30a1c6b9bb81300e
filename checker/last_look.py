"""After the load: looks at everything in the healed cluster, and then at each site alone."""
import collections
import glob
import os
import random
import shutil
import time
from typing import Any

from checker.faults import disks, standing_alone
from checker.faults.fault import Fault, Stage
from checker.rig import files
from checker.rig.record import SITES, Event, now, other
from checker.rig.run import Run
from checker.rig.threads import for_each

SHORT_LOCKS = 35  # seconds within which the clients' short locks, and the solo clients' retentions, end
CLOSING = 35  # seconds within which replaced key shards go, once no node is in doubt
SLOT = 64  # bytes of one key shard on disk: see docs/formats/


def key_shards(run: Run, site: str) -> dict[str, list[str]]:
    """For each backup, the shards in the running nodes' files of keys, as node, shard number and a part of it."""
    found = collections.defaultdict(list)
    for node in run.cluster.running(site):
        for path in glob.glob(f"{node.data_dir}/keys/slots") + glob.glob(f"{node.home}/keys/*/slots"):
            data = files.read(path)
            for slot in (data[at : at + SLOT] for at in range(0, len(data), SLOT)):
                if any(slot):
                    found[slot[4:20][::-1].hex()].append(f"{node.name}/{slot[1]}/{slot[20:28].hex()}")
    return found


def shard_bytes(run: Run, site: str) -> int:
    paths = [path for node in run.cluster.running(site) for path in glob.glob(f"{node.data_dir}/shards/*.seg")]
    return sum(map(os.path.getsize, paths))


def all_rows(listing: Event) -> Any:
    return listing.get("rows"), listing.get("solo")


def await_expiries(run: Run) -> None:
    """Expiry pauses for as long as the sites were apart, which cannot be longer than the run.

    The countdown may run a little slow, so a short second wait can follow the first. Their sum has that limit.
    """
    longest = float(run.age())
    for _ in range(2):
        cleanup = run.ask("must", "gc", "--wait")
        pause = (cleanup["out"] or {}).get("put_off_seconds", 0)
        run.demand(pause <= longest, "expiry-put-off-too-long", cleanup, pause)
        time.sleep(min(pause, longest))
        longest = max(0, min(pause / 10, longest - pause))


def inventory(run: Run) -> Event:
    """What each site holds after a cleanup. It is "steady" if nothing expired while it was taken."""
    before = run.listing("east", keep_solo=True)
    run.call("must", "gc", "--wait")
    found = dict(status=run.ask("status", "status")["out"])
    found["shards"] = {site: shard_bytes(run, site) for site in SITES}
    found["keys"] = {site: key_shards(run, site) for site in SITES}
    listings = {site: run.listing(site, keep_solo=True) for site in SITES}
    found["rows"] = {site: listings[site].get("rows") or [] for site in SITES}
    found["solo"] = {site: listings[site].get("solo") or [] for site in SITES}
    after = run.listing("east", keep_solo=True)
    found["steady"] = before["rc"] == 0 and all_rows(before) == all_rows(listings["east"]) == all_rows(after)
    return found


def steady_inventory(run: Run) -> Event:
    for _ in range(6):
        found = inventory(run)
        if found["steady"]:
            break
        time.sleep(5)
    return found


def end_doubt(run: Run) -> None:
    """Accepts the disks, so that replaced key shards go. No erased key may wait for that, so it looks first."""
    if not disks.nodes_in_doubt(run):
        return
    run.record.note("doubt", **steady_inventory(run))
    run.call("must", "check", "--read-data")
    disks.accept(run)
    time.sleep(CLOSING)


def fetch_receipts(run: Run, site: str) -> None:
    path = f"{run.work}/receipt.json"
    for id in random.Random(site).sample(run.erased, min(len(run.erased), 40)):
        fetched = run.call("must", "receipt", id, site=site, parse=lambda _, out: files.write(path, out))
        if fetched["rc"] == 0:
            run.call("must", "verify-receipt", path, receipt=id)


def try_revoked(run: Run, site: str) -> None:
    def ask(name: str) -> None:
        run.call("forbidden", "list", "--brief", who=name, site=site, cache="spare", revoked=True)

    for_each(run.revoked, ask)  # at once, since those that know only a replaced site wait for it


def restore_alone(run: Run, site: str, ids: list[str]) -> None:
    """Kills the other site and two nodes of each cell, and restores everything."""
    fault, began = Fault(Stage(run), random.Random(f"{run.args.seed}/{site}"), "final", site), now()
    with fault.down(fault.at(other(site)) + fault.two_of_each_cell(site)):
        standing_alone.restore_all(run, site, ids, workers=6, final=True)
    run.heal("the end")
    run.record.note("fault", name=f"final({site})", count=0, mild=False, spared=[site], t0=began)


def take(run: Run) -> None:
    run.heal("the end")
    run.tidy_up()
    shutil.rmtree(Stage(run).image_dir, ignore_errors=True)
    time.sleep(max(SHORT_LOCKS, run.kept_until + 3 - now()))
    await_expiries(run)
    end_doubt(run)
    found = steady_inventory(run)
    run.call("must", "check", "--read-data")
    run.call("must", "audit", "verify")
    run.ask("audit", "audit", "list")
    for site in SITES:
        run.find("patients/*", site)
        run.holds(site)
        run.parked(site, last=True)
        fetch_receipts(run, site)
        try_revoked(run, site)
    for site in SITES:
        restore_alone(run, site, [row.id for row in found["rows"][site]])
    run.record.note("end", **found)
