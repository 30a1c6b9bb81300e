"""The record: one JSON object a line, for each request, fault and observation.

Every event has "op", which says what it is, and "t0" and "t1", its start and end on the checker's monotonic clock.
A request also has "argv", "who" (the credential), "site", "rc" (the exit code) and "err" (the end of standard error).
"""
import json
import threading
import time
import traceback
from typing import Any, NamedTuple

Event = dict[str, Any]
now = time.monotonic

SITES = ("east", "west")
UNIT = 4096  # the size of every file of a Source is a multiple of this, but for its serial number
MAX_SKEW = 1  # seconds by which the cluster lets clocks differ
UPLOAD_TIMEOUT = 6  # seconds for which an upload may be silent
KEEP_ALL = 10  # seconds for which the policy on the sources pol-* keeps every backup
QUOTA = 6 << 20  # bytes, on the sources quota-*
SOLO = "solo-"  # starts the name of a source whose only client judges its own answers
SELF_JUDGED = (SOLO, "s3:")  # the clients of a bucket do so too
ONE_SITE = 9  # the exit code of a change that only one site has yet
REUSED_HOLD = "again"  # the one name of a hold that clients place more than once


def other(site: str) -> str:
    return SITES[site == "east"]


class Row(NamedTuple):
    """One backup in a listing."""

    id: str
    source: str
    state: str
    size: int
    locked_until: str | None
    holds: list[str]
    damaged: bool
    created: str

    @property
    def lock_date(self) -> str:
        """The lock's end to the second, as text that sorts by time. It is empty without a lock."""
        return (self.locked_until or "")[:19]

    @property
    def saved(self) -> bool:
        return self.state in ("committed", "copying")


class Record:
    def __init__(self, path: str) -> None:
        self.file = open(path, "w", buffering=1)
        self.mutex = threading.Lock()

    def note(self, op: str, **fields: Any) -> Event:
        """Writes an event. Its times are the present unless they are given."""
        event = {"op": op, "t0": now(), "t1": now(), **fields}
        line = json.dumps(event) + "\n"
        with self.mutex:
            if not self.file.closed:  # a run that did not heal is torn down under its clients
                self.file.write(line)
        return event

    def note_exception(self) -> None:
        """The checker itself has failed. That fails the run too."""
        self.note("rig", err=traceback.format_exc())

    def close(self) -> None:
        with self.mutex:
            self.file.close()


def read(path: str) -> list[Event]:
    with open(path) as file:
        return [json.loads(line) for line in file]
