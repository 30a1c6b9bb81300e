"""One officer erases or redacts only so many backups in a day. Each further one needs an approval: F32."""
from checker.judge.history import NEVER, History, done, earliest, may_have_acted
from checker.rig.record import Event
from checker.rig.run import approval_asked


def is_over_limit(h: History, e: Event) -> bool:
    """`case redact` exits 6 if it meets the limit midway, as when a lock has ended since it asked."""
    midway = (e["op"], e["rc"]) == ("case-redact", 6) and "redacted 0 backups" not in e["err"]
    refused = midway or e["op"] in ("erase", "redact", "case-redact") and e["rc"] == 8
    return bool(h.by["daily-limit"] and refused and "beyond the limit of" in e["err"])


def reaches(h: History, request: Event, id: str) -> bool:
    if request["op"] != "case-redact":
        return bool(request["id"] == id)
    made = h.origin.get(id)
    return not made or made["source"].startswith("rec-") and request["path"] in made["files"]


def first_counted(h: History, id: str) -> float:
    requests = h.on["erase", id] + h.on["redact", id] + h.by["case-redact"]
    return earliest(e["t0"] for e in requests if reaches(h, e, id))


def day_may_end(h: History) -> float:
    """A wrong clock can end the day only if the first site has lost its running time too."""
    losses = [f for f in h.by["fault"] if "east" in f.get("lost_disks", ())]
    return max(earliest(f["t0"] for f in losses), earliest(f["t0"] for f in h.skews_before(NEVER)))


def first_grants(h: History) -> dict[str, float]:
    return {e["argv"][-1]: e["t0"] for e in reversed(h.by["grant"]) if may_have_acted(e)}


def unapproved(h: History) -> list[Event]:
    """An approval covers each command whose refusal named its request."""
    granted = first_grants(h)
    asked = [(granted.get(approval_asked(e), NEVER), e) for e in h.requests if is_over_limit(h, e)]
    removals = [e for e in done(h.ops("erase", "redact")) if e["who"] == "compliance" and e["t1"] < day_may_end(h)]
    return [e for e in removals if not any(at < e["t1"] and reaches(h, refusal, e["id"]) for at, refusal in asked)]


def uses_of_approvals(h: History) -> None:
    """An approval serves for no more backups than its request says. Each is charged to the first with room for it."""
    granted = first_grants(h)
    refusals = [e for e in h.requests if is_over_limit(h, e) and approval_asked(e) in granted]
    room = {approval_asked(e): backups_asked_for(e) for e in refusals}
    refusals.sort(key=lambda e: bool(e["op"] == "case-redact"))  # a request for one backup serves no other
    removals = {e["id"]: e for e in done(h.ops("erase", "redact")) if e["who"] == "compliance"}
    spent = earliest(e["t1"] for e in h.ops("erase", "redact") if is_over_limit(h, e))
    for id, e in removals.items():
        fitting = [approval_asked(r) for r in refusals if granted[approval_asked(r)] < e["t1"] and reaches(h, r, id)]
        if not fitting or first_counted(h, id) <= spent or e["t1"] >= day_may_end(h):
            continue
        with_room = [request for request in fitting if room[request] > 0]
        if with_room:
            room[with_room[0]] -= 1
        else:
            h.violation("approval-used-twice", e, id)


def backups_asked_for(refusal: Event) -> int:
    return int(refusal["err"].partition("erase or redact ")[2].split()[0].replace(",", ""))


def daily_limit(h: History) -> None:
    for limit in h.by["daily-limit"]:
        free = unapproved(h)
        count = len({e["id"] for e in free})
        if count > limit["backups"]:
            h.violation("erased-beyond-limit", free[-1], f"{count} backups")
        refusals = [e for e in h.ops("erase", "redact") if is_over_limit(h, e)]
        spent = earliest(e["t1"] for e in refusals)
        for e in free:
            if first_counted(h, e["id"]) > spent or any(r["id"] == e["id"] and r["t1"] < e["t0"] for r in refusals):
                h.violation("erased-beyond-limit", e, e["id"])
        h.figures.append(f"{count} backups were removed without an approval, and {len(refusals)} requests needed one")


CHECKS = (daily_limit, uses_of_approvals)
