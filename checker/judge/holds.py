"""Every answer shows the legal holds that stand, and none that was released or refused: M38, M39."""
from checker.judge.history import History, covers, done, earliest, may_have_acted, stands_during, unknown
from checker.rig.record import REUSED_HOLD, Event


def surely_released(hold: Event, releases: list[Event], before: float) -> bool:
    if unknown(hold) and hold["name"] == REUSED_HOLD:  # it may have acted after the release
        return False
    return any(r["name"] == hold["name"] and hold["t1"] < r["t0"] and r["t1"] < before for r in done(releases))


def holds_on_backups(h: History) -> None:
    for id, made in h.origin.items():
        holds, releases = h.tried("hold", id), h.on["release", id]
        on_source = {hold["name"] for hold in h.source_holds(made["source"])}
        for e, row in h.shown[id]:
            for name in set(row.holds) - on_source:
                placed = [hold for hold in holds if hold["name"] == name and hold["t0"] < e["t1"]]
                if not placed:
                    h.violation("refused-change-done", e, f"{id} has the hold {name}")
                elif all(surely_released(hold, releases, e["t0"]) for hold in placed):
                    h.violation("released-hold-listed", e, f"{id} {name}")
            for hold in holds:
                if hold["name"] not in row.holds and stands_during(hold, releases, e):
                    h.violation("hold-forgotten", e, f"{id} {hold['name']}")


def holds_on_sources(h: History) -> None:
    for hold in h.by["hold-source"]:
        name = hold["name"]
        releases = [r for r in h.by["release-source"] if r["name"] == name]
        for e in done(h.by["holds"]):
            if name not in e["out"]:
                if stands_during(hold, releases, e):
                    h.violation("hold-forgotten", e, f"{name} on {hold['sources']}")
            elif not may_have_acted(hold):
                h.violation("refused-change-done", hold, f"the hold {name} on {hold['sources']}")
            elif e["t0"] > earliest(r["t1"] for r in releases if r["rc"] in (0, 4)):
                h.violation("released-hold-listed", e, f"{name} on {hold['sources']}")
        gone = earliest(r["t1"] for r in done(releases))
        for e in h.lists:
            shown = {name in row.holds for row in e["rows"] if covers(hold["sources"], row.source)}
            if False in shown and stands_during(hold, releases, e):
                h.violation("source-hold-not-listed", e, name)
            if True in shown and e["t0"] > gone:
                h.violation("released-source-hold-listed", e, f"{name}, released {e['t0'] - gone:.1f} s before")


def answers(h: History) -> None:
    """A refusal names no hold that was released, and a release finds each hold that stands."""
    for e in h.ops("erase", "redact"):
        name = e["err"].partition('legal hold "')[2].partition('"')[0]
        if e["rc"] == 3 and name != REUSED_HOLD:
            releases = done(h.on["release", e["id"]] + h.by["release-source"])
            if any(r["name"] == name and r["t1"] < e["t0"] for r in releases):
                h.violation("refused-for-released-hold", e, name)
    for e in h.ops("release", "release-source"):
        holds = h.on[e["op"].replace("release", "hold"), e.get("id", "")]
        releases = h.on[e["op"], e.get("id", "")]
        if e["rc"] == 4 and any(hold["name"] == e["name"] and stands_during(hold, releases, e) for hold in holds):
            h.violation("standing-hold-denied", e, e["name"])


CHECKS = (holds_on_backups, holds_on_sources, answers)
