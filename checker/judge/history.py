"""A record, indexed for the checks, and what follows from it for the life of each backup."""
import collections
from collections.abc import Iterable
from typing import NamedTuple

from checker.rig.record import KEEP_ALL, ONE_SITE, SELF_JUDGED, UNIT, Event, Row

NEVER = float("inf")
AFTERMATH = 2  # seconds after `status` is healthy in which a fault still counts


class Sighting(NamedTuple):
    listing: Event
    row: Row


class Violation(NamedTuple):
    text: str
    event: Event


def unknown(e: Event) -> bool:
    """Whether a request may yet take effect, or may have done so unseen."""
    return bool(e["rc"] in (6, ONE_SITE) or e["rc"] < 0 or e.get("hung"))


def may_have_acted(e: Event) -> bool:
    return e["rc"] == 0 or unknown(e)


def acts_until(e: Event) -> float:
    return NEVER if unknown(e) else float(e["t1"])


def done(events: Iterable[Event]) -> list[Event]:
    return [e for e in events if e["rc"] == 0]


def earliest(times: Iterable[float]) -> float:
    return min(times, default=NEVER)


def is_original(id: str, made: Event) -> bool:
    """Whether this ID is the one that the backup's client was told, and so no redacted copy."""
    return bool(made["rc"] in (0, ONE_SITE) and made["out"]["id"] == id)


def under_locking_policy(made: Event) -> bool:
    return bool(made["source"].startswith(("pol-", "law-")))


def covers(pattern: str, source: str) -> bool:
    return source.startswith(pattern[:-1]) if pattern.endswith("*") else source == pattern


def released(hold: Event, releases: list[Event]) -> float:
    """The earliest moment at which an acknowledged hold may have ended."""
    own = [r for r in releases if r["name"] == hold["name"] and may_have_acted(r)]
    return earliest(r["t0"] for r in own if acts_until(r) > hold["t0"])


def has_reached(change: Event, e: Event) -> bool:
    """Whether the site that answers a request must know of a change. One that exited 9 is at first at its own only."""
    elsewhere = change.get("alone") and not (e["site"] and e["site"] == change["site"])
    return bool((change["shared"] if elsewhere else change["t1"]) < e["t0"])


def stands_during(hold: Event, releases: list[Event], e: Event) -> bool:
    return bool(hold["rc"] == 0 and has_reached(hold, e) and e["t1"] < released(hold, releases))


def command(e: Event) -> str:
    return f"{e['who']}: {' '.join(e['argv'])}"


