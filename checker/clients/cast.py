"""Which clients take part in a run."""
import random
from collections.abc import Callable
from typing import NamedTuple

from checker.clients import backups, chain, credentials, images, late_copies, lookalikes, objects, officers, once
from checker.clients import one_site, own_case, patients, policies, restores, settings, snapshots, streams, views
from checker.clients import approvals, jobs, logs, ransomware, rivals, third_copy, two_jobs, watchers
from checker.rig.record import SITES, Event
from checker.rig.run import Run
from checker.rig.source import Source

CROWD = 12
# --no-removals leaves these out: the last three only for their size.
REMOVERS = """twice archivers chain own_case removed_policies locking_policies quotas cases refused frozen late images
    objects ransomware lookalikes mounted exported limited governed repeated large_tree big resumed database
    logs third_copy""".split()
# --rotate leaves these out, since it ends S3 keys, tokens and recovery credentials.
SHORT_LIVED = "objects replacement latecomer tokens".split()


class Client(NamedTuple):
    name: str
    step: Callable[[Run, random.Random], float]


def assemble(run: Run) -> tuple[list[Client], list[str]]:
    """Returns the clients, and the names of the sources that need credentials."""
    clients: list[Client] = []
    names: list[str] = []
    left_out = set(run.args.without.split(",")) | set(REMOVERS if run.args.no_removals else ())
    if run.args.rotate:
        left_out.update(SHORT_LIVED)
    if run.args.routine_cleanup:
        left_out.add("cleaner")

    def add(function: Callable[..., float], *state: object, count: int = 1) -> None:
        if function.__name__ not in left_out:
            clients.extend([Client(function.__name__, lambda run, rng: function(run, rng, *state))] * count)

    def sources(prefix: str, count: int) -> list[Source]:
        names.extend(f"{prefix}-{n}" for n in range(count))
        return [Source(run, name) for name in names[-count:]]

    def add_each(function: Callable[..., float], prefix: str, count: int, *state: object) -> None:
        for source in sources(prefix, count):
            add(function, *state, source)

    ward = patients.Ward(sources("rec", 5))
    for source in ward.sources:
        add(patients.records, ward, source)
    ward.sources += sources("rec-parked", 1)
    add(patients.parked_records, ward, ward.sources[-1])
    add_each(patients.vault, "vault", 1, ward)
    add(patients.cases, ward)
    add_each(snapshots.snapshots, "rec-snapshot", 1, ward)

    add_each(backups.big, "big", 2)
    add_each(backups.dump, "dump", 1)
    add_each(backups.repeated, "same", 1)
    add_each(backups.resumed, "res", 1)
    add_each(backups.large_tree, "tree", 2)
    add_each(backups.thinned, "thin", 1)
    add_each(backups.held, "held", 2)
    add(backups.crowd, sources("crowd", CROWD))
    names.append("pair-0")
    for n in range(2):  # one has the even serial numbers, and the other the odd
        add(backups.paired, Source(run, "pair-0", folder=f"pair-{n}", serial=n, step=2))

    add(officers.officer, count=run.args.officers)
    add(officers.source_holds)
    for source in sources("refused", 2):
        add(officers.refused, source, {})
    if "late" not in left_out:
        add_each(late_copies.late, "late", 2, late_copies.find_the_changes(run))

    add_each(policies.governed, "pol", 2)
    add_each(policies.limited, "quota", 1)
    add(policies.removed_policies, [])
    add(policies.locking_policies)
    add(policies.quotas)

    add(restores.restorer, "dest0", ("big", "res"), 2)
    add(restores.restorer, "dest1", ("",), 0.6)
    add(restores.restorer, "dest2", ("",), 0.6)
    add(restores.roller, ("tree",))
    add(restores.roller, ("rec", "thin", "crowd", "pair"))
    add_each(restores.frozen, "frozen", 1)
    add_each(views.mounted, "mount", 1)
    add_each(views.exported, "nbd", 1)
    add(restores.ghosts)
    add(restores.newest)
    add(restores.recoverer, restores.Recovery())

    add(credentials.replacement)
    add(credentials.revoker)
    add(credentials.intruder, ward)
    add(credentials.tokens)
    add(credentials.latecomer, count=3)

    spares: list[str] = []
    add(one_site.issuer, spares)
    add(one_site.suspender, spares)
    holds: list[Event] = []
    add(one_site.holder, holds)
    add(one_site.releaser, holds)
    for site in SITES:
        add_each(one_site.parker, f"held-parked-{site}", 1, site)
        add(one_site.parked_lister, site)

    for site in SITES:
        add(watchers.lister, site)
    for watcher in (watchers.cleaner, watchers.inspector, watchers.trail_follower, watchers.watcher):
        add(watcher)

    add(chain.chain, count=3)
    add(own_case.own_case, count=2)
    add(lookalikes.lookalikes)
    add(streams.by_name)
    add(streams.twice)
    add(images.images)
    add(once.archivers, count=2)
    add(logs.logs, count=2)
    add(settings.quota_race)
    add(settings.quota_register, settings.Register(run, "M1-quota"))
    add(settings.policy_register, settings.Register(run, "M1-policy"))

    if "database" not in left_out:
        for source in sources("rec-database", 2):  # they start from the same bytes
            ward.sources.append(source)
            add(patients.database, ward, source)

    add(jobs.jobs, count=2)
    add(ransomware.ransomware)
    add(two_jobs.two_jobs)
    add(third_copy.third_copy, count=2)
    if "approvals" not in left_out:
        for client in (approvals.approved_invitation, approvals.revoked_approver, approvals.approved_release):
            add(client)

    if "objects" not in left_out:
        store = objects.Store(run)
        for endpoint in store.endpoints:
            add(objects.endpoint, endpoint)
        add(objects.objects, store, count=3)
        add(objects.locked_objects, store)
        for rival in (rivals.shared_key, rivals.changed_bucket, rivals.held_object):
            add(rival, store)
        run.tidy_up = lambda: objects.serve(run, store.endpoints[0], lambda _: objects.abort_uploads(store))
    return clients, names
