"""Runs every check on a record, and prints the verdict."""
import argparse
import collections

from checker.judge import answers, credentials, errors, holds, listings, lives, locks, once, pauses, redactions
from checker.judge import daily_limit, evidence, linear, logs, one_site, restores, space, stalls, trail, upgrades
from checker.judge.history import History
from checker.rig import record

TOPICS = [lives, locks, holds, pauses, once, redactions, restores, listings, answers, errors, credentials, trail, space]
TOPICS += [one_site, upgrades, daily_limit, linear, logs]


def judge(events: list[record.Event], stall_limit: float) -> History:
    history = History(events)
    for topic in TOPICS:
        for check in topic.CHECKS:
            check(history)
    stalls.stalls(history, stall_limit)
    return history


def report(path: str, args: argparse.Namespace) -> int:
    """Returns the number of violations that no known issue accounts for."""
    h, known, show = judge(record.read(path), args.stall_limit), args.known.split(","), args.show
    if not h.by["end"]:
        h.violation("unfinished", h.by["begin"][0], "the run did not reach its end")
    for op, events in sorted(h.by.items()):
        if events and "rc" in events[0]:
            print(f"{op:15} exits", dict(sorted(collections.Counter(e["rc"] for e in events).items())))
    print(*h.figures, sep="\n")
    print("the run had", h.by["begin"][0].get("machine"))
    for kind, found in h.violations.items():
        title = "KNOWN ISSUE" if kind in known else "VIOLATION"
        print(f"{title} {kind}: {len(found)}", *(violation.text for violation in found[:show]), sep="\n    ")
        print("  around the first:", *evidence.explain(h, found[0], path), sep="\n    ")
    count = sum(len(found) for kind, found in h.violations.items() if kind not in known)
    print(f"{sum(f['count'] for f in h.by['fault'])} faults, {len(h.requests)} requests, {count} violations")
    return count
