"""Clients that get, use, overstep and lose credentials."""
import random
from typing import Any

from checker.clients.patients import Ward
from checker.clients.settings import Register
from checker.rig.mishaps import Process
from checker.rig.record import SITES, SOLO, Event
from checker.rig.run import ANY, ROLES, Run, approval_asked
from checker.rig.threads import for_each


def issue_of(event: Event, *sites: str) -> Event:
    """What the judge needs to know of the request that made a token or a recovery credential."""
    return {"t0": event["t0"], "t1": event["t1"], "sites": sites}


def issue_for_recovery(run: Run, name: str, source: str, site: str) -> Event:
    flags = ("--source", source, "--recovery", "--out", f"{run.work}/{name}.json")
    argv = ("recovery-issue", "credential", "issue", name, *flags)
    may_waive = run.binary == run.first_binary and bool(run.args.upgrade_to)  # below format level 3, a lone site does
    asked = run.call(*argv, who="admin", site=site, refusable=True, unapproved=not may_waive)
    waiting, alone = approval_asked(asked), f"Only {site} has the request" in asked["err"]
    run.demand(asked["rc"] not in (2, 8) or waiting, "wrong-exit-code", asked)
    since: Event = {"asked_alone": asked["t0"]} if alone else {}
    op, at = ("lone-grant", site) if alone else ("grant", None)
    if not waiting or run.call(op, "approval", "grant", waiting, who="compliance", site=at, **since)["rc"] != 0:
        return asked
    issued = run.call(*argv, who="admin", site=site, refusable=True, **since)
    parted = alone or f"Only {site} has the request" in issued["err"]  # the judge knows whether the sites met meanwhile
    lawful = run.may_have_lapsed(asked["t0"]) or (parted and approval_asked(issued))
    run.demand(issued["rc"] not in (2, 8) or lawful, "approval-forgotten", issued)
    return issued


def replacement(run: Run, rng: random.Random) -> float:
    """Gets a recovery credential from one site, uses it within its rights and beyond them, and has it revoked."""
    own, foreign = run.pick(rng, "rec", "thin"), run.pick(rng, "vault")
    if not own or not foreign:
        return 1
    name, site = f"spare-{rng.getrandbits(40):x}", rng.choice(SITES)
    issued = issue_for_recovery(run, name, own.source, site)
    if issued["rc"] != 0:
        return 4
    run.tar(own.id, site, who=name, cache="spare", issue=issue_of(issued, site))
    beyond = (f"restore {foreign.id} --tar", f"erase {own.id} --yes", "backup --stdin-name x -- echo x")
    run.call("forbidden", *rng.choice(beyond).split(), who=name, site=rng.choice(ANY), cache="spare")
    revoked = run.call("recovery-revoke", "credential", "revoke", name, "--recovery", who="admin", site=site, name=name)
    if revoked["rc"] == 0:
        run.revoked.append(name)
    return 4


def issue_and_revoke(run: Run, rng: random.Random) -> None:
    name = f"leaver-{rng.getrandbits(40):x}"
    flags = ("--role", "restore", "--out", f"{run.work}/{name}.json")
    issued = run.call("issue", "credential", "issue", name, *flags, site=rng.choice(ANY))
    if issued["rc"] != 0:
        return
    run.call("use", "list", "--source", "vault-0", "--brief", who=name, site=rng.choice(ANY), cache="spare")
    revoked = run.persist(lambda: run.call("revoke", "credential", "revoke", name, who="admin", site=rng.choice(ANY)))
    if revoked["rc"] == 0:
        run.revoked.append(name)


def revoker(run: Run, rng: random.Random) -> float:
    """Revokes credentials, and tries those that were revoked lately."""
    if rng.random() < 0.3:
        issue_and_revoke(run, rng)
    backup = run.pick(rng, "")
    if run.revoked and backup:
        who = rng.choice(run.revoked[-rng.choice((4, 20)) :])
        argv = rng.choice((["list", "--brief"], ["cat", backup.id, "serial"]))
        run.call("forbidden", *argv, who=who, site=rng.choice(ANY), cache="spare", revoked=True)
    return 1


