"""Erased keys and bytes leave the disks, cases find their files, and space comes back."""
import json
import os
import time

from checker.aimed.bench import MIB, Cluster, expect, put, running, sh, step, within, write_plan
from checker.rig import files
from checker.rig.record import SITES


@step()
def key_shards(c: Cluster) -> None:
    def holders(id: str, site: str = "") -> list[str]:
        slots = c.stored(f"{site}*/data/keys/slots")
        return [path.split("/")[-4] for path, data in slots.items() if bytes.fromhex(id)[::-1] in data]

    put("s/f")
    id = c.save("s", "s")
    down = [name for site in SITES for name in holders(id, site)[:2]]
    c.kill(*down)
    c.erase(id)
    expect("M48", len(down) == 4 and set(holders(id)) <= set(down), "only nodes that are down keep shards", holders(id))
    c.start_and_heal()
    expect("M48", not holders(id), "and they destroy them as they return", holders(id))
    id = c.save("s", "s")
    c.kill(*holders(id, "west")[:3])
    done = c.run(f"erase {id} --yes")
    expect("M48", done.returncode in (5, 6), f"with three nodes down erase exits {done.returncode}", done)


@step("--compaction-deadline 20s --upload-timeout 6s")
def dead_bytes(c: Cluster) -> None:
    def on_disk() -> int:
        return sum(len(data) - data.count(0) for data in c.stored("*/data/shards/*.seg").values())

    put("e/stays", size=8 * MIB)
    c.save("e", "e")
    put("e/goes", size=MIB)
    id = c.save("e", "e")
    before = on_disk()
    c.erase(id)
    gone = within(20, lambda: before - on_disk() > 0.97 * 3 * MIB)
    expect("M73", gone, "erased bytes leave within the deadline, unasked", before - on_disk())
    put("k/f", size=32 * MIB)
    with running(c.argv("backup k --source k --limit-rate 4MiB")):
        time.sleep(2)
    began = time.monotonic()
    c.ok("gc --wait")
    took = time.monotonic() - began
    expect("M76", took < 6 + 3, f"gc --wait took {took:.1f} s after a client's death, with an upload timeout of 6 s")


@step()
def cases(c: Cluster) -> None:
    path = os.path.abspath("p/patients/Zebulon-Quax")
    files.write(path, "PLAINTEXT-MARKER " * 999)
    put("p/other")
    holding = {c.save("p", "ward-1", "--label who=Quax"), c.save("p/patients", "ward-2")}
    c.save("p/other", "ward-3")
    for slip in (f"{path} --sources wrad-*", path + "x", "patients/Zebulon-Quax"):
        done = c.run(f"case open slip --path {slip}")
        expect("M54", done.returncode in (1, 2, 4), f"case open for {slip[-24:]} is refused", done)
    c.ok(f"case open DSR-1 --path {path} --sources ward-*")
    expect("M54", {row["id"] for row in c.ok("case show DSR-1")["backups"]} == holding, "case show finds both backups")
    write_plan("plan.yaml", "ward-1")
    for command in ("restore latest --source ward-2 r", f"cat latest {path} --source ward-1", "recover plan.yaml"):
        c.exits("M55", 0, command, naming="DSR-1")
    c.ok("case redact DSR-1 --yes")
    c.ok("case close DSR-1")
    files.write("state/export.json", c.run("case export DSR-1").stdout)
    c.exits("M49", 0, "verify-receipt state/export.json")
    master = json.loads(files.read(f"{c.dir}/nodes/east-0/node.json"))["master_secret"]
    seen = sh(f"grep -rlaF -e Quax -e PLAINTEXT-MARKER -e '{master}' {c.dir}/nodes/*/log cache state").stdout
    seen += sh("grep -rl ward- state/lockvault/receipts").stdout
    expect("M103", not seen, "logs, the cache, receipts and exports hold no name, data or secret", seen)


@step()
def unconfirmed(c: Cluster) -> None:
    def in_doubt(site: str) -> bool:
        rows = json.loads(c.run(f"--json list --brief --site {site}").stdout or "[]")
        return any(row["state"] == "unconfirmed" for row in rows)

    put("s/f")
    id = c.save("s", "doubt")
    c.dev("up", "--wan-rtt", "2s")
    time.sleep(5)
    with running(c.argv(f"erase {id} --yes")) as (erasing,):
        expect("M19", within(20, lambda: any(map(in_doubt, SITES))), "a backup was caught unconfirmed")
        c.dev("cut")
        erasing.wait()
    for site in filter(in_doubt, SITES):
        expect("M19", c.same(id, "s", f"--site {site}"), f"an unconfirmed backup restores at {site}")


@step("--chunk-size 1KiB")
def duplicates(c: Cluster) -> None:
    def count() -> list[int]:
        c.ok("gc --wait")
        return [site["duplicate_chunks"] for site in c.ok("status")["sites"]]

    put("d/f", size=16 * MIB)
    first = [c.save("d", "d1")]
    time.sleep(3)
    c.kill("east-1", "east-2", "west-1", "west-2")
    first.append(c.save("d", "d2"))
    c.start_and_heal()
    made = count()
    expect("B13", not any(made), "no chunk is stored twice with two nodes down at each site", made)
    time.sleep(5)
    count()
    c.save("d", "d1")
    c.save("d", "d2")
    for id in first:
        c.erase(id)
    left = count()
    expect("M72", not any(left), f"later backups give up {made} second copies", left)


@step("--capacity 16MiB")
def full(c: Cluster) -> None:
    saved = []
    for n in range(80):
        put(f"s{n}/f", size=4 * MIB if n < 15 else MIB)
        put(f"s{n}/g")
        done = c.run(f"--json backup s{n} --source s{n}")
        if done.returncode:
            break
        saved.append(json.loads(done.stdout)["id"])
    unhealthy = within(15, lambda: not c.ok("status")["healthy"])
    expect("M77", done.returncode == 5 and unhealthy, "backups exit 5, and it is not healthy", done)
    expect("M77", c.ids() == saved and c.same(saved[0], "s0"), "listing and restores go on")
    c.exits("M77", 0, f"redact {saved[1]} --path g --yes")
    for id in saved[2:6]:
        c.exits("M77", 0, f"erase {id} --yes")
    for command in ("gc --wait", "status --wait-healthy 60s", f"backup s{n} --source again"):
        c.exits("M77", 0, command)
