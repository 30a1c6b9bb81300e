"""A cluster that `init` made, on loopback addresses: its TLS, its metrics, and its recovery. Also tokens."""
import glob
import json
import os
import shlex
import time

from checker.aimed.bench import Cluster, expect, must, put, running, step, within
from checker.rig import files
from checker.rig.record import SITES


def answers_ping(config: str | None, tls_version: str) -> bool:
    command = f"go run {shlex.quote(os.path.dirname(__file__))}/ping.go 127.0.1.1:7400 {tls_version}"
    if config:
        files.write("who.pem", json.loads(files.read(config))["credential"])
        command += " who.pem"
    return must(command).strip() == "true"


@step()
def installed(c: Cluster) -> None:
    def nodes(vault: str, site: str) -> list[list[str]]:
        return [[c.binary, "node", "--config", path] for path in glob.glob(f"{vault}/hosts/*/{site}-*.json")]

    hosts = {
        site: [{"host": f"127.0.{s}.{h}", "disks": [os.path.abspath(f"disks/{site}{h}")]} for h in range(1, 9)]
        for s, site in enumerate(SITES, 1)
    }
    files.write("plan.yaml", json.dumps({"sites": hosts, "metrics-port": 9400}))
    c.ok("init plan.yaml --out vault")
    put("s/Zebulon-Quax")
    with running(*nodes("vault", "*")):
        c.ok("--config vault/admin.json status --wait-healthy 60s")
        c.ok("--config vault/admin.json credential issue s --role source --out s.json")
        id = c.ok("--config s.json backup s")["id"]
        metrics = must(*(f"curl -sf --noproxy '*' http://127.0.1.{h}:9400/metrics" for h in range(1, 9)))
        expect("M103", "lockvault_node" in metrics and "Quax" not in metrics, "metrics hold no name")
        expect("M100", answers_ping("s.json", "1.3"), "its own credential is answered")
        expect("M100", not answers_ping(None, "1.3"), "no credential is refused")
        expect("M100", not answers_ping(c.config, "1.3"), "another cluster's is refused")
        expect("M100", not answers_ping("s.json", "1.2"), "TLS 1.2 is refused")
    must("cp vault/secrets.json .", "rm -r vault s.json cache disks/east*")
    c.ok("init plan.yaml --secrets secrets.json --out recovered")
    c.ok("credential issue rescue --role restore --secrets secrets.json --out rescue.json")
    with running(*nodes("recovered", "west")):
        restored = within(30, lambda: c.same(id, "s", "--config rescue.json"))
        expect("M89", restored and c.ids("--config rescue.json") == [id], "secrets, the plan and one site's disks do")


@step()
def tokens(c: Cluster) -> None:
    token = c.run("credential invite once").stdout
    c.exits("M97", 0, "enrol --config once.json", input=token)
    c.exits("M97", 8, "enrol --config twice.json", input=token)
    for offset in ("0s", "-10m"):
        token = c.run(f"credential invite brief{offset} --valid-for 2s").stdout
        c.dev("skew", "all", "--", offset)
        time.sleep(8)
        c.exits("M97", 8, "enrol --config late.json", input=token)
