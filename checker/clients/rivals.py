"""Clients of S3 whose requests race: on one key, with a change to their bucket, or with their own repeats."""
import random
import time
from collections.abc import Callable
from functools import partial

from checker.clients.objects import LOCKED, PLAIN, Store, checksum
from checker.judge.linear import Request
from checker.rig.record import Event
from checker.rig.run import Run
from checker.rig.s3 import Answer, query
from checker.rig.threads import for_each, together

Send = Callable[..., Answer]


def begin_upload(send: Send, path: str, part: bytes, headers: dict[str, str]) -> tuple[str, bytes] | None:
    """Returns the address of an upload with one part, and the body that completes it."""
    begun = send("POST", f"{path}?uploads", headers=headers)
    if begun.rc != 0:
        return None
    upload = query(path, uploadId=begun.texts("UploadId")[0])
    sent = send("PUT", f"{upload}&partNumber=1", part)
    if sent.rc != 0:
        return None
    named = f"<Part><PartNumber>1</PartNumber><ETag>{sent.headers['etag']}</ETag></Part>"
    return upload, f"<CompleteMultipartUpload>{named}</CompleteMultipartUpload>".encode()


def shared_key(run: Run, rng: random.Random, store: Store) -> float:
    """Three writers use one key and one upload at once. judge/linear.py weighs their answers."""
    send, path = partial(store.send, rng), f"{PLAIN}/shared-{rng.getrandbits(32):08x}"
    begun = store.make_bucket(rng, PLAIN) and begin_upload(send, path, b"in parts", {})
    if not begun:
        return 1
    upload, completion = begun
    history: list[Request] = []

    def ask(kind: str) -> None:
        fresh, pause = f"{rng.getrandbits(48):x}", partial(time.sleep, rng.choice((0, 0, 0.3)))
        requests: dict[str, tuple[str | None, Callable[[], Answer]]] = {
            "put": (fresh, partial(send, "PUT", path, fresh.encode(), meanwhile=pause)),
            "create": (fresh, partial(send, "PUT", path, fresh.encode(), headers={"If-None-Match": "*"})),
            "delete": (None, partial(send, "DELETE", path)),
            "get": (None, partial(send, "GET", path)),
            "complete": ("in parts", partial(send, "POST", upload, completion)),
            "abort": (None, partial(send, "DELETE", upload)),
        }
        value, request = requests[kind]
        answer = request()
        if kind == "get" and answer.rc == 0:
            value = answer.body.decode(errors="replace")
        history.append(Request(kind, value, answer.rc, answer.event["t0"], answer.event["t1"]))

    def write(first: str) -> None:
        for kind in (first, rng.choice(("put", "put", "create", "delete", "complete")), "get"):
            time.sleep(rng.random() * 0.05)
            ask(kind)

    for_each(["complete", rng.choice(("complete", "abort")), rng.choice(("put", "create"))], write)
    ask("get")
    run.record.note("s3-history", t0=min(request.t0 for request in history), key=path, requests=history)
    store.clear(rng, path)
    return 2


def changed_bucket(run: Run, rng: random.Random, store: Store) -> float:
    """A bucket gets versioning while a put is being sent. The version before that put must stay."""
    send, bucket = partial(store.send, rng), f"check-changed-{rng.getrandbits(32):08x}"
    path, changes = f"{bucket}/key", list[Answer]()
    if send("PUT", bucket).rc != 0 or send("PUT", path, b"old").rc != 0:
        return 1

    def enable() -> None:
        time.sleep(0.2)
        enabled = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        changes.append(send("PUT", f"{bucket}?versioning", enabled))

    slow = send("PUT", path, rng.randbytes(20_000), meanwhile=enable)
    old = send("GET", query(path, versionId="null"))
    if changes and changes[0].rc == 0 and old.rc in (0, 4):
        run.demand(old.body == b"old", "s3-wrong-object", old.event, "a version from before versioning")
    for version in {"null", slow.headers.get("x-amz-version-id", "null")}:
        store.clear(rng, query(path, versionId=version))
    return 10


def held_object(run: Run, rng: random.Random, store: Store) -> float:
    """A completion asks for a legal hold, and is repeated until it gets 200.

    The object never shows without its hold, and no repeat succeeds during a cut.
    """
    send, path = partial(store.send, rng), f"{LOCKED}/held-{rng.getrandbits(32):08x}"
    asked = {"x-amz-object-lock-legal-hold": "ON"}
    begun = store.make_bucket(rng, LOCKED) and begin_upload(send, path, b"evidence", asked)
    if not begun:
        return 1
    complete, answers = partial(send, "POST", *begun), list[Answer]()

    def watch() -> None:
        while not answers and not run.stop.wait(0.01):
            seen = send("HEAD", path)
            if seen.rc == 0:
                run.demand(asked.items() <= seen.headers.items(), "hold-forgotten", seen.event, seen.headers)
                return

    together([lambda: answers.append(complete()), watch])
    made = answers[0]
    while made.rc in (5, 6) and not run.stop.wait(1):
        made = complete()
    if made.rc != 0:
        return 1
    version = query(path, versionId=made.headers["x-amz-version-id"])

    def hold(status: str) -> Event:
        body = f"<LegalHold><Status>{status}</Status></LegalHold>".encode()
        return send("PUT", f"{version}&legal-hold", body, headers=checksum(body)).event

    repeats: list[Callable[[], object]]
    repeats = [complete, partial(hold, "ON"), partial(send, "PUT", LOCKED)]
    for repeat in repeats:
        deleted = send("DELETE", version)
        if not run.demand(deleted.rc != 0, "hold-broken", deleted.event):
            return 1
        run.stop.wait(rng.random() * run.args.pace)
        repeat()
    run.persist(partial(hold, "OFF"))
    store.clear(rng, version)
    return 1
