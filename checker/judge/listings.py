"""Listings are in order, and `latest` and `recover` take the newest backup: M18, M65, M69."""
from checker.judge.history import History, done
from checker.rig.record import ONE_SITE, Event, Row


def nothing_is_damaged(h: History) -> None:
    for id, sightings in h.shown.items():
        damaged = [e for e, row in sightings if row.damaged]
        if damaged:
            h.violation("listed-as-damaged", damaged[0], id)


def oldest_first(h: History) -> None:
    """No row comes after one whose backup began over 2 s after it was acknowledged, and has a later date too.

    It is reported once for each fault of the clocks.
    """
    reported = set()
    for e in h.lists:
        newest: Row | None = None
        newest_began = 0.0
        for row in e["rows"]:
            made = h.origin.get(row.id)
            if not made or made.get("repeat"):
                continue
            ended_before = made["rc"] in (0, ONE_SITE) and made["t1"] + 2 < newest_began
            if newest and ended_before and row.created[:19] < newest.created[:19]:
                skews = len(h.skews_before(made["t1"]))
                if skews not in reported:
                    text = f"{row.id} of {row.created} comes after {newest.id} of {newest.created}"
                    h.violation("not-oldest-first", e, text)
                reported.add(skews)
            if made["t0"] > newest_began:
                newest, newest_began = row, made["t0"]


def lowest_latest(h: History, source: str, e: Event) -> int:
    """The serial number of the last backup that was saved before a request and cannot have gone."""
    earlier = [made for made in done(h.by["backup"]) if made["source"] == source and made["t1"] < e["t0"]]
    return max((made["serial"] for made in earlier if h.may_go(made["out"]["id"]) > e["t1"]), default=0)


def latest(h: History) -> None:
    for e in h.by["latest"]:
        says_none = e["rc"] == 4 and ("no backup" in e["err"] or "has none" in e["err"])
        lowest = lowest_latest(h, e["source"], e)
        if (e["rc"] == 0 or says_none) and e["serial"] < lowest:
            h.violation("latest-is-stale", e, f"{e['source']} gave {e['serial']}, not {lowest}")


def recoveries(h: History) -> None:
    for e in h.by["restore"]:
        made = h.origin.get(e["id"])
        if "recovered" in e and made:
            if made["source"] != e["recovered"] or made["serial"] < lowest_latest(h, made["source"], e):
                h.violation("latest-is-stale", e, f"recover gave {e['id']} for {e['recovered']}")
    for e in done(h.by["recover"]):
        if sorted(part["source"] for part in e["out"]["sources"] if part["state"] == "done") != e["sources"]:
            h.violation("recovery-incomplete", e, e["sources"])


CHECKS = (nothing_is_damaged, oldest_first, latest, recoveries)
