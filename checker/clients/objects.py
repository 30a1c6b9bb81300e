"""Solo clients of S3. Each request goes to the endpoint of either site, and those are often frozen and killed."""
import base64
import datetime
import hashlib
import os
import random
import socket
import time
from collections.abc import Callable
from typing import Any

from checker.rig.mishaps import Process, freeze
from checker.rig.record import SITES, UNIT, UPLOAD_TIMEOUT, now
from checker.rig.run import HUNG, Run
from checker.rig.s3 import Answer, Endpoint, query
from checker.rig.threads import for_each

PLAIN, LOCKED = "check-plain", "check-locked"  # the buckets
PART = 5 << 20  # the least that a part may have, but for the last
LOCK = 12  # seconds


class Store:
    def __init__(self, run: Run) -> None:
        self.run, self.endpoints = run, [Endpoint(run, site) for site in SITES]
        issued = run.ask("must", "s3-key", "issue", "check", "--bucket", "check-*")["out"]
        self.key = issued["access_key"], issued["secret_key"]
        self.buckets: set[str] = set()

    def send(self, rng: random.Random, method: str, path: str, body: bytes = b"", **more: Any) -> Answer:
        running = [endpoint for endpoint in self.endpoints if endpoint.port] or self.endpoints
        endpoint: Endpoint = more.pop("endpoint", rng.choice(running))
        return endpoint.request(self.key, method, path, body, more.pop("headers", {}), **more)

    def make_bucket(self, rng: random.Random, name: str) -> bool:
        if name not in self.buckets:
            headers = {"x-amz-bucket-object-lock-enabled": "true"} if name == LOCKED else {}
            made = self.send(rng, "PUT", name, headers=headers, changes_nothing=True)
            if made.rc in (0, 3):
                self.buckets.add(name)
        return name in self.buckets

    def clear(self, rng: random.Random, path: str) -> None:
        self.run.persist(lambda: self.send(rng, "DELETE", path, changes_nothing=True).event)


