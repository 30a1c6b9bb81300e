"""Listings show each lock that was granted, and no other: M36."""
from checker.judge.history import History, acts_until, done, under_locking_policy
from checker.rig.record import Event


def may_act_between(locks: list[Event], start: float, end: float) -> bool:
    return any(lock["t0"] < end and acts_until(lock) > start for lock in locks)


def first_fault_of_dates(h: History, id: str) -> tuple[str, Event, str] | None:
    made, locks = h.origin[id], h.tried("lock", id)
    governed = under_locking_policy(made)
    settled_date, settled_at = "", 0.0  # the latest date that a listing showed while no lock was being asked for
    previous: tuple[Event, str] | None = None
    for e, row in sorted(h.shown[id], key=lambda seen: float(seen.listing["t1"])):
        date = row.lock_date
        if e["t0"] > settled_at and date < settled_date:
            return "lock-date-went-back", e, f"{id}: {settled_date} to {row.locked_until}"
        if governed:
            continue
        if date and not made["lock"] and not locks and len(h.family(made)) == 1:
            return "refused-change-done", e, f"{id} has a lock that nobody was granted"
        if not row.saved:
            continue
        if date > settled_date and not may_act_between(locks, e["t0"], e["t1"]):
            settled_date, settled_at = date, e["t1"]
        if previous and previous[0]["t1"] < e["t0"] and date > previous[1]:
            if not may_act_between(locks, previous[0]["t0"], e["t1"]):
                return "lock-grew-unasked", e, f"{id}: {previous[1]} to {date}"
        previous = e, date
    return None


def dates(h: History) -> None:
    for id in h.origin:
        fault = first_fault_of_dates(h, id)
        if fault:
            h.violation(*fault)
        for lock in done(h.on["lock", id]):
            granted = lock["out"]["locked_until"][:19]
            lacking = [e for e, row in h.shown[id] if lock["t1"] < e["t0"] and row.lock_date < granted]
            if lacking:
                h.violation("lock-forgotten", lacking[0], id)


def dates_never_fall(h: History) -> None:
    """Covers the locks of policies, and the time in which other locks are asked for.

    A date that nobody was yet told of may reach one site before the other, but no one site goes back on it.
    """
    for id, made in h.origin.items():
        seen = [(e, row.lock_date) for e, row in h.shown[id]]
        for date in {date for _, date in seen if date}:
            having = [e for e, shown in seen if shown >= date]
            first = min(e["t1"] for e in having)
            locks = [lock for lock in h.tried("lock", id) if lock["t0"] < first]
            answered = all(lock["rc"] == 0 and lock["t1"] <= first for lock in locks)
            lacking = [e for e, shown in seen if shown < date and e["t0"] > first + (0 if answered else 2)]
            one_site = any(e["site"] and e["site"] == o["site"] and o["t1"] < e["t0"] for e in lacking for o in having)
            if lacking and (one_site or (answered and not under_locking_policy(made))):
                h.violation("lock-date-fell", lacking[0], f"{id}: below {date}")


def refusals(h: History) -> None:
    """M3: exit 3 needs a lock or a hold."""
    for e in h.ops("erase", "redact", "lock"):
        made = h.origin.get(e["id"])
        if e["rc"] != 3 or not made or made["lock"] or under_locking_policy(made):
            continue
        if e["op"] == "lock":
            kind, causes = "lock-refused-without-lock", h.tried("lock", e["id"])
        else:
            kind, causes = "refused-without-lock", h.source_holds(made["source"])
            causes += [cause for id in h.family(made) for cause in h.tried("lock", id) + h.tried("hold", id)]
        if not any(cause["t0"] < e["t1"] for cause in causes):
            h.violation(kind, e, e["id"])


CHECKS = (dates, dates_never_fall, refusals)
