"""What one site does while the other is away: parked backups, holds, revocations and "job run", which all exit 9.

Once the cluster is healthy again, History counts a parked backup as saved, and such a hold as standing at both sites.
The other checks then apply to them as to any.
"""
import math
from datetime import datetime

from checker.judge.history import History, command, done, earliest, has_reached
from checker.rig.record import MAX_SKEW, ONE_SITE, UNIT, Event, Row

NOTICED = 10  # seconds after which a site must know that the other is away
PROMPT = 7  # seconds: half of the time for which a client tries before it gives up on a site
LONE_RUN_LEVEL = 4

ENTRY_BYTES = 128  # the most that one small file adds to a backup's list of files


def asks_for_run(e: Event) -> bool:
    return e["op"] == "job" and "run" in e["argv"]


def may_act_alone(e: Event) -> bool:
    return e["op"] in ("hold", "hold-source", "revoke") or asks_for_run(e) or "--park" in e["argv"]


def lone_runs_begin(h: History) -> float:
    """When one site must begin to take "job run": at once, unless the cluster starts below the level that has that."""
    if any(e["out"] and e["out"].get("level", LONE_RUN_LEVEL) < LONE_RUN_LEVEL for e in h.by["verdict"]):
        return earliest(e["t1"] for e in done(h.by["upgrade"]))
    return -math.inf


def exits(h: History) -> None:
    for e in h.requests:
        if e.get("alone") and not may_act_alone(e):
            h.violation("wrong-exit-code", e, command(e))
        elif e.get("alone") and h.only_mild_during(e):
            h.violation("needless-exit-9", e, command(e))
    alone = [e for e in h.requests if e.get("alone")]
    safe = sum(not h.may_be_lost(e) for e in alone)
    h.figures.append(f"{len(alone)} requests exited 9, and {safe} of them at a site that then kept its disks")


def whole_site_carries_on(h: History) -> None:
    lone_runs = lone_runs_begin(h)
    for e in h.requests:
        if not may_act_alone(e) or e.get("struck") or e.get("doomed") or (asks_for_run(e) and e["t0"] < lone_runs):
            continue
        apart = h.separations_around(e)
        if not apart or not all(e["site"] in f["spared"] for f in h.during(e)):
            continue
        if e["rc"] == 5 and not ("id" in e and e["id"] in h.origin and h.may_go(e["id"]) < e["t1"]):
            h.violation("refused-by-lone-site", e, command(e))
        elif e.get("alone") and e["t0"] > apart[0]["t0"] + NOTICED and e["t1"] - e["t0"] > PROMPT:
            h.violation("stall-at-lone-site", e, command(e))


def lone_site_approves_recovery(h: History) -> None:
    """A site that is alone asks for an approval, takes it and honours it. No other asks alone."""
    for e in h.ops("recovery-issue", "lone-grant"):
        if e.get("unapproved") and e["rc"] == 0 and h.separations_around(e):
            h.violation("acted-without-approval", e, command(e))
        asks_alone = f"Only {e['site']} has the request" in e["err"]
        if asks_alone and h.only_mild_during(e):
            h.violation("needless-error", e, command(e))
        if e["rc"] == 8 and "approval grant" in e["err"] and not asks_alone and h.separations_around(e):
            h.violation("refused-by-lone-site", e, command(e))
        if "asked_alone" in e and e["rc"] != 0:
            span = {**e, "t0": e["asked_alone"]}
            if h.separations_around(span) and all(e["site"] in f["spared"] for f in h.during(span)):
                h.violation("refused-by-lone-site", e, command(e))


def parked_backups(h: History) -> None:
    for made in (e for e in h.by["backup"] if e["rc"] == ONE_SITE):
        id = made["out"]["id"]
        early = [e for e, _ in h.shown[id] if e["t1"] < h.counts_from(made)]
        if early:
            h.violation("parked-backup-listed", early[0], id)
        if not keeps_its_date(h, id, made):
            h.violation("date-changed", made, id)
        if not h.may_be_lost(made):
            stays_at_its_site(h, id, made)


