"""Starts the cluster, and keeps the clients at work while faults strike."""
import random
import threading
import time

from checker.clients import cast
from checker.faults import deck, mounts
from checker.faults.dealer import Dealer
from checker.rig import cores, network
from checker.rig.record import KEEP_ALL, MAX_SKEW, QUOTA, UPLOAD_TIMEOUT, now
from checker.rig.run import ROLES, SECOND_OFFICER, Run
from checker.rig.source import Source

CALM_BACKUPS = 60  # are saved before the first fault, however slow the machine
ERASURES_PER_DAY = 100  # the default, by docs/approvals.md
PHASE = 12  # seconds for which each client keeps one pace


def start_cluster(run: Run) -> None:
    args = run.args
    if args.network:
        network.set_up()
    flags = ["--nodes", str(args.nodes), "--chunk-size", args.chunk_size, "--wan-rtt", args.wan_rtt]
    flags += ["--max-skew", f"{MAX_SKEW}s", "--policy-delay", "1s", "--upload-timeout", f"{UPLOAD_TIMEOUT}s"]
    flags += ["--cleanup-interval", args.cleanup_interval]
    if "approvals" in args.without.split(","):
        flags += ["--erasures-per-day", "65535"]  # they are all counted, but none waits for an approval
    else:
        run.record.note("daily-limit", backups=ERASURES_PER_DAY)
    if args.catalog_cells:
        flags += ["--catalog-cells", str(args.catalog_cells)]
    if not args.usual_upkeep and "--eager-upkeep" in run.cluster.dev("up", "--help"):  # earlier releases lack it
        flags.append("--eager-upkeep")
    run.cluster.dev("up", *flags)
    if args.mounts:
        mounts.give_each_node_a_disk(run)


def administer(run: Run, sources: list[str]) -> None:
    """Issues the credentials, sets the lasting quota and policy, and saves the bulk."""
    roles = {name: "source" for name in (*sources, "bulk-0")} | {role: role for role in ROLES}
    for name, role in {**roles, SECOND_OFFICER: "compliance", "revoked": ",".join(ROLES)}.items():
        run.call("must", "credential", "issue", name, "--role", role, "--out", f"{run.work}/{name}.json")
    run.call("must", "credential", "revoke", "revoked")
    run.call("must", "quota", "set", "quota-*", QUOTA)
    rules = ("--keep-all", f"{KEEP_ALL}s", "--daily", "7", "--lock-daily", "2h")
    run.call("must", "policy", "set", "p", "--sources", "pol-*", *rules)
    bulk = Source(run, "bulk-0")
    for n in range(run.args.bulk // 8):
        bulk.fill({"data": (f"bulk{n}", 8 << 20)})
        bulk.save(random.Random(n))


def paced(run: Run, number: int, rest: float) -> float:
    """Makes traffic uneven: each client has its rushes and lulls, and now and then all fall silent."""
    phase, into_phase = divmod(now() - run.began, PHASE)
    hush = random.Random(f"{run.args.seed}/hush/{int(phase)}").random() < 0.1
    factor = random.Random(f"{run.args.seed}/{number}/{int(phase)}").choice((0.2, 1, 1, 2, 4))
    return max(PHASE - into_phase if hush else 0, rest * factor * float(run.args.pace))


def keep_working(run: Run, number: int, client: cast.Client) -> None:
    rng, rest = random.Random(f"{run.args.seed}/{number}"), 0.0
    try:
        while not run.stop.wait(rest):
            rest = client.step(run, rng)
            if client.name != "lister":  # listings are the judge's eyes, so they never pause
                rest = paced(run, number, rest)
    except Exception:
        run.record.note_exception()


def work_calmly(run: Run) -> None:
    """Lets the clients work without a fault, so that the judge learns a backup's usual time."""
    time.sleep(10)
    give_up = now() + 120
    while len(run.acked) < CALM_BACKUPS and now() < give_up:
        time.sleep(0.5)


def deal_faults(run: Run, dealer: Dealer, names: list[str]) -> bool:
    """Goes through the faults in shuffled order, again and again. Stops if the cluster does not heal."""
    rng, end = dealer.rng, now() + run.args.seconds
    hand: list[str] = []
    healed, rounds = True, 0
    every_third = "upgrade" if run.args.upgrade_to else "rotate_secret" if run.args.rotate else ""
    while healed and now() < end:
        time.sleep(2 + rng.random() * 3)
        hand = hand or rng.sample(names, len(names))
        name = every_third if every_third and rounds % 3 == 0 else hand.pop()
        healed = dealer.deal(name, rng.randint(0, run.args.overlap))
        rounds += 1
    return healed


def under_faults(run: Run) -> bool:
    """Returns whether the cluster healed after every fault."""
    rng, names = random.Random(run.args.seed), deck.chosen(run.args)
    start_cluster(run)
    dealer = Dealer(run, rng)
    dealer.settle_in()
    clients, sources = cast.assemble(run)
    administer(run, sources)
    threads = [threading.Thread(target=cores.watch, args=(run.record, run.stop), daemon=True)]
    for number, client in enumerate(clients):
        threads.append(threading.Thread(target=keep_working, args=(run, number, client), daemon=True))
    for thread in threads:
        thread.start()
    healed = False
    try:
        work_calmly(run)
        healed = deal_faults(run, dealer, names)
    finally:
        run.stop.set()
        give_up = now() + 30  # in a cluster that did not heal, some clients never end
        for thread in threads:
            thread.join(None if healed else max(0, give_up - now()))
    return healed
