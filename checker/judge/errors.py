"""No client sees an error while each cell lacks two nodes at most, and one whole site answers every read: M67, M79."""
from checker.judge.daily_limit import is_over_limit
from checker.judge.history import History, command, done, is_original, may_have_acted, stands_during, unknown
from checker.judge.logs import awaits_commit
from checker.rig.record import ONE_SITE, SITES, Event

ONE_SITE_OPS = "restore list parked latest find recover holds use probe recovery-issue serve view".split()
BACKUP_OPS = ("backup", "save", "twice", "once", "log")
POLICY_OPS = ("policy-set", "policy-remove", "policy-reg")
SETTLED = 180  # seconds after which docs/promises.md calls an unknown outcome settled
# The reasons for which exit 1 is an answer.
ANSWERS = {
    "case-close": ("its paths may still be in", "it has just gained paths or a backup", '" is closed'),
    "case-open": ("already",),  # a repeat after exit 6
}


def doubted(e: Event) -> str:
    return str(e["err"].partition("this site has removed backup ")[2][:32])


def in_doubt(h: History, e: Event) -> bool:
    """Whether a site refused to read a backup whose removal it alone had logged, while the other site was away."""
    id = doubted(e)
    return e["rc"] == 5 and id in h.origin and h.may_go(id) < e["t1"] and not h.only_mild_during(e)


def is_guarded(h: History, id: str, e: Event) -> bool:
    """Whether a lock or a hold stood from before a request until after it."""
    made = h.origin[id]
    lock_ends = [lock["t0"] + lock["length"] for lock in done(h.on["lock", id]) if lock["t1"] < e["t0"]]
    lock_ends.append(made["t0"] + max(made["lock"] or 0, made.get("policy_lock", 0)))
    return e["t1"] < max(lock_ends) or any(stands_during(hold, h.on["release", id], e) for hold in h.on["hold", id])


def kind_of_doubt(h: History, e: Event) -> str:
    """Only the last kind is a known limit. In the other two, the site logged a removal that must not happen."""
    id = doubted(e)
    if is_guarded(h, id, e):
        return "guarded-backup-in-doubt"
    if any(listing["t0"] > e["t1"] and row.state == "committed" for listing, row in h.shown[id]):
        return "live-backup-refused-in-doubt"
    return "read-refused-in-doubt"


def had_a_rival(h: History, e: Event) -> bool:
    """Whether another client's change of the policies may have taken effect while this request ran."""
    others = [other for other in h.ops(*POLICY_OPS) if other is not e and may_have_acted(other)]
    return any(o["t0"] < e["t1"] and e["t0"] < o["t1"] + (SETTLED if unknown(o) else 0) for o in others)


def called_damaged(e: Event) -> bool:
    return e["op"] == "restore" and e["rc"] == 1 and ("damaged" in e["err"] or "lost" in e["err"])


def lost_while_parked(h: History, e: Event) -> bool:
    """Whether a restore found damage after the site had lost over two disks of a cell, and before the commit."""
    made = h.origin.get(e["id"]) if called_damaged(e) else None
    if not made or made["rc"] != ONE_SITE or not is_original(e["id"], made):
        return False
    committed = any(row.saved and listing["t0"] < e["t1"] for listing, row in h.shown[e["id"]])
    return h.may_be_lost(made, by=e["t1"]) and not committed


def expected(h: History, e: Event) -> bool:
    """Whether the checker asked for this error, or another check judges it."""
    op, err = e["op"], e["err"]
    if e.get("doomed") or e.get("struck") or lost_while_parked(h, e) or is_over_limit(h, e) or awaits_commit(h, e):
        return True
    if op in ("must", "heal", "reshape") or "since" in e or e.get("final"):
        return True
    if e["rc"] == 1 and (op == "inspect" or any(reason in err for reason in ANSWERS.get(op, ()))):
        return True  # answers.py judges each exit 1 of an inspection
    if op == "backup" and "quota" in err and e["source"].startswith(("quota-", "tight-")):
        return True
    if op in BACKUP_OPS and e["rc"] == 5 and "is full" in err:
        return any("headroom" in f["name"] for f in h.during(e))
    if e.get("revoked") and "connection refused" in err:  # nobody tells a revoked client where a replaced site is
        return True
    torn_down = not h.by["end"] and e["t1"] > max((f["t1"] for f in h.by["fault"]), default=0)
    return torn_down


def kind_of_error(h: History, e: Event) -> str | None:
    if in_doubt(h, e):
        return kind_of_doubt(h, e)
    if expected(h, e):
        return None
    if "policies have changed meanwhile" in e["err"]:
        return None if had_a_rival(h, e) else "needless-policy-clash"
    if "was being closed while this backup ran" in e["err"]:
        return "backup-failed-by-case" if h.only_mild_during(e) else None
    if h.only_mild_during(e):
        return "needless-error"
    whole = [site for site in SITES if all(site in f["spared"] for f in h.during(e))]
    if e["op"] in (*ONE_SITE_OPS, "s3-read") and (e["site"] in whole if e["site"] else whole):
        return "read-refused-by-whole-site"
    return "fault-gave-exit-1" if e["rc"] == 1 else None


def errors(h: History) -> None:
    for e in h.requests:
        kind = kind_of_error(h, e) if e["rc"] in (1, 5, 6) else None
        if kind:
            h.violation(kind, e, command(e)[:120])


CHECKS = (errors,)
