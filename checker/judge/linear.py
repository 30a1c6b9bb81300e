"""The answers about one S3 key, and one multipart upload to it, fit some order of the requests."""
import functools
import math
from typing import NamedTuple

from checker.judge.history import History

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
        is_repeat = kind == "complete" and state == State(request.value, "completed")
        return state if acted == is_repeat else None
    if not acted:
        return None
    return State(request.value, "completed") if kind == "complete" else state._replace(upload="aborted")


def advance(states: frozenset[State], request: Request, apart: bool) -> frozenset[State]:
    """What the sites may show after a request. It is empty if none could have given that answer.

    Of sites that are apart, one alone may show a write of unknown outcome, until the next write is acknowledged.
    """
    after = frozenset(filter(None, (step(state, request) for state in states)))
    settles = request.kind != "get" and request.rc == DONE
    return after | states if after and apart and not settles else after


def binding(requests: list[Request]) -> list[Request]:
    """Leaves out what says nothing. A write of unknown outcome may take effect at any later time."""
    answered = [r for r in requests if r.rc in (DONE, ABSENT) or (r.rc == REFUSED and r.kind != "get")]
    return answered + [r._replace(t1=math.inf) for r in requests if r.rc == UNKNOWN and r.kind != "get"]


def linearizable(requests: list[Request], apart: bool = False) -> bool:
    @functools.cache
    def fits(states: frozenset[State], left: frozenset[Request]) -> bool:
        first_answer = min((r.t1 for r in left), default=math.inf)
        if first_answer == math.inf:  # the rest may never have taken effect
            return True
        afters = ((r, advance(states, r, apart)) for r in left if r.t0 <= first_answer)
        return any(after and fits(after, left - {r}) for r, after in afters)

    return fits(frozenset({State()}), frozenset(binding(requests)))


def shared_keys(h: History) -> None:
    for e in h.by["s3-history"]:
        requests = [Request(*request) for request in e["requests"]]
        if not linearizable(requests, apart=not h.only_mild_during(e)):
            steps = [(*r[:3], h.clock(r.t0), h.clock(r.t1)) for r in requests]
            h.violation("s3-not-linearizable", e, f"{e['key']}: {steps}")
    h.figures.append(f"{len(h.by['s3-history'])} S3 keys had several writers at once")


CHECKS = (shared_keys,)