def serve(run: Run, own: Endpoint, meanwhile: Callable[[Process], object]) -> None:
    """Runs an endpoint, and then kills it."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]

    def kill_later(process: Process) -> None:
        give_up = now() + HUNG
        while process.poll() is None and not own.port and now() < give_up:
            time.sleep(0.1)
            with socket.socket() as probe:
                own.port = 0 if probe.connect_ex(("127.0.0.1", port)) else port
        if own.port:
            meanwhile(process)
        own.port, own.kills = 0, own.kills + 1
        process.kill()

    program = f"{os.path.dirname(run.program('serve', own.site))}/lockvault-s3"
    more: dict[str, Any] = dict(site=own.site, cache=f"s3-{own.site}", program=program)
    run.call("serve", "--listen", f"127.0.0.1:{port}", during=kill_later, **more)


def endpoint(run: Run, rng: random.Random, own: Endpoint) -> float:
    def live(process: Process) -> None:
        run.stop.wait(rng.choice((3, 10, 40)))
        while rng.random() < 0.6 and not run.stop.is_set():
            length = rng.choice((1, 2, UPLOAD_TIMEOUT + 2))
            if length > UPLOAD_TIMEOUT:
                own.thaws = now() + length
            freeze(0, length)["during"](process)
            run.stop.wait(3)

    serve(run, own, live)
    return 0.1


def abort_uploads(store: Store) -> None:
    """Parts are in no listing of backups, and may stay for 7 days. Once they are aborted, their space must be freed."""
    rng = random.Random(0)
    for bucket in (PLAIN, LOCKED):
        listed = store.send(rng, "GET", f"{bucket}?uploads")
        if listed.rc == 0:
            for key, upload in zip(listed.texts("Key"), listed.texts("UploadId")):
                store.clear(rng, query(f"{bucket}/{key}", uploadId=upload))


def etag(body: bytes) -> str:
    return f'"{hashlib.md5(body).hexdigest()}"'


def checksum(body: bytes) -> dict[str, str]:
    return {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}


class Object:
    """A key with one writer. It holds what was last acknowledged, or what any request of unknown outcome sent."""

    def __init__(self, store: Store, rng: random.Random) -> None:
        self.store, self.run, self.rng = store, store.run, rng
        self.name = f"object-{rng.getrandbits(32):08x}"
        self.path = f"{PLAIN}/{self.name}"
        self.acknowledged: bytes | None = None
        self.unknown: list[bytes | None] = []

    def send(self, method: str, path: str, body: bytes = b"", **more: Any) -> Answer:
        return self.store.send(self.rng, method, path, body, **more)

    def changed(self, answer: Answer, body: bytes | None) -> None:
        if answer.rc == 0:
            self.acknowledged = body
        elif answer.rc == 6:
            self.unknown.append(body)

    def new_body(self) -> bytes:
        return self.rng.randbytes(self.rng.choice((20, UNIT, UNIT, 100_000, 1_500_000)))

    def create_at_both_sites(self) -> None:
        bodies, answers = {endpoint: self.new_body() for endpoint in self.store.endpoints}, []

        def create(at: Endpoint) -> None:
            answer = self.send("PUT", self.path, bodies[at], endpoint=at, headers={"If-None-Match": "*"})
            self.changed(answer, bodies[at])
            answers.append(answer)

        for_each(bodies, create)
        exits = [answer.rc for answer in answers]
        self.run.demand(exits not in ([0, 0], [3, 3]), "s3-condition-broken", answers[0].event, exits)

    def put(self) -> None:
        body = self.new_body()
        answer = self.send("PUT", self.path, body)
        self.changed(answer, body)
        if answer.rc == 0:
            self.run.demand(answer.headers["etag"] == etag(body), "s3-wrong-etag", answer.event)

    def put_badly(self) -> None:
        """A body that is cut, or fails its checksum, stores nothing."""
        flaw: Any = self.rng.choice(({"cut": True}, {"headers": checksum(b"other bytes")}))
        answer = self.send("PUT", self.path, self.new_body(), doomed=True, refusable=True, **flaw)
        self.run.demand(answer.rc != 0, "s3-bad-body-accepted", answer.event)

    def put_in_parts(self) -> None:
        begun = self.send("POST", f"{self.path}?uploads", changes_nothing=True)
        if begun.rc != 0:
            return
        upload, parts, tags = begun.texts("UploadId")[0], [random.Random(0).randbytes(PART), self.new_body()], []
        for number, part in enumerate(parts, 1):
            sent = self.send("PUT", query(self.path, partNumber=number, uploadId=upload), part)
            if sent.rc == 0:
                tags.append(f"<Part><PartNumber>{number}</PartNumber><ETag>{sent.headers['etag']}</ETag></Part>")
        if len(tags) == len(parts):
            request = f"<CompleteMultipartUpload>{''.join(tags)}</CompleteMultipartUpload>"
            self.changed(self.send("POST", query(self.path, uploadId=upload), request.encode()), b"".join(parts))
        self.store.clear(self.rng, query(self.path, uploadId=upload))

    def delete(self) -> None:
        may_be_absent = None in (self.acknowledged, *self.unknown)
        self.changed(self.send("DELETE", self.path, changes_nothing=may_be_absent), None)

    def look(self) -> None:
        possible, start = [self.acknowledged, *self.unknown], self.rng.choice((0, 0, 7))
        got = self.send("GET", self.path, headers={"Range": f"bytes={start}-"} if start else {})
        if got.rc in (0, 4):
            seen, wanted = None if got.rc else got.body, [body and body[start:] for body in possible]
            sizes = [len(body) if body else None for body in (seen, *wanted)]
            self.run.demand(seen in wanted, "s3-wrong-object", got.event, f"{sizes[0]} bytes, for one of {sizes[1:]}")
        listed = self.send("GET", query(PLAIN, prefix=self.name) + self.rng.choice(("", "&list-type=2")))
        if listed.rc == 0:
            keys = listed.texts("Key")
            right = any(keys == ([self.name] if body else []) for body in possible)
            self.run.demand(right, "s3-wrong-listing", listed.event, keys)


def objects(run: Run, rng: random.Random, store: Store) -> float:
    ready = store.make_bucket(rng, PLAIN)
    if not ready:
        return 1
    own = Object(store, rng)
    own.create_at_both_sites()
    for _ in range(10):
        own.look()
        if run.stop.wait(rng.random() * run.args.pace):
            break
        rng.choice([own.put] * 6 + [own.delete] * 3 + [own.put_badly] * 2 + [own.put_in_parts])()
    store.clear(rng, own.path)
    return 1


def locked_objects(run: Run, rng: random.Random, store: Store) -> float:
    """A version under a compliance lock outlasts a delete marker and each try to delete it, and then goes for good."""
    ready = store.make_bucket(rng, LOCKED)
    if not ready:
        return 1
    path, body, ends = f"{LOCKED}/object-{rng.getrandbits(32):08x}", rng.randbytes(UNIT), now() + LOCK - 1
    date = datetime.datetime.fromtimestamp(int(time.time()) + LOCK, datetime.timezone.utc)
    lock = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": f"{date:%FT%TZ}"}
    made = store.send(rng, "PUT", path, body, headers=lock | checksum(body), refusable=True)
    if made.rc != 0:
        return 1
    version = query(path, versionId=made.headers["x-amz-version-id"])
    store.send(rng, "DELETE", path)
    exits: list[int] = []
    while 0 not in exits and len(exits) < 20 and not run.stop.wait(3):
        deleted = store.send(rng, "DELETE", version, changes_nothing=6 in exits)
        exits.append(deleted.rc)
        run.demand(deleted.rc != 0 or deleted.event["t1"] > ends, "lock-broken", deleted.event)
        got = store.send(rng, "GET", version)
        if deleted.rc == 0:
            run.demand(got.rc != 0, "erased-data-restored", got.event)
        elif got.rc == 0 or (got.rc == 4 and (6 not in exits or got.event["t1"] < ends)):
            run.demand(got.body == body, "s3-wrong-object", got.event, "a locked version")
    return 1
