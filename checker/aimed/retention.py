"""Locks, policies and the audit trail."""
import json
import time

from checker.aimed.bench import MIB, Cluster, expect, must, put, step, within
from checker.rig import files


@step()
def locks(c: Cluster) -> None:
    put("u/f")
    c.exits("M11", 2, "backup u --source u --keep 6m")
    made, today = c.ok("backup u --source u --lock 7y"), time.gmtime()
    in_seven_years = f"{today.tm_year + 7}{time.strftime('-%m-%d', today)}"
    expect("B16", made["locked_until"][:10] == in_seven_years, "seven calendar years", made)
    c.exits("B16", 3, f"lock {made['id']} --for 6y")
    c.exits("M40", 2, f"lock {made['id']} --for 31y")
    c.ok("credential issue u --role source --out u.json")
    c.exits("M40", 8, "--config u.json backup u --lock 8y")
    brief = c.save("u", "u", "--lock 3s")
    c.exits("B7", 3, f"erase {brief} --yes")
    time.sleep(6)
    c.exits("M37", 0, f"erase {brief} --yes")
    c.dev("skew", "all", "87600h")
    made = c.ok("backup u --source u --lock 1h --keep 1s")
    expect("M37", int(made["locked_until"][:4]) <= today.tm_year + 1, "a jump of ten years adds none", made)


@step("--policy-delay 15s")
def policies(c: Cluster) -> None:
    for source in "ababab":
        put("s/f")
        c.save("s", source)
    began = time.monotonic()
    c.ok("policy set a --sources a --keep-all 1s")
    c.ok("policy set b --sources b --keep-all 1s")
    c.dev("skew", "all", "10m")
    c.ok("policy undo b")
    thinned = within(90, lambda: len(c.ids_after_cleanup("--source a")) == 1)
    took = time.monotonic() - began
    expect("M46", thinned and took > 15, "the delay holds under fast clocks", took)
    expect("M46", len(c.ids("--source b")) == 3, "undo withdraws a change")
    c.dev("skew", "all", "0s")
    put("s/f", size=MIB)
    whole = c.save("s", "a")
    for _ in range(3):
        put("s/f")
        c.save("s", "a")
    time.sleep(4)
    expect("M43", whole in c.ids_after_cleanup("--source a"), "shrunk backups do not displace the whole one")


@step()
def trail(c: Cluster) -> None:
    put("s/f")
    id = c.save("s", "s")
    c.dev("down")
    must(f"cp -a {c.dir}/nodes image")
    c.start_and_heal()
    c.ok(f"hold {id} --name h --reason r")
    c.ok("policy set p --sources s --daily 3")
    c.run(f"erase {id} --yes")
    c.ok("credential issue x --role restore --out x.json")
    c.ok("credential revoke x")
    brief = c.save("s", "t", "--keep 1s")
    expect("M42", within(30, lambda: brief not in c.ids_after_cleanup()), "gc --wait expires what is due")
    seen = {entry["action"] + " refused" * bool(entry["refused"]) for entry in c.ok("audit list")}
    wanted = {"hold", "policy", "erase refused", "expire", "credential-issue", "credential-revoke"}
    expect("M101", wanted <= seen, "refusals, expiries, policies and credentials are in the trail", seen)
    files.write("ends.json", json.dumps(c.ok("audit verify")))
    c.dev("down")
    must(f"rm -r {c.dir}/nodes", f"cp -a image {c.dir}/nodes")
    c.start_and_heal()
    c.exits("M102", 1, "audit verify --since ends.json")