def is_ahead(h: History, date: str, moment: float) -> bool:
    """Whether a date was still in the future at a moment of the record."""
    true_date: float = h.by["begin"][0]["wall"] + moment - h.zero
    return datetime.fromisoformat(date.replace("Z", "+00:00")).timestamp() > true_date + MAX_SKEW


def keeps_its_date(h: History, id: str, made: Event) -> bool:
    """Only a date from a fast clock may change, only at the commit, and only to one that has passed."""
    parked = {row.created for e in done(h.by["parked"]) for row in e["out"] if row.id == id}
    committed = {row.created for _, row in h.shown[id]}
    if len(parked | committed) <= 1:
        return True
    if len(parked) > 1 or len(committed) > 1:
        return False
    first_listed = earliest(listing["t1"] for listing, _ in h.shown[id])
    return is_ahead(h, parked.pop(), made["t1"]) and not is_ahead(h, committed.pop(), first_listed)


def stays_at_its_site(h: History, id: str, made: Event) -> None:
    pairs = [e for e in h.lists if "parked" in e and e["parked"]["t0"] > made["t1"]]
    signs = [e for e in pairs if id not in e["ids"] and id not in e["parked"]["ids"]]
    signs += [e for e in h.on["restore", id] if e["rc"] == 4 and e["t0"] > made["t1"]]
    signs = [e for e in signs if e["site"] == made["site"] and e["t1"] < h.may_go(id)]
    if signs:
        h.violation("parked-backup-missing", signs[0], id)


def listings(h: History) -> None:
    reported = set()
    for e in done(h.by["parked"]):
        for row in (row for row in e["out"] if row.id in h.origin and row.id not in reported):
            kind = kind_of_wrong_row(h, e, row) if row.state == "parked" else "parked-backup-listed"
            if kind:
                h.violation(kind, e, f"{row.id} is {row.state}")
                reported.add(row.id)


def kind_of_wrong_row(h: History, e: Event, row: Row) -> str | None:
    id, made = row.id, h.origin[row.id]
    if row.damaged and not h.may_be_lost(made):
        return "listed-as-damaged"
    if made["rc"] in (1, 2, 3, 4, 5, 8) and made["t1"] < e["t0"]:
        return "failed-backup-listed"
    if any(removal["t1"] < e["t0"] for removal in h.removals(id)):
        return "erased-backup-listed"
    if e.get("last") or (made["rc"] == ONE_SITE and h.healthy_after(made) < e["t0"] and not h.during(e)):
        return "parked-backup-not-committed"
    return None


def parked_data_is_sent_once(h: History) -> None:
    """A backup builds on the one that its source parked just before, at the same site."""
    last: dict[str, Event] = {}
    for e in h.by["backup"]:
        before, last[e["source"]] = last.get(e["source"]), e
        if not before or not before["rc"] == e["rc"] == ONE_SITE or before["site"] != e["site"]:
            continue
        if h.counts_from(before) > e["t1"] and not h.may_be_lost(before) and not before["optional"]:
            changed = sum(file[1] for path, file in e["files"].items() if before["files"].get(path) != file)
            if e["out"]["new_bytes"] > changed + max(4 * UNIT, ENTRY_BYTES * len(e["files"])):  # the list is new too
                h.violation("M12-sent-twice", e, f"{e['out']['id']} sent {e['out']['new_bytes']} bytes for {changed}")


def revocations(h: History) -> None:
    revoked = {e["name"]: e for e in h.by["revoke"] if "name" in e}
    for e in done(h.by["probe"]):
        change = revoked[e["name"]]
        if change["rc"] == 0 or (change.get("alone") and not h.may_be_lost(change) and has_reached(change, e)):
            h.violation("revoked-accepted", e, command(e))


CHECKS = (
    exits,
    whole_site_carries_on,
    lone_site_approves_recovery,
    parked_backups,
    listings,
    parked_data_is_sent_once,
    revocations,
)
