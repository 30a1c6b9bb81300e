"""A restore gives the bytes that were saved, and either site gives them alone: B1, B2, M56 to M62."""
from checker.judge.errors import called_damaged, in_doubt, lost_while_parked
from checker.judge.history import History, command, done, is_original
from checker.rig.record import Event


def may_lack(h: History, e: Event, made: Event) -> set[str]:
    """The paths that were deleted while the backup ran, or that a redaction may have taken from a copy."""
    redactions = [] if is_original(e["id"], made) else h.ops("redact", "case-redact")
    return set(made["optional"]) | {r["path"] for r in redactions if r["t0"] < e["t1"]}


def in_place(h: History, e: Event, made: Event) -> None:
    removed = set(e["before"]) - set(e["after"])
    deletes = "--delete" in e["argv"]
    if (removed & set(made["files"])) - may_lack(h, e, made) if deletes else removed:
        h.violation("overwrite-removed-files", e, f"{e['id']} {sorted(removed)[:5]}")
    if e["rc"] != 0:
        return
    extra = set(e["after"]) - set(made["files"])
    if deletes and extra:
        h.violation("delete-left-files", e, f"{e['id']} {sorted(extra)[:5]}")
    hidden = [name for name in e["left"] if name.startswith(".lockvault-")]
    if hidden:
        h.violation("restore-left-files", e, f"{e['id']} {hidden}")


def failure(h: History, e: Event, made: Event) -> None:
    id = e["id"]
    if e["rc"] == 4:  # lives.py judges whether it could have gone
        if e.get("left") and "before" not in e:
            h.violation("restore-left-files", e, f"{id} {e['left']}")
    elif e["rc"] == 1 and e.get("struck") != "SIGINT":
        if not lost_while_parked(h, e):
            h.violation("restore-called-damaged" if called_damaged(e) else "restore-exit-1", e, id)
    elif in_doubt(h, e):
        pass  # errors.py reports it
    elif e.get("final"):
        h.violation("one-site-cannot-restore", e, id)
    elif "since" in e and made["rc"] == 0 and made["t0"] > e["since"]:
        h.violation("saved-at-one-site", e, f"{id} began {made['t0'] - e['since']:.2f} s after this site's start")
    elif "since" in e and e["listed"]:
        h.violation("listed-after-three-lost-disks" if e.get("three_disks_lost") else "listed-before-copied", e, id)


def contents(h: History) -> None:
    for e in h.by["restore"]:
        made = h.origin.get(e["id"])
        if not made:
            continue
        digests = {path: digest for path, (digest, _) in made["files"].items()}
        for path, digest in e["files"].items():
            if digests.get(path) != digest:
                h.violation("wrong-bytes", e, f"{e['id']} {path}")
        if "before" in e:
            in_place(h, e, made)
        if e["rc"] != 0:
            failure(h, e, made)
            continue
        got = e.get("after", e["files"])
        lacking = {path for path, digest in digests.items() if got.get(path) != digest} - may_lack(h, e, made)
        if lacking:
            h.violation("files-missing", e, f"{e['id']} {sorted(lacking)[:5]}")


def views(h: History) -> None:
    for e in done(h.by["view"]):
        if not e["right"]:
            h.violation("wrong-bytes", e, command(e))


CHECKS = (contents, views)
