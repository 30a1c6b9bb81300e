"""One run: the commands that clients give, and what they tell each other."""
import argparse
import dataclasses
import io
import json
import math
import os
import random
import re
import signal
import subprocess
import tarfile
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from checker.rig import files
from checker.rig.cluster import Cluster
from checker.rig.mishaps import Process
from checker.rig.record import SELF_JUDGED, SITES, Event, Record, Row, now

ANY = (None, *SITES)  # the choices for --site
ROLES = ("restore", "compliance", "auditor", "admin")  # each has a credential of that name
SECOND_OFFICER = "deputy"  # another credential with the role compliance
HUNG = 420  # seconds after which a command is stopped and counts as hung
RELEASE_LASTS = 30  # seconds for which a client's machine keeps one release during an upgrade
APPROVAL_LASTS = 7 * 86400  # seconds


class Backup(NamedTuple):
    id: str
    source: str


class Ack(NamedTuple):
    id: str
    began: float
    ended: float


@dataclasses.dataclass
class Skew:
    """A time in which some clocks were wrong."""

    seconds: float  # by which they were fast
    began: float
    ended: float = math.inf


class Run:
    def __init__(self, args: argparse.Namespace, work: str, cluster_dir: str) -> None:
        self.args, self.work = args, work
        self.binary = self.first_binary = os.environ["LOCKVAULT_BIN"]  # an upgrade changes the first
        self.record = Record(f"{work}/record.jsonl")
        self.cluster = Cluster(self.binary, cluster_dir, self.record, args.network)
        self.stop = threading.Event()  # set when the load ends
        self.began = now()
        self.known: list[Backup] = []  # oldest first; some are gone
        self.acked: list[Ack] = []  # the backups that exited 0 or 7
        self.erased: list[str] = []  # the IDs whose erasure was acknowledged
        self.repeated: dict[str, float] = {}  # by request: when a removal last set out to use its approval
        self.revoked: list[str] = []  # the credentials whose revocation was acknowledged
        self.revoked_at_one_site: list[str] = []
        self.kept_until = 0.0  # when the last --keep of a Source's backup ends
        self.healthy_at = 0.0  # when the cluster last healed
        self.damage_held_by: set[str] = set()  # holds that keep a damaged parked backup, and so the cluster unhealthy
        self.tidy_up: Callable[[], None] = lambda: None  # what clients have left to do once all have stopped
        self.skews: list[Skew] = []
        self.cell_added = self.rotated = False
        self.record.note("begin", wall=time.time(), args=vars(args), machine=describe_machine(work))

    def age(self) -> int:
        return int(now() - self.began)

    def skews_since(self, since: float) -> list[float]:
        return [skew.seconds for skew in self.skews if skew.ended > since]

    def may_have_lapsed(self, since: float) -> bool:
        """Whether a clock has been so fast that it ends a request, an approval or a certificate from that time."""
        return any(seconds >= APPROVAL_LASTS for seconds in self.skews_since(since))

    def program(self, op: str, machine: str) -> str:
        """During an upgrade, machines go to and fro between the releases, with one cache. Some stay behind after it."""
        if self.args.upgrade_to and op in ("backup", "restore", "agent", "serve"):
            turn = random.Random(f"{self.args.seed}/{machine}/{self.age() // RELEASE_LASTS}")
            return str(turn.choice((self.first_binary, self.args.upgrade_to)))
        return self.binary

    def call(
        self,
        op: str,
        *argv: object,
        who: str = "dev",
        site: str | None = None,
        cache: str | None = None,
        during: Callable[[Process], Event | None] | None = None,
        then: Callable[[], None] | None = None,
        parse: Callable[[Event, bytes], None] | None = None,
        stdin: Any = subprocess.PIPE,
        program: str = "",
        **facts: Any,
    ) -> Event:
        """Runs one command and records it, with any further facts that the judge needs.

        who names a credential, and "dev" has every role. cache names the client's machine, which is who's by default.
        during runs beside the command, and then after it. parse adds to the event from standard output.
        """
        config = f"{self.cluster.dir}/client.json" if who == "dev" else f"{self.work}/{who}.json"
        machine = cache or who
        env = dict(os.environ, XDG_CACHE_HOME=f"{self.work}/cache/{machine}", XDG_STATE_HOME=f"{self.work}/state")
        words = [str(word) for word in argv]
        event = dict(who=who, machine=machine, site=site, argv=words, t0=now(), **facts)
        program = program or self.program(op, machine)
        if program != self.binary:
            event["program"] = program
        command = [program, "--config", config, *(["--site", site] if site else []), *words]
        process = subprocess.Popen(command, env=env, stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            if during:
                event.update(during(process) or {})
            out, err = process.communicate(timeout=HUNG)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGQUIT)  # for its goroutines
            out, err = process.communicate()
            event["hung"] = True
        event.update(t1=now(), rc=process.returncode, err=err.decode(errors="replace")[-900:])
        if b"\ngoroutine " in err:
            event["crash"] = f"{self.work}/crash-{process.pid}.txt"
            files.write(event["crash"], err)
        if then:
            then()
        try:
            if parse:
                parse(event, out)
        except Exception as error:
            raise RuntimeError(f"cannot read the answer to {words}: {out[:2000]!r}") from error
        return self.record.note(op, **event)

    def ask(self, op: str, *argv: object, extract: Callable[[Any], Any] = lambda out: out, **more: Any) -> Event:
        """Calls with --json. The event's "out" is what extract takes from the answer."""

        def parse(event: Event, out: bytes) -> None:
            try:
                event["out"] = extract(json.loads(out))
            except ValueError:
                event["out"], event["unparsed"] = None, True

        return self.call(op, "--json", *argv, parse=parse, **more)

    def read(self, op: str, *argv: object, **more: Any) -> Event:
        """Calls, and records standard output as the text "out"."""
        return self.call(op, *argv, parse=lambda event, out: event.update(out=out.decode(errors="replace")), **more)

    def demand(self, holds: object, kind: str, event: Event, seen: object = "") -> bool:
        """Records a client's own verdict on an answer. The judge reports those that do not hold."""
        failure = dict(text=f"{' '.join(event['argv'])}: exit {event['rc']}: {str(seen)[:700]}", err=event["err"])
        where = dict(t0=event["t0"], t1=event["t1"], site=event["site"])
        self.record.note("demand", kind=kind, holds=bool(holds), **where, **({} if holds else failure))
        return bool(holds)

    def heal(self, after: str) -> bool:
        event = self.call("heal", "status", "--wait-healthy", "240s", fault=after)
        if event["rc"] == 0:
            self.healthy_at = event["t1"]
        return bool(event["rc"] == 0)

    def pick(self, rng: random.Random, *prefixes: str) -> Backup | None:
        """A backup of a source with one of these prefixes, and most often a recent one."""
        recent = [b for b in self.known[-120:] if b.source.startswith(prefixes)] if rng.random() < 0.8 else []
        some = recent or [b for b in self.known if b.source.startswith(prefixes)]
        return rng.choice(some) if some else None

    def listing(self, site: str | None, keep_solo: bool = False, **more: Any) -> Event:
        """Lists all backups into the event's "rows". Those of solo sources go into "solo", or nowhere."""

        def parse(event: Event, out: bytes) -> None:
            if event["rc"] != 0:
                return
            rows = [parse_row(entry) for entry in json.loads(out)]
            event["rows"] = [row for row in rows if not row.source.startswith(SELF_JUDGED)]
            if keep_solo:
                event["solo"] = [row for row in rows if row.source.startswith(SELF_JUDGED)]
            have = {backup.id for backup in self.known}
            self.known += [Backup(row.id, row.source) for row in event["rows"] if row.id not in have]

        return self.call("list", "list", "--json", who="auditor", site=site, parse=parse, **more)

    def parked(self, site: str, **more: Any) -> Event:
        more.update(who="auditor", site=site, extract=lambda out: [parse_row(entry) for entry in out])
        return self.ask("parked", "list", "--parked", **more)

    def find(self, pattern: str, site: str | None, source: str | None = None) -> Event:
        def parse(event: Event, out: bytes) -> None:
            if event["rc"] == 4 and "nothing was searched" in event["err"]:  # judged as an answer with no match
                event["rc"], out = 0, b"[]"
            try:
                found = [f for f in json.loads(out) if not f["source"].startswith(SELF_JUDGED)]
                event["out"] = [[f["id"], f["source"], f["path"], f["size"]] for f in found]
            except ValueError:
                event["out"], event["unparsed"] = None, True

        flags = ["--source", source] if source else []
        argv = ("--json", "find", pattern, *flags)
        return self.call("find", *argv, who="compliance", site=site, source=source, parse=parse)

    def show_case(self, op: str, name: str, **more: Any) -> Event:
        """The event's "out" has the ID, the status and the lookalikes of each backup that keeps the case open."""

        def extract(out: Any) -> Any:
            return sorted([backup["id"], backup["status"], backup["lookalikes"]] for backup in out["backups"])

        return self.ask(op, "case", "show", name, who="compliance", extract=extract, **more)

    def holds(self, site: str, **more: Any) -> Event:
        return self.ask("holds", "holds", site=site, extract=lambda out: [hold["name"] for hold in out], **more)

    def restore(self, id: str, site: str | None, dest: str, *flags: str, **more: Any) -> Event:
        """Restores into a folder. "files" are those that it wrote, and "placed" is when the first one appeared.

        With --overwrite or --delete, "before" and "after" describe the whole folder.
        """
        before = files.contents(dest) if {"--overwrite", "--delete"} & set(flags) else None

        def parse(event: Event, _: bytes) -> None:
            event["left"] = os.listdir(dest) if os.path.isdir(dest) else []
            event["files"] = files.contents(dest)
            if before is None:
                placed = [name for name in event["left"] if not name.startswith(files.HIDDEN)]
            else:
                event["before"], event["after"] = before, event["files"]
                event["files"] = {path: sum for path, sum in event["after"].items() if before.get(path) != sum}
                placed = list(event["files"])
            if placed:  # a rename moves the change time
                event["placed"] = min(os.lstat(f"{dest}/{path}").st_ctime for path in placed) + now() - time.time()

        return self.call("restore", "restore", id, dest, *flags, who="restore", site=site, id=id, parse=parse, **more)

    def tar(self, id: str, site: str | None, who: str = "restore", **more: Any) -> Event:
        def parse(event: Event, out: bytes) -> None:
            event["bytes"], event["files"] = len(out), {}
            if event["rc"] != 0:
                return
            with tarfile.open(fileobj=io.BytesIO(out)) as archive:
                for member in archive:
                    content = archive.extractfile(member) if member.isfile() else None
                    if content:
                        event["files"][os.path.normpath(member.name)] = files.digest(content.read())

        return self.call("restore", "restore", id, "--tar", who=who, site=site, id=id, parse=parse, **more)

    def with_approval(self, remove: Callable[[], Event]) -> Event:
        """Beyond the day's limit, has the second officer approve an erasure or a redaction, and repeats it once."""
        first = remove()
        request = approval_asked(first)
        if not request:
            return first
        grant = self.call("grant", "approval", "grant", request, who=SECOND_OFFICER, site=first["site"])
        used = self.repeated.get(request, 0) > first["t0"]  # by a rival who was shown the same request
        self.demand(grant["rc"] != 4 or used or self.may_have_lapsed(first["t0"]), "request-forgotten", grant)
        if grant["rc"] != 0:
            return first
        self.repeated[request] = now()
        second = remove()
        if "id" in second:  # a case may have gained backups meanwhile
            self.demand(second["rc"] != 8 or self.may_have_lapsed(first["t0"]), "approval-forgotten", second)
        return second

    def erase(self, id: str, *flags: str, **more: Any) -> Event:
        more.update(who="compliance", id=id)
        event = self.with_approval(lambda: self.call("erase", "erase", id, "--yes", *flags, **more))
        if event["rc"] == 0:
            self.erased.append(id)
        return event

    def redact(self, id: str, path: str, **more: Any) -> Event:
        argv = ("redact", id, "--path", path, "--yes")
        more.update(who="compliance", id=id, path=path, extract=lambda out: {"replacement": out["replacement"]})
        return self.with_approval(lambda: self.ask("redact", *argv, **more))

    def lock(self, id: str, seconds: int, **more: Any) -> Event:
        return self.ask("lock", "lock", id, "--for", f"{seconds}s", id=id, length=seconds, **more)

    def hold(self, id: str, name: str, verb: str = "hold", who: str = "compliance", **more: Any) -> Event:
        return self.call(verb, verb, id, "--name", name, "--reason", "test", who=who, id=id, name=name, **more)

    def release(self, id: str, name: str, **more: Any) -> Event:
        return self.hold(id, name, verb="release", **more)

    def hold_source(self, verb: str, sources: str, name: str, site: str | None) -> Event:
        argv = (verb, "--source", sources, "--name", name, "--reason", "test")
        return self.call(f"{verb}-source", *argv, who="compliance", site=site, name=name, sources=sources)

    def persist(self, request: Callable[[], Event]) -> Event:
        """Repeats a change until it has had an answer, or the load ends."""
        while True:
            event = request()
            if event["rc"] not in (5, 6) and "policies have changed meanwhile" not in event["err"]:
                return event
            if self.stop.wait(1):
                return event


def approval_asked(event: Event) -> str:
    """The ID of the request that a refusal names, or nothing."""
    named = re.search(r"approval grant ([0-9a-f]+)", event["err"])
    return named[1] if named and event["rc"] == 8 else ""


def describe_machine(work: str) -> str:
    file_system = subprocess.check_output(["stat", "--file-system", "--format=%T", work], text=True).strip()
    return f"{len(os.sched_getaffinity(0))} cores, Linux {os.uname().release}, user {os.geteuid()} and {file_system}"


def parse_row(entry: dict[str, Any]) -> Row:
    return Row(
        id=entry["id"],
        source=entry["source"],
        state=entry["state"],
        size=entry["logical_bytes"],
        locked_until=entry["locked_until"],
        holds=[hold["name"] for hold in entry["holds"]],
        damaged=entry["damaged"],
        created=entry["created"],
    )
