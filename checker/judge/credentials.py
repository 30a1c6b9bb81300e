"""A token enrols once. It and a recovery credential last until their cell 0 begins a new life, and no longer.

A recovery credential depends on the site that issued it, and a token on both sites. Each request that uses one has
"issue", with the times of the request that made it and the sites that it depends on.
"""
import collections

from checker.judge.history import History, command, done
from checker.rig.record import Event

QUORUM = 4  # sure voters that keep a life going: see docs/cells.md

TOKEN_LASTS = 3600  # seconds, at least


def may_begin_life(fault: Event, site: str) -> bool:
    """A new life needs five voters that answer, of which fewer than four are sure.

    So two at least have restarted, and with those that are paused or cut off, four at least are out.
    """
    if site in fault["spared"] or "cell_0" not in fault:
        return False
    nodes = fault["cell_0"][site]
    return bool(nodes["restarted"] >= 2 and nodes["out"] >= QUORUM)


def may_have_ended(h: History, e: Event) -> bool:
    faults = h.during({"t0": e["issue"]["t0"], "t1": e["t1"]})
    return all(any(may_begin_life(f, site) for f in faults) for site in e["issue"]["sites"])


def expired_by_a_wrong_clock(h: History, e: Event) -> bool:
    """By docs/credentials.md, a token also ends by a node's clock."""
    fast = [skew for skew in h.by["skew"] if skew["seconds"] > TOKEN_LASTS]
    return "has expired" in e["err"] and any(skew["t0"] < e["t1"] and e["t0"] < skew["t1"] for skew in fast)


def must_have_ended(h: History, e: Event) -> bool:
    kills = [down for down in h.by["down"] if e["issue"]["t1"] < down["since"] and down["t1"] < e["t0"]]
    return all(any(site in down["new_life"] for down in kills) for site in e["issue"]["sites"])


def lives(h: History) -> None:
    uses = [e for e in h.requests if "issue" in e]
    due = [e for e in uses if must_have_ended(h, e)]
    for e in done(due):
        h.violation("credential-outlives-restart", e, command(e))
    for e in uses:
        if e["op"] != "enrol" and e["rc"] == 8 and not may_have_ended(h, e):
            h.violation("recovery-credential-ended-early", e, command(e))
    h.figures.append(f"{len(due)} of {len(uses)} uses of tokens and recovery credentials came after a new life")


def tokens(h: History) -> None:
    by_token: dict[float, list[Event]] = collections.defaultdict(list)
    for e in h.by["enrol"]:
        by_token[e["issue"]["t0"]].append(e)
    for tries in by_token.values():
        exits, last = [e["rc"] for e in tries], tries[-1]
        if exits.count(0) > 1:
            h.violation("token-spent-twice", last, exits)
        ended = may_have_ended(h, last) or expired_by_a_wrong_clock(h, last)
        if not {0, 6} & set(exits) and last["rc"] != 5 and not ended:
            h.violation("unspent-token-refused", last, exits)


CHECKS = (lives, tokens)
