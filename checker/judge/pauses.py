"""After the sites have been apart, nothing expires until they have been in touch for as long."""
from checker.judge.history import History, earliest
from checker.rig.record import Event

UNCOUNTED = 5  # seconds: a silence of 4 s does not count, and the checker's own timing is good to 1 s
SPARE = 2  # nodes that a cell can do without


def separations(h: History) -> list[Event]:
    """The cuts, and the outages of one site, in which no other large outage stopped a site's count."""
    outages = [e for e in h.by["down"] if len(e["nodes"]) > SPARE]
    found = h.by["cut"] + [e for e in outages if e["fault"] in ("kill_site", "pause_site")]
    others = outages + h.by["apart"]
    return [e for e in found if not any(o is not e and o["t0"] < e["t1"] and e["t0"] < o["t1"] for o in others)]


def pause_ends(h: History, apart: Event) -> float:
    """A cell that loses its log may lose the pause with it."""
    log_lost = earliest(f["t0"] for f in h.by["fault"] if f.get("forgets") and f["t1"] > apart["t0"])
    return min(float(apart["t1"] + apart["t1"] - apart["t0"] - UNCOUNTED), log_lost)


def expiry_is_put_off(h: History) -> None:
    judged = 0
    for apart in separations(h):
        until = pause_ends(h, apart)
        listings = [e for e in h.lists if apart["t1"] < e["t0"] and e["t1"] < until]
        for id, saved in h.saved.items() if listings else ():
            due = h.expires(h.origin[id])
            if saved < apart["t0"] < due < until:
                judged += 1
                lacking = [e for e in listings if id not in e["ids"] and e["t1"] < h.first_asked_to_go(id)]
                if lacking:
                    h.violation(
                        "expired-too-soon-after-cut", lacking[0], f"{id}, {until - lacking[0]['t1']:.1f} s early"
                    )
    h.figures.append(f"{judged} expiries were due while a pause after a cut must have lasted")


CHECKS = (expiry_is_put_off,)