def intruder(run: Run, rng: random.Random, ward: Ward) -> float:
    """Asks for what docs/credentials.md gives only to other roles."""
    backup = run.pick(rng, "vault", "big")
    if not backup:
        return 0.8
    allowed: dict[str, list[str]] = {
        f"erase {backup.id} --yes": ["compliance"],
        f"lock {backup.id} --for 1h": ["compliance"],
        f"hold {backup.id} --name intruder --reason x": ["compliance"],
        "hold --source vault-0 --name intruder --reason x": ["compliance"],
        f"redact {backup.id} --path serial --yes": ["compliance"],
        f"case show case-{ward.first - 1}": ["compliance"],
        f"cat {backup.id} serial": ["restore"],
        f"restore {backup.id} --tar": ["restore"],
        "backup --stdin-name x --source intruder -- echo x": [],
        "quota remove quota-*": ["admin"],
        "policy remove p": ["admin"],
        "credential revoke auditor": ["admin"],
        "credential invite intruder --recovery": ["admin"],
        "gc": ["admin", "compliance"],
        "audit list": ["auditor", "compliance"],
        "list": [*ROLES, "rec-0"],
    }
    command = rng.choice(list(allowed))
    who = rng.choice([name for name in (*ROLES, "rec-0", "revoked") if name not in allowed[command]])
    run.call("forbidden", *command.split(), who=who, site=rng.choice(ANY), revoked=who == "revoked")
    return 0.8


def enrol(run: Run, who: str, invited: Event) -> Event:
    def type_token(process: Process) -> None:
        assert process.stdin
        process.stdin.write(invited["out"][0]["token"].encode())

    issue = issue_of(invited, *SITES)
    return run.call("enrol", "enrol", who=who, cache="spare", doomed=True, issue=issue, during=type_token)


def latecomer(run: Run, rng: random.Random) -> float:
    """Gets a token and a recovery credential, and uses them only after a fault or two."""
    name, site = f"{SOLO}late-{rng.getrandbits(32):x}", rng.choice(SITES)
    invited = run.ask("issue", "credential", "invite", name, site=rng.choice(ANY))
    issued = issue_for_recovery(run, f"{name}-spare", "vault-0", site)
    run.stop.wait(15 + rng.random() * 30)
    if invited["rc"] == 0:
        enrol(run, name, invited)
    if issued["rc"] == 0:
        run.call("use", "list", "--brief", who=f"{name}-spare", site=site, cache="spare", issue=issue_of(issued, site))
    return 1


def tokens(run: Run, rng: random.Random) -> float:
    """M96, M97: two machines spend one token at once, and a third later. The list of credentials follows."""
    name = f"{SOLO}new-{rng.getrandbits(32):x}"
    invited = run.ask("issue", "credential", "invite", name, site=rng.choice(ANY))
    if invited["rc"] != 0:
        return 1
    tries: list[Event] = []
    for_each(range(2), lambda n: tries.append(enrol(run, f"{name}-{n}", invited)))
    run.stop.wait(rng.random() * 8)
    tries.append(enrol(run, f"{name}-2", invited))
    won = [e for e in tries if e["rc"] == 0]
    if not won:
        return 2

    def states(out: Any) -> list[str]:
        return [entry["state"] for entry in out if entry["name"] == name]

    def follow(change: Event, state: str) -> None:
        register.changed(change, [state])
        for site in ANY:
            listed = run.ask("change", "credential", "list", site=site, extract=states)
            if not run.may_have_lapsed(invited["t0"]):
                register.check(listed)

    register = Register(run, "M96-list")
    follow(won[0], "enrolled")
    run.call("use", "list", "--brief", who=won[0]["who"], cache="spare", site=rng.choice(ANY))
    revoked = run.call("revoke", "credential", "revoke", name, site=rng.choice(ANY))
    run.demand(revoked["rc"] != 4, "M96-known", revoked)
    follow(revoked, "revoked")
    if revoked["rc"] == 0:
        run.revoked.append(won[0]["who"])
    return 2
