"""Solo clients that ask for what needs a second person: see docs/approvals.md."""
import random
from collections.abc import Callable

from checker.clients.solo import Solo
from checker.rig.record import REUSED_HOLD, SITES, Event
from checker.rig.run import ANY, SECOND_OFFICER, Run, approval_asked
from checker.rig.threads import for_each

Act = Callable[[str | None], Event]  # makes the request at a site


class Request(Solo):
    """Each step returns whether the next can follow."""

    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "approval")
        self.id = ""

    def is_refused(self, act: Act, kind: str) -> bool:
        event = act(self.rng.choice(ANY))
        self.id = approval_asked(event)
        self.run.demand(event["rc"] in (5, 6) or self.id, kind, event)
        return bool(self.id)

    def grant(self, officer: str) -> bool:
        """A wrong clock may have let the request lapse."""
        event = self.run.call("grant", "approval", "grant", self.id, who=officer, site=self.rng.choice(ANY))
        self.run.demand(event["rc"] != 4 or self.run.may_have_lapsed(self.began), "request-forgotten", event)
        return bool(event["rc"] == 0)

    def repeat(self, act: Act, sites: tuple[str | None, ...]) -> bool:
        events: list[Event] = []
        for_each(sites, lambda site: events.append(act(site)))
        exits = [event["rc"] for event in events]
        self.run.demand(exits.count(0) <= 1, "approval-used-twice", events[-1], exits)
        lapsed = self.run.may_have_lapsed(self.began)
        self.run.demand({0, 5, 6} & set(exits) or lapsed, "approval-forgotten", events[-1], exits)
        return 0 in exits and 6 not in exits

    def invite(self, site: str | None) -> Event:
        """trail.py checks that the audit trail has no more invitations than were acknowledged."""
        argv = ("credential", "invite", self.source, "--role", "restore")
        return self.run.call("issue", *argv, who="admin", site=site, refusable=True)


def approved_invitation(run: Run, rng: random.Random) -> float:
    """An approval serves once, even if it is used at both sites at one moment."""
    request = Request(run, rng)
    if request.is_refused(request.invite, "acted-without-approval") and request.grant("compliance"):
        used = request.repeat(request.invite, rng.choice((SITES, (None,))))
        if used:
            request.is_refused(request.invite, "approval-used-twice")
    return 2


def revoked_approver(run: Run, rng: random.Random) -> float:
    """An approval ends with the credential of its officer."""
    request = Request(run, rng)
    officer = f"{request.source}-officer"
    flags = ("--role", "compliance", "--out", f"{run.work}/{officer}.json")
    issued = run.call("issue", "credential", "issue", officer, *flags)
    if issued["rc"] == 0 and request.is_refused(request.invite, "acted-without-approval") and request.grant(officer):
        revoked = run.call("revoke", "credential", "revoke", officer, site=rng.choice(ANY))
        if revoked["rc"] == 0:
            request.is_refused(request.invite, "approval-outlives-officer")
    return 5


def approved_release(run: Run, rng: random.Random) -> float:
    """An officer releases another's hold. The approval does not cover a later hold of that name."""
    request = Request(run, rng)
    saved = request.save("--stdin-name", "x", "--", "echo", "x")
    if saved["rc"] != 0:
        return 1
    id = saved["out"]["id"]

    def release(site: str | None) -> Event:
        return run.release(id, REUSED_HOLD, who=SECOND_OFFICER, site=site, refusable=True)

    for kind in ("acted-without-approval", "approval-used-twice"):
        placed = run.hold(id, REUSED_HOLD)
        refused = placed["rc"] == 0 and request.is_refused(release, kind)
        if not refused:
            break
        holds = request.ask("list", "--source", request.source, extract=lambda out: [len(row["holds"]) for row in out])
        request.expect(holds, "hold-broken", [1])
        own = run.call("grant", "approval", "grant", request.id, who=SECOND_OFFICER, refusable=True)
        run.demand(own["rc"] != 0, "approved-own-request", own)
        released = request.grant("compliance") and request.repeat(release, (rng.choice(ANY),))
        if not released:
            break
    return 2
