"""Each command's exit code is one that the manual allows it, and clients' own demands hold."""
import collections
import re

from checker.judge.daily_limit import is_over_limit
from checker.judge.history import History, command, done
from checker.rig.record import SITES, Event

# The changes that need both sites.
CHANGES = """backup save twice lock hold release erase redact hold-source release-source issue revoke case-open
    case-close policy-set policy-remove policy-reg quota-set grant job""".split()


def check_found_only_parked_damage(h: History, e: Event) -> bool:
    if e["rc"] != 1 or not e["out"]:
        return False
    sites = e["out"]["sites"]
    named = {(site["name"], damage["id"]) for site in sites for damage in site["damage"]}
    return 0 < len(named) == sum(site["damaged_backups"] for site in sites) and named <= h.parked_damage_during(e)


def status_shows_only_parked_damage(h: History, e: Event) -> bool:
    damaged = {site for site, _ in h.parked_damage_during(e)}
    return bool(damaged) and all(site in damaged for site, packs in zip(SITES, e["out"]["lost"]) if packs)


def kind_of_wrong_exit(h: History, e: Event) -> str | None:
    op, rc = e["op"], e["rc"]
    if e.get("hung"):
        return "hung"
    if e.get("crash"):
        return "panic"
    if op in ("must", "heal", "audit") and rc != 0:
        return f"{op}-failed"
    if op == "reshape" and rc != 0:
        hindered = rc in (5, 6) and any(f["count"] != 1 for f in h.during(e))
        return None if hindered else "reshape-failed"
    if op == "inspect" and rc not in (0, 5):
        if "audit" in e["argv"]:
            return "audit-cried-wolf"
        return None if check_found_only_parked_damage(h, e) else "check-cried-wolf"
    if op == "list" and e.get("final") and rc != 0:
        return "one-site-cannot-restore"
    if op == "gc" and rc not in (0, 5):
        return "gc-failed"
    if op == "forbidden":
        if rc not in (0, 3, 6, 7):
            return None
        return "revoked-accepted" if e.get("revoked") else f"role-exceeded-{e['argv'][0]}"
    if ("issue" in e or op == "probe") and rc == 8:  # credentials.py and one_site.py judge these
        return None
    if is_over_limit(h, e):
        return None
    if rc in (2, 8) and not e.get("refusable") and "no backup's source matches" not in e["err"]:
        return "wrong-exit-code"
    if rc == 0 and e.get("unparsed"):
        return "M8-json"
    if rc == 0 and e.get("ordinary") and e["out"].get("doubtful") and h.only_mild_during(e):
        return "doubtful-for-no-reason"  # only a fault that keeps it from being compared may cause that
    if rc == 6 and e.get("empty") and h.only_mild_during(e):
        return "M21-empty"
    if rc == 6 and op in ("backup", "lock", "hold", "release", "erase", "redact"):
        return None if re.search("[0-9a-f]{32}", e["err"]) else "exit-6-names-no-backup"
    return None


def exits(h: History) -> None:
    for e in h.requests:
        kind = kind_of_wrong_exit(h, e)
        if kind:
            h.violation(kind, e, e.get("crash") or command(e))
    for e in h.by["panic"]:
        h.violation("panic", e, e["node"])
    for e in h.by["rig"]:
        h.violation("rig", e, "the checker itself failed")


def status(h: History) -> None:
    """M59, M90: no data is called lost, and the cluster is not called healthy with a node down or the link cut."""
    for e in (e for e in h.by["verdict"] if e["out"]):
        verdict = e["out"]["verdict"]
        if (verdict == "data-lost" or any(e["out"]["lost"])) and not status_shows_only_parked_damage(h, e):
            h.violation("status-cried-wolf", e, e["out"])
        elif verdict == "healthy" and any(f["t0"] < e["t0"] and e["t1"] < f["t1"] for f in h.ops("down", "cut")):
            h.violation("falsely-healthy", e)


def changes_need_both_sites(h: History) -> None:
    new_names = [e for e in done(h.ops("once", "log")) if not e["out"]["already_saved"]]
    objects = [e for e in done(h.by["s3-write"]) if not e.get("changes_nothing")]
    for e in done(h.ops(*CHANGES)) + new_names + objects:
        if not e.get("alone") and any(cut["t0"] < e["t0"] and e["t1"] < cut["t1"] for cut in h.by["cut"]):
            h.violation("change-accepted-while-cut", e, command(e))


def demands(h: History) -> None:
    for e in h.by["demand"]:
        if not e["holds"]:
            h.violation(e["kind"], e, e["text"])
    counts = collections.Counter(e["kind"] for e in h.by["demand"])
    h.figures.append(f"demands: {dict(sorted(counts.items()))}")


def jobs(h: History) -> None:
    """After a worse fault, an agent may wait five minutes before it tries again."""
    for e in h.by["job-run"]:
        if not e["saved"] and h.only_mild_during(e):
            h.violation("job-not-run", e, e["source"])


def late_copies(h: History) -> None:
    """Shows that the calls which were held up include the changes themselves."""
    for found in h.by["changes"]:
        if len(found["calls"]) < 4:
            h.violation("rig", found, f"the delay line found only these changes: {found['calls']}")
        calls = [e["held"] for e in h.requests if e["op"] != "setup" and "bytes" in e.get("held", {})]
        for way, (nth, size) in sorted(found["calls"].items()):
            held = [call for call in calls if call["way"] == way]
            sizes = [call["bytes"] for call in held if call["nth"] == nth]
            itself = sum(other > size if way == "save" else abs(other - size) < 8 for other in sizes)
            h.figures.append(f"{way}: {len(held)} calls were held up, and {itself} were the change itself (call {nth})")


CHECKS = (exits, status, changes_need_both_sites, demands, jobs, late_copies)
