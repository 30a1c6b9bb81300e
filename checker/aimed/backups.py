"""What a backup reads, leaves out and reports."""
import glob
import mmap
import os
import shlex
import signal
import subprocess
import time

from checker.aimed.bench import MIB, Cluster, expect, mounted, must, put, running, sh, step, within
from checker.rig import files


@step()
def incomplete(c: Cluster) -> None:
    put("a/good", "a/closed/x", "a/secret")
    must("chmod 0 a/secret a/closed", f"cp {c.config} nobody.json", "chown nobody nobody.json")
    c.exits("M7", 7, "--config nobody.json backup a --source a", naming="secret", user="nobody")
    row = c.ok("list --source a")[0]
    restores = c.paths(row["id"]) == {"good"} and c.run(f"restore {row['id']} a2").returncode == 0
    expect("M7", row["incomplete"] and restores, "listed as incomplete, and the rest restores", row)

    put("m/own")
    with mounted("m/disk"):
        put("m/disk/f")
        c.save("m", "m")
    c.exits("M22", 7, "backup m --source m", naming="disk")

    put("t/f", size=64 * MIB)
    with running(["bash", "-c", "while :; do dd if=/dev/urandom of=t/f bs=64 count=1 conv=notrunc; done"]):
        c.exits("M22", 7, "backup t --source t", naming="t/f")

    put("r/a/first", *(f"r/z/d/{n}" for n in range(5)))
    put("r/m/slow", size=96 * MIB)
    argv = c.argv("backup r --source r --limit-rate 24MiB")
    moving = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    time.sleep(1)
    os.rename("r/z/d", "r/a/d")
    err = moving.communicate()[1]
    named = moving.returncode == 7 and b"/d" in err
    expect("M22", named or len(c.paths(c.ids("--source r")[0])) == 7, "a folder that moves is saved or named", err)


@step()
def left_out(c: Cluster) -> None:
    put("s/plain")
    c.save("s", "first")  # so that there are key shards
    node = f"{c.dir}/nodes/east-0"
    must(f"cp {c.config} s/a.jpg", f"cp {c.dir}/dev-cluster.json s/b", f"cp {node}/node.json s/c")
    must(f"cp -a {node}/data s/d", f"cat {c.dir}/nodes/east-[0-2]/data/keys/slots >s/e")
    files.write("s/f", c.run("credential invite someone").stdout)
    seen = c.paths(c.save("s", "s"))
    expect("M24", seen == {"plain"}, "configs, secrets, tokens, shards and data folders are skipped", seen)

    kept = {"keep.tmp", "q/build", "q/top", "src/a/other"}
    put(*(f"x/{path}" for path in (*kept, "a.tmp", "q/b.tmp", "build/o", "top", "src/a/b/gen/g", "abs/f")))
    patterns = ("*.tmp", "!keep.tmp", "build/", "./top", "src/**/gen", f"{os.getcwd()}/x/abs", f"{os.getcwd()}/x/nas")
    os.mkdir("x/nas")
    with running("bindfs -f -o attr_timeout=0,entry_timeout=0 s x/nas".split()) as (fuse,):
        assert within(5, lambda: os.path.ismount("x/nas"))
        fuse.send_signal(signal.SIGSTOP)
        try:
            seen = c.paths(c.save("x", "x", " ".join(f"--exclude {pattern}" for pattern in patterns)))
            expect("M31", seen == kept, "patterns match, and a hung mount is not touched", seen)
        finally:
            fuse.send_signal(signal.SIGCONT)
            sh("umount -l x/nas")


@step()
def changes(c: Cluster) -> None:
    put("u/edited", "u/mapped")
    with open("u/mapped", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
        view[0:4] = b"one."
        time.sleep(2.5)
        c.save("u", "u")
        c.save("u", "u")
        must("touch -r u/edited stamp", "printf x | dd of=u/edited conv=notrunc", "touch -r stamp u/edited")
        view[0:4] = b"two."
        expect("M25", c.same(c.save("u", "u"), "u"), "an edit that keeps size and time, and one through a map")
    for path in filter(os.path.isfile, glob.glob("cache/**", recursive=True)):
        put(path, size=os.path.getsize(path))
    expect("M10", c.same(c.save("u", "u"), "u"), "a damaged cache changes nothing")

    put("h/f", size=8 * MIB)
    c.save("h", "h")
    put("h/f", size=MIB)
    shrunk = [c.ok("backup h --source h")["shrunk"]] + [row["shrunk"] for row in c.ok("list --source h")]
    expect("M33", shrunk == [True, False, True], "marked as shrunk", shrunk)
    expect("M12", c.ok("backup h --source h")["new_bytes"] < 4096, "a repeat has next to no new bytes")
    os.remove("h/f")
    c.exits("M21", 1, "backup h --source h")
    c.exits("M21", 0, "backup h --source h --allow-empty")


@step()
def lost_terminal(c: Cluster) -> None:
    put("h/f", size=8 * MIB)
    with running(c.argv("backup h --source h --limit-rate 2MiB")) as (backup,):
        time.sleep(1)
        backup.send_signal(signal.SIGHUP)
        expect("M30", backup.wait() == 0 and c.ids("--source h"), "exit 0 after SIGHUP")
    for n, output in enumerate((">&- 2>&-", ">/dev/full 2>/dev/full", "2>&1 | true; exit ${PIPESTATUS[0]}")):
        done = sh(f"{shlex.join(c.argv(f'backup h --source out{n}'))} {output}")
        expect("M30", done.returncode == 0 and c.ids(f"--source out{n}"), f"exit 0 with {output}", done)


@step()
def memory(c: Cluster) -> None:
    def peak(command: str, *more: str) -> None:
        process = subprocess.Popen([*c.argv(command), *more], stdout=subprocess.DEVNULL)
        _, status, usage = os.wait4(process.pid, 0)
        megabytes = usage.ru_maxrss * 1024 / 1e6
        expect("M32", status == 0 and megabytes < 300, f"{megabytes:.0f} MB for {command}", status)

    with mounted("many", "nr_inodes=2m"):
        for n in range(1_000_000):
            files.write(f"many/{n % 1000}/{n}", str(n))
        peak("backup many --source many")
        peak("backup many --source many")
    peak("backup --stdin-name s --source s -- sh -c", "head -c 300M /dev/urandom; head -c 8G /dev/zero")


@step()
def go_package(c: Cluster) -> None:
    done = sh(f"cd {shlex.quote(os.path.dirname(__file__))}; CGO_ENABLED=1 go run -race shared_client.go {c.config}")
    expect("M109", done.returncode == 0, "one Client serves many goroutines", done)
