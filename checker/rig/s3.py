"""An S3 endpoint on this machine, and recorded requests to it. botocore only signs them, so none is ever repeated."""
import http.client
import urllib.parse
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple
from xml.etree import ElementTree

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from checker.rig.record import Event, now
from checker.rig.run import HUNG, Run

# The exit code that means the same as a status. Any other error counts as 1.
EXITS = {200: 0, 204: 0, 206: 0, 400: 2, 403: 3, 409: 3, 412: 3, 404: 4, 503: 5, 500: 6}


class Answer(NamedTuple):
    event: Event
    headers: dict[str, str]
    body: bytes

    @property
    def rc(self) -> int:
        return int(self.event["rc"])

    def texts(self, tag: str) -> list[str]:
        return [element.text or "" for element in ElementTree.fromstring(self.body).findall(f".//{{*}}{tag}")]


def in_pieces(body: bytes, meanwhile: Callable[[], object] | None) -> Iterable[bytes]:
    if meanwhile:
        yield body[:-1]
        meanwhile()
        body = body[-1:]
    yield body


class Endpoint:
    def __init__(self, run: Run, site: str) -> None:
        self.run, self.site = run, site
        self.port = 0  # while it is down
        self.kills = 0
        self.thaws = 0.0  # when its last freeze ends that is longer than an upload may be silent

    def request(
        self, key: tuple[str, str], method: str, path: str, body: bytes, headers: dict[str, str], **facts: Any
    ) -> Answer:
        """With the fact "cut", only half of the body is sent. "meanwhile" is called before its last byte is."""
        meanwhile = facts.pop("meanwhile", None)
        kills, port, reads = self.kills, self.port, method in ("GET", "HEAD")
        event = dict(who="s3", site=self.site, argv=[method, *path.split("?")], t0=now(), **facts)
        signed = AWSRequest(method, f"http://127.0.0.1:{port}/{path}", data=body, headers=headers)
        S3SigV4Auth(Credentials(*key), "s3", "us-east-1").add_auth(signed)
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=HUNG)
        answer_headers, answer = {}, b""
        try:
            sent = [body[: len(body) // 2]] if facts.get("cut") else in_pieces(body, meanwhile)
            connection.request(method, f"/{path}", sent, {**signed.headers, "Content-Length": str(len(body))})
            if facts.get("cut"):
                raise ConnectionAbortedError("the client hung up")
            response = connection.getresponse()
            answer_headers, answer = {name.lower(): value for name, value in response.getheaders()}, response.read()
            problem = f"{response.status} {answer.decode(errors='replace')}" if response.status >= 300 else ""
            event.update(rc=EXITS.get(response.status, 1), err=problem)
            if event["t0"] < self.thaws and "silent for too long" in problem:
                event["struck"] = "endpoint frozen"
        except (OSError, http.client.HTTPException) as error:
            harmless = reads or isinstance(error, ConnectionRefusedError)
            event.update(rc=5 if harmless else 6, err=repr(error), hung=isinstance(error, TimeoutError))
            if not port or self.kills != kills:
                event["struck"] = "endpoint killed"
        finally:
            connection.close()
        return Answer(self.run.record.note("s3-read" if reads else "s3-write", **event), answer_headers, answer)


def query(path: str, **parameters: object) -> str:
    return f"{path}?{urllib.parse.urlencode(parameters)}"
