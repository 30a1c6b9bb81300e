"""`backup --once` keeps one backup of a name, and exits 0 only if the same bytes are kept and locked as asked."""
import collections
import itertools

from checker.judge.history import History, done, earliest, may_have_acted
from checker.rig.record import Event


def erasures(h: History, ack: Event) -> list[Event]:
    return [e for e in h.on["change", ack["out"]["id"]] if e.get("once") == "erase"]


def stays_until(h: History, ack: Event) -> float:
    """An acknowledgement promises that its backup is there from its own end until then."""
    erased = earliest(e["t0"] for e in erasures(h, ack) if may_have_acted(e))
    return min(float(ack["t0"] + ack["keep"]), erased)


def standing(h: History, requests: list[Event], e: Event) -> list[Event]:
    return [ack for ack in done(requests) if ack["t1"] < e["t0"] and e["t1"] < stays_until(h, ack)]


def saves(h: History, requests: list[Event]) -> None:
    for a, b in itertools.combinations(done(requests), 2):
        if a["out"]["id"] == b["out"]["id"]:
            if a["content"] != b["content"]:
                h.violation("once-accepted-other-bytes", b, f"{b['out']['id']}: {a['content']} and {b['content']}")
        elif a["name"] == b["name"] and max(a["t1"], b["t1"]) < min(stays_until(h, a), stays_until(h, b)):
            h.violation("once-saved-twice", b, f"{b['name']} is {a['out']['id']} and {b['out']['id']}")
    for ack in done(requests):
        for erasure in done(erasures(h, ack)):
            if erasure["t1"] < ack["t0"]:
                h.violation("once-gave-erased-backup", ack, erasure["id"])
            elif ack["lock"] and erasure["t1"] < ack["t0"] + ack["lock"]:
                h.violation("lock-broken", erasure, f"{erasure['id']} of {ack['source']}")
    for e in (e for e in requests if e["rc"] == 3):
        rivals = [r for r in requests if r["name"] == e["name"] and r["content"] != e["content"]]
        if not any(may_have_acted(rival) and rival["t0"] < e["t1"] for rival in rivals):
            h.violation("once-refused-without-rival", e, f"{e['source']} {e['content']}")


def listing(h: History, requests: list[Event], e: Event) -> None:
    rows = e["out"] or []
    names = [name for _, state, name, _ in rows if name and state != "unconfirmed"]
    if len(names) != len(set(names)):
        h.violation("once-saved-twice", e, rows)
    for id in {ack["out"]["id"] for ack in standing(h, requests, e)} - {id for id, *_ in rows}:
        h.violation("saved-backup-missing", e, f"{id} of {e['source']}")
    made = {request: id for id, _, _, request in rows}
    for r in (r for r in requests if r["request"] in made and r["t1"] < e["t0"]):
        if not may_have_acted(r) or (r["rc"] == 0 and r["out"]["id"] != made[r["request"]]):
            h.violation("failed-backup-listed", r, f"{made[r['request']]} of {r['source']}")


def reading(h: History, requests: list[Event], e: Event) -> None:
    promised = {ack["content"] for ack in standing(h, requests, e) if ack["name"] == e["name"]}
    if e["rc"] == 3 or (promised and promised != {e["out"]}):
        h.violation("once-read-wrongly", e, f"{e['source']} {e['name']} gave {e['out']!r}, not {promised}")


def once(h: History) -> None:
    by_source: dict[str, list[Event]] = collections.defaultdict(list)
    for e in h.by["once"]:
        by_source[e["source"]].append(e)
    for requests in by_source.values():
        saves(h, requests)
    for e in (e for e in h.by["use"] if "once" in e and e["rc"] in (0, 3, 4)):
        check = listing if e["once"] == "list" else reading
        check(h, by_source[e["source"]], e)


CHECKS = (once,)
