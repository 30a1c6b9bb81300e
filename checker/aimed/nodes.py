"""Nodes that fail, slow down or have been replaced, and a site that restores everything at once."""
import threading
import time

from checker.aimed.bench import Cluster, expect, must, put, running, sh, step, within
from checker.rig.cluster import parse_nodes
from checker.rig.threads import for_each


@step()
def failover(c: Cluster) -> None:
    stop = threading.Event()
    results: list[tuple[float, int]] = []  # each backup's seconds and exit code

    def back_up() -> None:
        while not stop.wait(0.1):
            put("w/f")
            began = time.monotonic()
            code = c.run("backup w --source w").returncode
            results.append((time.monotonic() - began, code))

    worker = threading.Thread(target=back_up, daemon=True)
    worker.start()
    for fault, mend in (("kill", "start"), ("pause", "resume")) * 2:
        leader = c.site_status(0)["leaders"][0]
        results.clear()
        c.dev(fault, leader)
        time.sleep(6)
        c.dev(mend, leader)
        c.heal()
        slowest, failed = max(results)[0], any(code for _, code in results)
        expect("M80", slowest < 2 and not failed, f"{fault} of a leader: slowest backup {slowest:.2f} s", results)
    pid = next(pid for node, pid in parse_nodes(c.dev("nodes", "--json")).items() if node.name == "east-3")
    slow_syncs = f"strace -f -qq -p {pid} -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=500000"
    with running(slow_syncs.split()) as (strace,):
        expect("M82", within(60, lambda: c.site_status(0)["nodes_slow"] == ["east-3"]), "a slow disk is demoted")
        strace.terminate()
        strace.wait()
    expect("M82", within(60, lambda: not c.site_status(0)["nodes_slow"]), "and comes back")
    stop.set()
    worker.join()


@step()
def replaced(c: Cluster) -> None:
    def old_nodes_stop(names: list[str], erased: str = "") -> bool:
        with running(*([c.binary, "node", "--config", f"old/nodes/{name}/node.json"] for name in names)) as old:
            time.sleep(8)
            served = erased and c.run(f"--config old/client.json cat {erased} f").returncode == 0
            return within(40, lambda: all(process.poll() is not None for process in old)) and not served

    c.exits("M87", 1, f"site replace west --yes --dir {c.dir}")
    c.exits("M87", 1, f"cell replace west 0 --yes --dir {c.dir}")
    put("s/f")
    id = c.save("s", "s")
    c.kill("east-2")
    must(f"cp -a {c.dir} old")
    c.ok(f"node replace east-2 --dir {c.dir}")
    c.heal()
    expect("M88", old_nodes_stop(["east-2"]), "a replaced node stops")
    c.kill("west")
    must("rm -r old", f"cp -a {c.dir} old")
    time.sleep(6)
    c.ok(f"site replace west --yes --dir {c.dir}")
    c.heal()
    c.erase(id)
    expect("M88", old_nodes_stop([f"west-{n}" for n in range(8)], id), "a replaced site stops, and serves nothing")
    c.exits("M88", 0, "status --wait-healthy 30s")


@step()
def restore_storm(c: Cluster) -> None:
    ids, codes = [], []
    for n in range(200):
        put(f"storm/{n}/f", size=300_000)
        ids.append(c.save(f"storm/{n}", f"storm-{n}"))
    c.kill("east")
    lookups, began = c.site_status(1)["index_lookups"], time.monotonic()
    for_each(range(200), lambda n: codes.append(c.run(f"restore {ids[n]} back/{n}").returncode))
    what = f"200 restores at once in {time.monotonic() - began:.0f} s"
    expect("B15", not any(codes) and sh("diff -r storm back").returncode == 0, what, codes)
    expect("M68", c.site_status(1)["index_lookups"] == lookups, "no restore asks the index")
