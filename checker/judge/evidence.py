"""What a reader needs to trace a violation when the record itself is out of reach, as after a run in CI."""
import collections
import datetime
import glob
import json
import os
import re

from checker.judge.history import History, Violation, command
from checker.rig.record import Event

# The ID of a backup, or the name of a case, a solo client's source or a hold.
SUBJECT = re.compile(r"\b(?:[0-9a-f]{32}|case-\d+|[a-z-]+-[0-9a-f]{6,10}|[hs][0-9a-f]{9,10})\b")
REQUESTS = 10  # that are shown for one violation
LOG_LINES = 8
BEFORE = 3  # seconds of the logs before the request


def describe(h: History, e: Event) -> str:
    answer = e["err"].strip()[-160:] or json.dumps(e.get("out", ""))[:160]
    return f"{h.clock(e['t0'])}-{h.clock(e['t1'])} {e['site']} {command(e)[:110]}: exit {e['rc']} {answer!r}"


def related_requests(h: History, found: Violation) -> list[str]:
    """The requests nearest in time that name the violation's first subject, or made it."""
    subject = SUBJECT.search(f"{found.text} {found.event.get('argv')}")
    if not subject:
        return []
    name, moment = subject.group(), found.event["t1"]
    related = [e for e in h.requests if any(word.endswith(name) for word in e["argv"]) or e is h.origin.get(name)]
    nearest = sorted(related, key=lambda e: abs(float(e["t1"] - moment)))[:REQUESTS]
    lines = [describe(h, e) for e in sorted(nearest, key=lambda e: float(e["t0"]))]
    for listing, row in h.shown[name][:1] + h.shown[name][-1:]:
        lines.append(f"{h.clock(listing['t0'])} {listing['site']} lists {tuple(row[1:])}")
    return lines


def log_lines(h: History, e: Event, folder: str) -> list[str]:
    """The first line of each message that the nodes logged around a request. Warnings and errors are preferred."""

    def stamp(moment: float) -> str:
        wall = h.by["begin"][0]["wall"] + moment - h.zero
        return datetime.datetime.fromtimestamp(wall).isoformat(timespec="milliseconds")

    start, end = f"time={stamp(e['t0'] - BEFORE)}", f"time={stamp(e['t1'])}"
    by_message = collections.defaultdict(list)
    for path in glob.glob(f"{folder}/*"):
        with open(path, errors="replace") as log:
            for line in (line for line in log if start <= line <= end):
                by_message[line.partition(" ")[2].partition(" node=")[0]].append(line.strip())
    chosen = sorted(by_message.values(), key=lambda lines: "level=INFO" in lines[0])[:LOG_LINES]
    shown = sorted(f"{min(lines).partition('T')[2][:240]} ({len(lines)} such)" for lines in chosen)
    return [f"it began at {stamp(e['t0'])}; the nodes logged {len(by_message)} kinds of message around it", *shown]


def explain(h: History, found: Violation, record_path: str) -> list[str]:
    return related_requests(h, found) + log_lines(h, found.event, f"{os.path.dirname(record_path)}/logs")
