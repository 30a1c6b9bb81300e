"""Decides whether the answers about one S3 key, and one multipart upload to it, fit some order of the requests."""
import functools
import math
from typing import NamedTuple

DONE, REFUSED, ABSENT, UNKNOWN = 0, 3, 4, 6


class Request(NamedTuple):
    kind: str  # put, create, delete, get, complete or abort
    value: str | None  # what it writes, or what it has read
    rc: int
    t0: float
    t1: float


class State(NamedTuple):
    value: str | None = None
    upload: str = "open"


def step(state: State, request: Request) -> State | None:
    """What a request leaves, or None if it could not have had its answer in that state."""
    kind, acted = request.kind, request.rc in (DONE, UNKNOWN)
    if kind == "get":
        return state if state.value == request.value else None
    if kind == "create" and (state.value is None) != acted:
        return None
    if kind in ("put", "create", "delete"):
        return state._replace(value=request.value) if acted else state
    if state.upload != "open":
        return state if not acted or (kind, state.upload) == ("complete", "completed") else None
    if not acted:
        return None
    return State(request.value, "completed") if kind == "complete" else state._replace(upload="aborted")


def binding(requests: list[Request]) -> list[Request]:
    """Leaves out what says nothing. While the sites are apart, only one may show a write of unknown outcome."""
    unknown = [r for r in requests if r.rc == UNKNOWN and r.kind != "get"]
    acknowledged = [r for r in requests if r.rc == DONE and r.kind != "get"]
    unsettled = {r.value for r in unknown} - {r.value for r in acknowledged} - {None}
    reads = [r for r in requests if r.kind == "get" and r.rc in (DONE, ABSENT) and r.value not in unsettled]
    first_doubt = min((r.t0 for r in unknown), default=math.inf)
    refusals = [r for r in requests if r.kind != "get" and r.rc in (REFUSED, ABSENT) and r.t1 < first_doubt]
    return acknowledged + reads + refusals + [r._replace(t1=math.inf) for r in unknown]


def linearizable(requests: list[Request]) -> bool:
    @functools.cache
    def fits(state: State, left: frozenset[Request]) -> bool:
        first_answer = min((r.t1 for r in left), default=math.inf)
        if first_answer == math.inf:  # the rest may never have taken effect
            return True
        afters = ((r, step(state, r)) for r in left if r.t0 <= first_answer)
        return any(after is not None and fits(after, left - {r}) for r, after in afters)

    return fits(State(), frozenset(binding(requests)))