class History:
    def __init__(self, events: list[Event]) -> None:
        self.violations: dict[str, list[Violation]] = collections.defaultdict(list)  # by kind
        self.figures: list[str] = []  # lines for the reader, which judge nothing
        self.by: dict[str, list[Event]] = collections.defaultdict(list)  # by op, in the order of their starts
        self.on: dict[tuple[str, str], list[Event]] = collections.defaultdict(list)  # by op and backup ID
        for e in sorted(events, key=lambda e: float(e["t0"])):
            if e["op"] == "backup" and e["rc"] == 7:
                e["rc"], e["incomplete"] = 0, True
            self.by[e["op"]].append(e)
            self.on[e["op"], e.get("id", "")].append(e)
        self.requests = [e for e in events if "rc" in e]
        self.zero: float = self.by["begin"][0]["t0"]
        self.lists, self.finds = done(self.by["list"]), done(self.by["find"])
        self.mark_changes_at_one_site()

        # The backup requests by source and serial number. There are several only if a folder was saved unchanged.
        self.asked: dict[tuple[str, int], list[Event]] = collections.defaultdict(list)
        self.origin: dict[str, Event] = {}  # the request that made each backup, or its original
        self.saved: dict[str, float] = {}  # when each backup was first known to be committed
        self.shown: dict[str, list[Sighting]] = collections.defaultdict(list)
        self.identify_backups()
        self.families: dict[float, set[str]] = collections.defaultdict(set)  # by the start of their request
        for id, made in self.origin.items():
            self.families[made["t0"]].add(id)

    def mark_changes_at_one_site(self) -> None:
        """Each gets "alone", and "shared": when both sites must have it. A hold that cannot be lost counts as done."""
        for e in (e for e in self.requests if e["rc"] == ONE_SITE):
            e["alone"], e["shared"] = True, self.healthy_after(e)
            if e["op"] in ("hold", "hold-source") and not self.may_be_lost(e):
                e["rc"] = 0

    def identify_backups(self) -> None:
        for e in self.by["backup"]:
            self.asked[e["source"], e["serial"]].append(e)
            if e["rc"] == ONE_SITE:
                self.origin[e["out"]["id"]] = e
                if not self.may_be_lost(e):
                    self.saved[e["out"]["id"]] = e["shared"]
        for e in done(self.by["backup"]):
            self.origin[e["out"]["id"]], self.saved[e["out"]["id"]], e["met"] = e, e["t1"], True
        for e in done(self.by["redact"]):
            copy = e["out"]["replacement"]  # null if it has expired already
            if copy:
                self.meet(copy["id"], copy["source"], copy["logical_bytes"], e, committed=True)
        for e in self.lists:
            e["rows"] = [Row(*row) for row in e["rows"]]
            e["ids"] = {row.id for row in e["rows"]}
            for row in e["rows"]:
                self.meet(row.id, row.source, row.size, e, row.saved)
                self.shown[row.id].append(Sighting(e, row))
        for e in done(self.by["parked"]):
            e["out"] = [Row(*row) for row in e["out"]]
            for row in (row for row in e["out"] if not row.source.startswith(SELF_JUDGED)):
                self.meet(row.id, row.source, row.size, e, committed=False)
        for e in self.finds:
            e["ids"] = {id for id, *_ in e["out"]}
            for id, source, path, size in e["out"]:
                if path == "serial":
                    self.meet(id, source, size, e, committed=False)

    def meet(self, id: str, source: str, size: int, seen_in: Event, committed: bool) -> None:
        """Finds the request that made a backup, by the serial number in its size."""
        if id not in self.origin:
            asked = [e for e in self.asked[source, size % UNIT] if e["t0"] < seen_in["t1"]]
            if asked and asked[0].get("repeat"):  # nobody redacts these, so each request makes one backup at most
                asked = sorted((e for e in asked if not e.get("met")), key=lambda e: not unknown(e))
            if not asked:
                self.violation("phantom", seen_in, f"{id} of {source} was never sent")
                return
            self.origin[id], asked[0]["met"] = asked[0], True
        if committed:
            self.saved[id] = min(self.saved.get(id, NEVER), seen_in["t1"])

    def clock(self, moment: float) -> str:
        return f"{moment - self.zero:.2f}"

    def violation(self, kind: str, e: Event, text: object = "") -> None:
        facts = [f"{e['op']} at {self.clock(e['t0'])}-{self.clock(e['t1'])}", f"site {e.get('site')}"]
        facts += [f"exit {e.get('rc')}", *([e["struck"]] if "struck" in e else [])]
        facts += ["during " + (" ".join(f["name"] for f in self.during(e)) or "no fault")]
        self.violations[kind].append(Violation(f"{text} [{', '.join(facts)}] {e.get('err', '').strip()[-600:]!r}", e))

    def ops(self, *ops: str) -> list[Event]:
        return [e for op in ops for e in self.by[op]]

    def during(self, e: Event) -> list[Event]:
        return [f for f in self.by["fault"] if f["t0"] <= e["t1"] and e["t0"] <= f["t1"] + AFTERMATH]

    def only_mild_during(self, e: Event) -> bool:
        return all(f["mild"] for f in self.during(e))

    def log_lost_after(self, e: Event, within: float) -> bool:
        """Whether a cell may have lost its log, and with it entries of the trail that its twin had yet to copy."""
        return any(f.get("forgets") and e["t0"] < f["t1"] and f["t0"] < e["t1"] + within for f in self.by["fault"])

    def healthy_after(self, e: Event) -> float:
        return earliest(heal["t1"] for heal in done(self.by["heal"]) if heal["t0"] > e["t1"])

    def may_be_lost(self, e: Event, by: float = NEVER) -> bool:
        """Whether the site that took a change alone lost over two disks of a cell before the other had to have it."""
        shared = self.healthy_after(e)
        faults = [f for f in self.by["fault"] if e["t0"] < f["t1"] and f["t0"] < min(shared, by)]
        return any(e["site"] in (None, site) for f in faults for site in f.get("lost_disks", ()))

    def parked_damage_during(self, e: Event) -> set[tuple[str, str]]:
        """The site and ID of each parked backup listed as damaged in the same round. one_site.py judges those."""
        rounds = self.during(e)
        listings = [other for other in done(self.by["parked"]) if any(f in rounds for f in self.during(other))]
        return {(listing["site"], row.id) for listing in listings for row in listing["out"] if row.damaged}

    def separations_around(self, e: Event) -> list[Event]:
        """The cuts, and the outages of the other site, that lasted from before a request until after it."""
        outages = [down for down in self.by["down"] if len(down.get("sites", ())) == 1]
        found = self.by["cut"] + [down for down in outages if e["site"] not in down["sites"]]
        return [apart for apart in found if apart["t0"] < e["t0"] and e["t1"] < apart["t1"]]

    def counts_from(self, made: Event) -> float:
        """The earliest moment of a backup's commit, from which its lock and its keep count."""
        waits = self.separations_around(made) if made["rc"] == ONE_SITE else []
        return float(max([made["t0"]] + [apart["t1"] for apart in waits]))

    def skews_before(self, moment: float) -> list[Event]:
        return [f for f in self.by["fault"] if "skew" in f["name"] and f["t0"] < moment]

    def tried(self, op: str, id: str) -> list[Event]:
        """The requests that did, or may have done, what they asked."""
        return [e for e in self.on[op, id] if may_have_acted(e)]

    def removals(self, id: str) -> list[Event]:
        """The acknowledged erasures and redactions."""
        return done(self.on["erase", id] + self.on["redact", id])

    def family(self, made: Event) -> set[str]:
        """The IDs of a backup and its redacted copies."""
        return self.families[made["t0"]]

    def source_holds(self, source: str) -> list[Event]:
        return [hold for hold in self.by["hold-source"] if covers(hold["sources"], source)]

    def expires(self, made: Event) -> float:
        """The earliest moment at which a backup may go by itself."""
        source: str = made["source"]
        began = self.counts_from(made)
        if made["keep"]:
            return began + float(made["keep"])
        if not source.startswith(("gov-", "pol-")):
            return NEVER
        own = [e for e in self.by["backup"] if e["source"] == source]
        if source.startswith("gov-"):  # the removal of its only policy stops its expiries at once
            due = max(began + 2, earliest(e["t0"] for e in own if e["serial"] > made["serial"]))
            may_return = any(unknown(e) for e in self.by["policy-set"] if e["source"] == source)
            removed = any(e["t1"] < due for e in done(self.by["policy-remove"]) if e["source"] == source)
            return NEVER if removed and not may_return else due
        own = [e for e in own if e["rc"] in (0, 6)]
        if not own or own[0] is made:  # the day's first stays, and so does the newest
            return NEVER
        return max(began + KEEP_ALL, earliest(e["t0"] for e in own if e["serial"] > made["serial"]))

    def first_asked_to_go(self, id: str) -> float:
        """The start of the first request that may have erased or redacted a backup."""
        made = self.origin[id]
        causes = self.tried("erase", id) + self.tried("redact", id)
        if made["source"].startswith("rec-"):
            causes += [e for e in self.by["case-redact"] if e["path"] in made["files"]]
        return earliest(e["t0"] for e in causes)

    def may_go(self, id: str) -> float:
        """The earliest moment at which anything may have removed a backup."""
        return min(self.expires(self.origin[id]), self.first_asked_to_go(id))
