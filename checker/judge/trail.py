"""The audit trail has each change once, each refusal, expiry and restore, and nothing that failed: M5, M101."""
import collections
from typing import Any

from checker.judge.history import History, done, may_have_acted
from checker.rig.record import REUSED_HOLD, Event

Entry = dict[str, Any]


def quoted(entry: Entry) -> str:
    """The name in an entry's detail."""
    return str(entry["detail"].partition('"')[2].partition('"')[0])


def changes(h: History, trail: Event, entries: list[Entry]) -> None:
    logged = {(entry["action"], entry["backup"], entry["by"]) for entry in entries}
    for e in done(h.ops("lock", "hold", "release", "erase", "redact")):
        # An erasure that meets another's removal may be told that it is done.
        actions = ("erase", "redact") if e["op"] in ("erase", "redact") else (e["op"],)
        if not any((action, e["id"], e.get("by", e["who"])) in logged for action in actions):
            h.violation("not-audited", e, e["id"])
    on_sources = {(entry["action"], quoted(entry)) for entry in entries if entry["backup"] is None}
    for e in done(h.ops("hold-source", "release-source")):
        if (e["argv"][0], e["name"]) not in on_sources:
            h.violation("not-audited", e, e["name"])
    placed = {quoted(entry) for entry in entries if entry["action"] == "hold"} - {REUSED_HOLD}
    for e in h.ops("hold", "hold-source"):
        if e["rc"] in (1, 3, 4, 5) and e["name"] in placed:
            h.violation("failed-change-audited", e, e["name"])
    for e in done(h.ops("restore", "view")):
        if e["t1"] < trail["t0"] - 2 and ("restore", e["id"], e["who"]) not in logged and not h.log_lost_after(e, 5):
            h.violation("restore-not-audited", e, e["id"])


def refusals(h: History, trail: Event) -> None:
    logged = {(entry["action"], entry["backup"]) for entry in trail["out"] if entry["refused"]}
    for e in h.ops("erase", "redact", "lock"):
        if e["rc"] == 3 and e["t1"] < trail["t0"] and (e["op"], e["id"]) not in logged and not h.log_lost_after(e, 30):
            h.violation("refusal-not-audited", e, e["id"])


def removals(h: History, trail: Event, entries: list[Entry]) -> None:
    removed = collections.Counter(e["backup"] for e in entries if e["action"] in ("erase", "redact", "expire"))
    for end in h.by["end"]:
        live = {id for id, *_ in end["rows"]["east"]}
        for id in set(h.saved) - live - set(removed):
            h.violation("removal-not-audited", h.origin[id], id)
        for id in live & set(removed) & set(h.origin):
            if h.may_go(id) > trail["t1"]:  # the trail is read after the last listing
                h.violation("live-backup-audited-as-removed", h.origin[id], id)
    for id, count in removed.items():
        if id and count > 1:
            h.violation("removal-audited-twice", h.origin.get(id, trail), id)


def is_entry_of(entry: Entry, words: list[str]) -> bool:
    """Whether an entry records the command `TOPIC VERB NAME ...`."""
    (topic, verb, name), action, detail = words[:3], entry["action"], str(entry["detail"])
    if topic == "case":
        return bool(action == f"case {verb}" and detail.split(" ")[0].rstrip(":,") == name)
    if topic == "credential":
        return action == f"credential-{verb}" and detail.startswith(f'"{name}"')
    if topic == "quota":
        return action == "quota" and detail.startswith(f'"{name}": {words[-1]} ')
    return action == "policy" and detail.startswith(f'"{name}" will become: {words[4]}')


def settings(h: History, trail: Event, entries: list[Entry]) -> None:
    judged = "credential issue,credential invite,credential revoke,case open,case close,quota set,policy set".split(",")
    repeats: dict[tuple[str, ...], list[Event]] = collections.defaultdict(list)
    for e in h.requests:
        words = [word for word in e["argv"] if word != "--json"]
        if " ".join(words[:2]) in judged and e["op"] not in ("forbidden", "forge") and "--recovery" not in words:
            if words[2] not in ("reg", "quota-*"):  # their entries cannot be told apart
                repeats[tuple(words)].append(e)
    entries = [entry for entry in entries if entry["backup"] is None]
    for command, requests in repeats.items():
        count = sum(is_entry_of(entry, list(command)) for entry in entries)
        at_each_site = sum("each has taken the revocation by itself" in e["err"] for e in requests)
        most = sum(map(may_have_acted, requests)) + at_each_site
        if not count and done(requests):
            h.violation("setting-not-audited", done(requests)[0], " ".join(command))
        elif count > most:
            h.violation("setting-audited-twice" if most else "undone-setting-audited", requests[0], " ".join(command))


def audit_trail(h: History) -> None:
    for trail in done(h.by["audit"]):
        entries = [entry for entry in trail["out"] if not entry["refused"]]
        changes(h, trail, entries)
        refusals(h, trail)
        removals(h, trail, entries)
        settings(h, trail, entries)


CHECKS = (audit_trail,)
