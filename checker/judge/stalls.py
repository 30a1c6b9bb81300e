"""A mild fault holds no small backup up for long: M80.

A small backup has 1 MiB at most, and nothing befell its client. Its usual time is that which nine in ten took while
there was no fault. It stalls if it takes the limit, 2 s by default, longer than that. While a site catches up it may
also take three times its usual time. Each fault is reported once, by its slowest backup.
"""
import collections
import statistics

from checker.judge.history import History, done
from checker.rig.record import Event

SMALL = 1 << 20
GOAL = 1  # seconds that a backup is meant to take in future when a leader or an entry node fails; it is only counted
NEEDED = 20  # backups without a fault, to know the usual time


def took(e: Event) -> float:
    return float(e["t1"] - e["t0"])


def small_backups(h: History) -> list[Event]:
    saved = done(h.ops("backup", "save"))
    return [e for e in saved if not e.get("struck") and e["out"]["logical_bytes"] <= SMALL]


def kind_of_stall(e: Event, faults: list[Event], backups: list[Event]) -> str | None:
    """None if no bound is promised, as while a site or most of a cell is away."""
    names = " ".join(f["name"] for f in faults)
    if not faults:
        return "stall-without-fault"
    if "net_full_link" in names:  # it costs time, in proportion to the bytes that wait
        return None
    if all(f["mild"] for f in faults):
        if "net_" in names:
            return "stall-on-broken-link"
        slow = any(part in names for part in ("stutter", "slow_", "limit_"))
        return "stall-on-slow-node" if slow else "stall-on-node-failure"
    if len(faults) == 1 and faults[0].get("forgets") and "mended" in faults[0]:
        resumed = any(faults[0]["mended"] < other["t0"] and other["t1"] < e["t0"] for other in backups)
        return "stall-in-refill" if resumed else None
    return None


def busy(h: History, e: Event) -> str:
    shares = [c["busy"] for c in h.by["cores"] if c["t0"] < e["t1"] and e["t0"] < c["t1"]]
    return f"{statistics.mean(shares):.0%}" if shares else "unknown"


def stalls(h: History, limit: float) -> None:
    backups = small_backups(h)
    calm = [took(e) for e in backups if not h.during(e)]
    if len(calm) < NEEDED:
        h.violation("stalls-not-judged", h.by["begin"][0], f"only {len(calm)} small backups ran without a fault")
        return
    usual = statistics.quantiles(calm, n=10)[-1]
    stalled: dict[tuple[str, float], list[Event]] = collections.defaultdict(list)  # by kind and fault
    for e in (e for e in backups if took(e) > usual + limit):
        faults = h.during(e)
        kind = kind_of_stall(e, faults, backups)
        if kind and (kind != "stall-in-refill" or took(e) > 3 * usual):
            stalled[kind, faults[0]["t0"] if faults else 0].append(e)
    for (kind, _), some in stalled.items():
        worst = max(some, key=took)
        text = f"{len(some)} small backups, the slowest {took(worst):.1f} s, with the cores {busy(h, worst)} busy"
        h.violation(kind, worst, text)
    failover = [took(e) for e in backups if h.only_mild_during(e) and any(map(is_failover, h.during(e)))]
    h.figures.append(
        f"small backups: usually {usual:.2f} s. While a leader or an entry node failed, "
        f"{sum(t > GOAL for t in failover)} of {len(failover)} took over {GOAL} s, "
        f"and the slowest {max(failover, default=0):.1f} s"
    )


def is_failover(fault: Event) -> bool:
    return fault["name"].partition("(")[0] in ("kill_leader", "pause_leader", "kill_entry", "pause_gateways")
