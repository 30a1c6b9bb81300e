"""A saved backup stays until it may go, a gone one stays gone, and a failed one leaves no trace: B2 to B7, B11."""
from checker.judge.history import NEVER, History, Sighting, done, earliest, is_original, released
from checker.rig.record import ONE_SITE, Event


def failed_backups(h: History) -> None:
    for e in h.by["backup"]:
        if e.get("doomed") and e["rc"] in (0, 6):
            h.violation("failed-dump-saved", e, e["source"])
        if e["optional"] or e["rc"] not in (0, ONE_SITE):
            continue
        if e.get("incomplete"):
            h.violation("needlessly-incomplete", e, e["source"])
        if e["out"]["logical_bytes"] != sum(size for _, size in e["files"].values()):
            h.violation("wrong-size", e, e["out"]["id"])
    for id, made in h.origin.items():
        if not made.get("doomed") and made["rc"] not in (1, 2, 3, 4, 5, 8):
            continue
        seen = [(e, row.saved) for e, row in h.shown[id]] + [(e, False) for e in h.finds if id in e["ids"]]
        wrong = [e for e, saved in seen if saved or made.get("doomed") or e["t0"] > made["t1"]]
        if wrong:
            h.violation("failed-backup-listed", made, f"{id} is at {wrong[0]['site']} at {h.clock(wrong[0]['t0'])}")


def guards(h: History, id: str) -> list[tuple[str, float]]:
    """Each reason why a backup must stay: the kind of violation, and until when."""
    made, may_go = h.origin[id], h.may_go(id)
    held_up = any(e.get("struck") == "held up" for e in h.on["erase", id])
    found = [("refused-erasure-done" if held_up else "saved-backup-missing", may_go)]
    found += [("lock-broken", e["t0"] + e["length"]) for e in done(h.on["lock", id])]
    if made["lock"]:
        found.append(("lock-broken", h.counts_from(made) + made["lock"]))
    if made.get("policy_lock"):
        found.append(("policy-lock-broken", made["t0"] + made["policy_lock"]))
    found += [("hold-broken", released(hold, h.on["release", id])) for hold in done(h.on["hold", id])]
    surely_alive = max([may_go, made["t0"]] + [e["t0"] for e, row in h.shown[id] if row.saved])
    for hold in done(h.source_holds(made["source"])):
        if hold["t1"] < surely_alive < NEVER:
            found.append(("source-hold-broken", released(hold, h.by["release-source"])))
    return found


def signs_of_absence(h: History, id: str) -> list[Event]:
    """The answers that say that a saved backup is gone, the first to end first."""
    signs = [e for op in ("restore", "view", "lock", "hold", "erase") for e in h.on[op, id] if e["rc"] == 4]
    signs += [e for e in h.lists if id not in e["ids"]]
    searches = [e for e in h.finds if e["source"] == h.origin[id]["source"]]
    signs += [e for e in searches if id not in e["ids"] and h.may_go(id) > e["t1"]]
    return sorted([e for e in signs if e["t0"] > h.saved[id]] + h.removals(id), key=lambda e: float(e["t1"]))


def sightings_after(h: History, id: str, sign: Event) -> list[Sighting]:
    return [seen for seen in h.shown[id] if seen.listing["t0"] > sign["t1"] and seen.row.saved]


def without_split_redaction(h: History, id: str, signs: list[Event]) -> list[Event]:
    """Reports that one site listed a copy as committed and the other only its original. Returns the later signs."""
    made = h.origin[id]
    older = {kin for kin in h.family(made) if h.saved.get(kin, NEVER) < h.saved[id]}
    split = [e for e in signs if e["op"] == "list" and any(r.id in older and not r.saved for r in e["rows"])]
    if is_original(id, made) or not split or split[0] is not signs[0]:
        return signs
    last = max(e["t0"] for e in split)
    h.violation("redacted-copy-at-one-site", signs[0], f"{id}, for {last - h.saved[id]:.1f} s")
    return [e for e in signs if e["t0"] > last]


def without_gap_in_listings(h: History, id: str, signs: list[Event], erased: float) -> list[Event]:
    """Reports that a listing lacked a backup which came back later. Returns the other signs."""
    first = signs[0]
    back = sightings_after(h, id, first)
    if not back or first["op"] not in ("list", "find") or first["t1"] >= erased:
        return signs
    text = f"{id} of {h.origin[id]['source']}, saved at {h.clock(h.saved[id])}, is back at "
    h.violation("listing-lacks-saved-backup", first, text + h.clock(back[0].listing["t0"]))
    last = max(seen.listing["t0"] for seen in back)
    return [e for e in signs if e["t1"] > last or e["op"] not in ("list", "find")]


def stays_gone(h: History, id: str, first: Event, erased: float) -> None:
    for e, row in h.shown[id]:
        if e["t0"] > erased or (e["t0"] > first["t1"] and row.saved):
            kind = "erased-backup-listed" if e["t0"] > erased else "gone-backup-listed"
            sign = f"{first['op']} at {first['site']} found it gone at {h.clock(first['t1'])}"
            h.violation(kind, e, f"{id} is {row.state} after {sign}")
            break
    for e in h.on["restore", id]:
        if e["t0"] > erased and (e["files"] or e.get("bytes") or e["rc"] == 0):
            h.violation("erased-data-restored", e, f"{id} was erased at {h.clock(erased)}")
        elif e.get("placed", 0) > erased:
            h.violation("erased-data-placed", e, f"{id} was erased at {h.clock(erased)}")
    for e in done(h.on["view", id]):
        if e["t0"] > erased:
            h.violation(f"erased-data-read-by-{e['argv'][0]}", e, f"{id} was erased at {h.clock(erased)}")
    for e in h.finds:
        if e["t0"] > erased and id in e["ids"]:
            h.violation("erased-backup-found", e, id)


def saved_backups(h: History) -> None:
    for id in h.saved:
        signs = without_split_redaction(h, id, signs_of_absence(h, id))
        # An `erase` that exits 4 says that any earlier erasure is complete.
        erased = earliest(e["t1"] for e in h.removals(id) + [e for e in signs if e["op"] == "erase"])
        if signs:
            signs = without_gap_in_listings(h, id, signs, erased)
        if not signs:
            continue
        first = signs[0]
        for kind, until in guards(h, id):
            if first["t1"] < until:
                h.violation(kind, first, f"{id} of {h.origin[id]['source']} is gone {until - first['t1']:.2f} s early")
        stays_gone(h, id, first, erased)


def frozen_restores(h: History) -> None:
    """Restores that stood still from before an erasure until after its acknowledgement."""
    for e in h.ops("restore", "cat"):
        if "piped" not in e:
            continue
        if "bytes" in e:
            if e["bytes"] > e["piped"]:
                h.violation("erased-data-streamed", e, f"{e['bytes'] - e['piped']} bytes came after the erasure")
            continue
        late = set(e.get("after", e["files"])) - set(e["there"])
        if late:
            h.violation("erased-data-placed", e, f"{e['id']}: {sorted(late)} came after the erasure")


CHECKS = (failed_backups, saved_backups, frozen_restores)
