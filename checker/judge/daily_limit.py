"""One officer erases or redacts only so many backups in a day. Each further one needs an approval: F32."""
from checker.judge.history import NEVER, History, done, earliest, may_have_acted
from checker.rig.record import Event
from checker.rig.run import approval_asked


def is_over_limit(h: History, e: Event) -> bool:
    """`case redact` exits 6 if it meets the limit midway, as when a lock has ended since it asked."""
    refused = (e["op"], e["rc"]) in (("erase", 8), ("redact", 8), ("case-redact", 8), ("case-redact", 6))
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


def unapproved(h: History) -> list[Event]:
    """An approval covers each command whose refusal named its request."""
    granted = {e["argv"][-1]: e["t0"] for e in reversed(h.by["grant"]) if may_have_acted(e)}  # the first of each
    asked = [(granted.get(approval_asked(e), NEVER), e) for e in h.requests if is_over_limit(h, e)]
    removals = [e for e in done(h.ops("erase", "redact")) if e["who"] == "compliance" and e["t1"] < day_may_end(h)]
    return [e for e in removals if not any(at < e["t1"] and reaches(h, refusal, e["id"]) for at, refusal in asked)]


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


CHECKS = (daily_limit,)
