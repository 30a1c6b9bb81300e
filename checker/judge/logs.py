"""A name that is saved or parked with --once outlasts policies, takes no other bytes, and has each repeat's lock."""
import collections

from checker.judge.history import History, done, earliest, has_reached, may_have_acted, unknown
from checker.rig.record import ONE_SITE, Event


def is_promised(h: History, e: Event) -> bool:
    return bool(e["rc"] == 0 or (e["rc"] == ONE_SITE and not h.may_be_lost(e)))


def awaits_commit(h: History, e: Event) -> bool:
    """Whether a request exited 5 for a name that may still have been parked, as docs/site-away.md says it does."""
    if e["rc"] != 5 or "parked" not in e["err"] or not (e["op"] == "log" or e.get("log") == "cat"):
        return False
    own = [made for made in h.by["log"] if (made["source"], made["name"]) == (e["source"], e["name"])]
    return any(made["rc"] in (6, ONE_SITE) and made["t0"] < e["t0"] < h.healthy_after(made) for made in own)


def one_name(h: History, events: list[Event]) -> None:
    saves = [e for e in events if e["op"] == "log"]
    erasures = [e for e in events if e.get("log") == "erase"]
    reads = [e for e in events if e.get("log") == "cat" and e["rc"] in (0, 3, 4)]
    erased = earliest(e["t0"] for e in erasures if may_have_acted(e))
    for ack in (e for e in saves if is_promised(h, e)):
        what = f"{ack['name']} of {ack['source']}"
        rivals = [e for e in saves if e["content"] != ack["content"] and may_have_acted(e)]
        for e in rivals:
            if e["rc"] in (0, ONE_SITE) and has_reached(ack, e) and e["t1"] < erased:
                h.violation("once-accepted-other-bytes", e, what)
        for e in reads:
            if ack.get("shared", ack["t1"]) < e["t0"] and e["t1"] < erased and e["out"] != ack["content"]:
                if not (rivals and e["rc"] == 3):  # a name that old disks hid for a while may clash
                    h.violation("once-read-wrongly", e, f"{what} gave {e['out']!r}")
        for e in done(erasures):
            if ack["lock"] and e["id"] == ack["out"]["id"] and ack["t1"] < e["t1"] < h.counts_from(ack) + ack["lock"]:
                h.violation("lock-broken", e, what)
    for e in (e for e in saves if e["rc"] == 3):
        if not any(r["content"] != e["content"] and may_have_acted(r) and r["t0"] < e["t1"] for r in saves):
            h.violation("once-refused-without-rival", e, f"{e['name']} of {e['source']}")


def names(h: History) -> None:
    by_name: dict[tuple[str, str], list[Event]] = collections.defaultdict(list)
    for e in h.requests:
        if e["op"] == "log" or "log" in e:
            by_name[e["source"], e["name"]].append(e)
    for events in by_name.values():
        one_name(h, events)


def phantoms(h: History) -> None:
    """A parked log whose ID no client was told comes from a request whose outcome is unknown."""
    for source in {e["source"] for e in h.by["log"]}:
        own = [e for e in h.by["log"] if e["source"] == source]
        told = {e["out"]["id"] for e in own if e["rc"] in (0, ONE_SITE)}
        untold = [e for e in own if e["rc"] not in (0, ONE_SITE) and unknown(e)]
        for e in done(h.by["parked"]):
            strangers = {row.id for row in e["out"] if row.source == source} - told
            if len(strangers) > sum(made["t0"] < e["t1"] for made in untold):
                h.violation("phantom", e, f"one of {sorted(strangers)} of {source} was never sent")


CHECKS = (names, phantoms)
