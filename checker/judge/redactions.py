"""A redaction swaps a backup for one copy, and a closed case leaves no file behind: M50 to M53."""
from checker.judge.history import History, done, earliest, is_original
from checker.rig.record import Event


def first_by_path(events: list[Event]) -> dict[str, Event]:
    return {e["path"]: e for e in reversed(done(events))}


def exactly_one_is_listed(h: History, ids: set[str], made: Event) -> None:
    until = min(h.expires(made), earliest(e["t0"] for id in ids for e in h.tried("erase", id)))
    if len(ids) == 1 and h.may_go(min(ids)) >= until:  # nobody tried to redact it, so lives.py covers it
        return
    none = [e for e in h.lists if made["t1"] < e["t0"] and e["t1"] < until and not ids & e["ids"]]
    if none and made["rc"] == 0:
        h.violation("redaction-lost-backup", none[0], f"neither {made['out']['id']} nor a copy is listed")
    several = [e for e in h.lists if len(ids & e["ids"]) > 1]
    if several:
        states = sorted((row.id, row.state) for row in several[0]["rows"] if row.id in ids)
        h.violation("backup-listed-twice", several[0], f"{states} of {made['source']}")


def families(h: History) -> None:
    for ids in list(h.families.values()):
        made = h.origin[min(ids)]
        exactly_one_is_listed(h, ids, made)
        for erasure in done(h.on["erase", made["out"]["id"]]) if made["rc"] == 0 else ():
            for id in ids - {erasure["id"]}:
                if any(e["t0"] > erasure["t1"] and row.saved for e, row in h.shown[id]):
                    h.violation("copy-outlives-erasure", erasure, f"{erasure['id']} is erased, and its copy {id} stays")
        redacted = made["source"].startswith("rec-") or any(h.tried("redact", id) for id in ids)
        if len(ids) > 1 and not redacted:
            h.violation("backup-made-twice", made, sorted(ids))
        if len({row.created for id in ids for _, row in h.shown[id] if row.saved}) > 1:
            h.violation("date-changed", made, sorted(ids))


def live_backups_are_found(h: History) -> None:
    for e in h.by["redact"]:
        made = h.origin.get(e["id"])
        if e["rc"] == 4 and made and is_original(e["id"], made) and e["path"] in made["files"]:
            if h.may_go(e["id"]) > e["t1"]:
                h.violation("live-backup-denied", e, e["id"])


def closed_cases(h: History) -> None:
    closed = first_by_path(h.by["case-close"])
    for e in h.finds:
        for id, source, path, _ in e["out"]:
            if source.startswith("rec-") and path in closed and e["t0"] > closed[path]["t1"]:
                h.violation("closed-case-left-data", closed.pop(path), f"{id} has {path} at {h.clock(e['t0'])}")


def redacted_files_stay_gone(h: History) -> None:
    copies = [e for e in done(h.by["redact"]) if e["out"]["replacement"]]
    lacks = {e["out"]["replacement"]["id"]: e["path"] for e in copies}
    closed, redacted = first_by_path(h.by["case-close"]), first_by_path(h.by["case-redact"])
    for e in h.by["restore"]:
        id, made = e["id"], h.origin.get(e["id"])
        if lacks.get(id) in e["files"]:
            h.violation("redacted-data-restored", e, f"{id} {lacks[id]}")
        if not made or not made["source"].startswith("rec-"):
            continue
        for path in e["files"]:
            if path in closed and e["t0"] > closed[path]["t1"]:
                h.violation("redacted-data-restored", e, f"{id} {path}")
            elif path in redacted and e["t0"] > redacted[path]["t1"]:
                if made["rc"] == 0 and made["t1"] < redacted[path]["t0"]:
                    h.violation("case-redact-left-data", e, f"{id} {path}")


CHECKS = (families, live_backups_are_found, closed_cases, redacted_files_stay_gone)
