"""Quotas hold, each chunk is kept once, and in the end the disks hold just what is listed: B8, B13, B19, M74, M78."""
from typing import Any

from checker.judge.history import NEVER, History, done
from checker.rig.record import QUOTA, SITES, UNIT, Event, Row

KEY_SHARDS = 6
FEW = 0.2  # the share of a site's chunks that the known issue S16 may account for
SiteStatus = dict[str, Any]


def quotas(h: History) -> None:
    for e in done(h.by["backup"]):
        if e.get("over_quota"):
            h.violation("quota-exceeded", e, e["source"])
    own = [e for e in done(h.by["backup"]) if e["source"].startswith("quota-")]
    for e in own:
        live = [made for made in own if made["t1"] <= e["t1"] <= h.may_go(made["out"]["id"])]
        used = sum(size for made in live for _, size in made["files"].values())
        if used > QUOTA:
            h.violation("quota-exceeded", e, f"{used} bytes of {QUOTA}")


def sent_once(h: History) -> None:
    for e in done(h.by["twice"]):
        if e["first"] and e["out"]["new_bytes"] > 100_000 and h.only_mild_during({"t0": e["first"], "t1": e["t1"]}):
            h.violation("M12-sent-twice", e, e["out"]["new_bytes"])


def is_dated_by_wrong_clock(h: History, id: str) -> bool:
    """Whether a clock was wrong between a backup's start and its commit. Its keep may then end on a far date."""
    return any(h.origin[id]["t0"] < f["t1"] for f in h.skews_before(h.saved.get(id, NEVER)))


def retention(h: History, end: Event, rows: list[Row]) -> None:
    """M42, M45: what was due has expired, and the policy has locked each source's first backup."""
    for row in rows:
        made = h.origin[row.id]
        guarded = row.locked_until or row.holds
        if made["keep"] and made["keep"] <= 8 and not guarded and not is_dated_by_wrong_clock(h, row.id):
            h.violation("not-expired", end, row.id)
        if made["source"].startswith("pol-") and made["serial"] == 1 and h.expires(made) == NEVER:
            if not row.locked_until:
                h.violation("policy-lock-missing", end, row.id)


def distinct_bytes_and_files(h: History, rows: list[Row]) -> tuple[int, int]:
    sizes, count = {}, 0
    for row in rows:
        sent = h.origin[row.id]["files"]
        whole_restores = (e["files"] for e in done(h.on["restore", row.id]) if "before" not in e)
        paths = next(whole_restores, sent)  # a redacted copy has fewer files than were sent
        sizes.update(dict(sent[path] for path in paths if path in sent))
        count += len(paths)
    return sum(sizes.values()), count


def chunks(h: History, end: Event, site: SiteStatus, rows: list[Row], solo: list[Row]) -> None:
    name, stored, shards = site["name"], site["chunk_bytes"], end["shards"][site["name"]]
    distinct, files = distinct_bytes_and_files(h, rows)
    distinct += sum(row.size for row in solo)
    h.figures.append(
        f"{name}: {stored} chunk bytes for {distinct} distinct, {site['duplicate_chunks']} duplicates of "
        f"{site['chunks']}, {shards} bytes of shards, {site['key_slots']} key slots for {site['backups']} backups"
    )
    if site["duplicate_chunks"]:
        kind = "duplicates" if site["duplicate_chunks"] <= FEW * site["chunks"] else "many-duplicates"
        h.violation(kind, end, f"{name} keeps {site['duplicate_chunks']} chunks twice after gc --wait")
    duplicates = 2 * site["duplicate_chunks"] * stored / max(site["chunks"], 1)
    trees = UNIT * len(rows) + 100 * files
    if stored > distinct * 1.08 + trees + duplicates:  # sealing adds a little to each chunk
        h.violation("space-not-freed", end, f"{name} keeps {stored} bytes for {distinct}")
    tables = 120 * site["chunks"] + 1000 * site["packs"] + UNIT * site["nodes"]
    if shards * 15 / 16 > 1.5 * stored + tables:  # gc --wait may leave a sixteenth of a file as zeros
        h.violation("bytes-left-on-disk", end, f"{name} has {shards} bytes of shards for {stored} of chunks")


def erased_keys(h: History, look: Event, on_disk: dict[str, list[str]], live: set[str]) -> None:
    saved = set(h.saved) | {e["out"]["id"] for e in done(h.ops("save", "twice", "once", "log"))}
    for id in (on_disk.keys() & saved) - live:
        h.violation("erased-key-left", look, f"{id}: {on_disk[id]}")


def keys_in_doubt(h: History) -> None:
    """Nodes in doubt may keep replaced shards of a live backup, but none of one that is gone."""
    for look in h.by["doubt"]:
        if not look["steady"]:
            h.violation("end-not-judged", look, "the listings never stood still while nodes were in doubt")
            continue
        live = {Row(*row).id for row in look["rows"]["east"] + look["solo"]["east"]}
        for on_disk in look["keys"].values():
            erased_keys(h, look, on_disk, live)


def keys(h: History, end: Event, site: SiteStatus, live: set[str]) -> None:
    name, on_disk = site["name"], end["keys"][site["name"]]
    erased_keys(h, end, on_disk, live)
    spare = {id: shards for id, shards in on_disk.items() if id not in live or len(shards) > KEY_SHARDS}
    if site["key_slots"] > KEY_SHARDS * site["backups"]:
        text = f"{name} has {site['key_slots']} key slots for {site['backups']} backups: {list(spare.items())[:3]}"
        h.violation("keys-left-on-disk", end, text)


def last_look(h: History) -> None:
    for end in h.by["end"]:
        if not end["steady"] or not end["status"]:
            h.violation("end-not-judged", end, "the last listings never stood still, or status failed")
            continue
        rows, solo = ([Row(*row) for row in end[part]["east"]] for part in ("rows", "solo"))
        east, west = (end["rows"][site] + end["solo"][site] for site in SITES)
        if east != west or any(row.state != "committed" for row in rows + solo):
            h.violation("sites-differ", end, "the last listings")
        if len({(site["chunks"], site["chunk_bytes"]) for site in end["status"]["sites"]}) > 1:
            h.violation("sites-differ", end, "in their chunks")
        rows = [row for row in rows if row.id in h.origin]  # any other has been reported as a phantom
        retention(h, end, rows)
        for site in end["status"]["sites"]:
            chunks(h, end, site, rows, solo)
            keys(h, end, site, {row.id for row in rows + solo})


CHECKS = (quotas, sent_once, keys_in_doubt, last_look)
