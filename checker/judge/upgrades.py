"""An upgrade changes no format until it is finished, and is then final."""
from checker.judge.history import History, done, earliest, may_have_acted

WIDE_LEVEL = 2  # the format level that adds wide packs


def format_level(h: History) -> None:
    """Once an upgrade is finished, a whole cluster never shows the old level again."""
    levels = [(e, e["out"].get("level")) for e in h.by["verdict"] if e["out"] and e["out"].get("level")]
    finished = earliest(e["t1"] for e in done(h.by["upgrade"]))
    for e, level in levels:
        if e["t0"] > finished and level <= levels[0][1] and h.only_mild_during(e):
            h.violation("format-level-fell", e, level)


def wide_packs(h: History) -> None:
    """A node may go back to the old release until the upgrade is finished, so it must be able to read every pack."""
    reports = [e for e in h.by["verdict"] if e["out"] and e["out"].get("level") and "wide" in e["out"]]
    if not reports:
        return
    raised = earliest(e["t0"] for e in h.by["upgrade"] if may_have_acted(e))
    early = [e for e in reports if e["t1"] < raised and any(e["out"]["wide"])]
    if early and reports[0]["out"]["level"] < WIDE_LEVEL:
        h.violation("new-format-before-finish", early[0], early[0]["out"])
    levels, most = sorted({e["out"]["level"] for e in reports}), max(max(e["out"]["wide"]) for e in reports)
    h.figures.append(f"status showed the format levels {levels}, and up to {most} wide packs at a site")


def upgrade_was_finished(h: History) -> None:
    for end in h.by["end"] if h.by["begin"][0].get("args", {}).get("upgrade_to") else ():
        if not any(map(may_have_acted, h.by["upgrade"])):
            h.violation("upgrade-not-judged", end, "the upgrade was never finished: is --seconds too short?")


CHECKS = (format_level, wide_packs, upgrade_was_finished)
