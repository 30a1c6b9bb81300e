"""What a restore brings back, and what is said when it cannot."""
import json
import os
import re
import shlex
import subprocess

from checker.aimed.bench import Cluster, expect, must, put, sh, step, within, write_plan
from checker.rig import files
from checker.rig.record import SITES

ODD_FILES = """cd s; ln f hard; ln -s d/g soft; mkfifo fifo; mknod null c 1 3; truncate -s 1G holes; echo end >>holes
chown 1234:4321 f; chmod 6751 f; chmod 1770 d; setfattr -n user.a -v b f; setfacl -m u:77:rw d/g
setfacl -d -m g:88:rx d; touch -h -d '2001-02-03 04:05:06.123456789' f soft d"""
DESCRIBE = r"""find . -printf '%p %y %m %U %G %T@ %n %l\n' | sort; getfattr -hdm- -e hex . f d d/g
stat -c %t:%T null; du -m holes; cksum f d/g odd* holes"""


@step()
def metadata(c: Cluster) -> None:
    put("s/f", "s/d/g", os.fsdecode(b"s/odd\n\xfe name"))
    must(ODD_FILES)
    id = c.save("s", "s")
    calls = "fsync,fdatasync,syncfs,rename,renameat,renameat2"
    must(f"strace -f -o trace -e trace={calls} {shlex.join(c.argv(f'restore {id} r'))}")
    made = re.findall(r"^\d+ +(\w+)\(", files.read("trace").decode(), re.M)
    expect("M60", "sync" in made[0] and "sync" in made[-1], "syncs come before and after the renames", made)
    copy = must("cd r", DESCRIBE)
    expect("M57", must("cd s", DESCRIBE) == copy, "all metadata comes back", copy)
    must("echo new >s/new", "echo more >>s/d/g", "rm s/soft")
    seen = {e["path"]: e["change"] for e in c.ok(f"diff {id} {c.save('s', 's')}") if e["change"] != "metadata"}
    expect("M66", seen == {"new": "added", "d/g": "modified", "soft": "removed"}, "diff is exact", seen)


@step()
def broken_archives(c: Cluster) -> None:
    put(*(f"t/{n}" for n in range(1500)), size=512 * 40)
    for end in ("an erasure", "the cluster's death"):
        id = c.save("t", "t")
        with open("t.tar", "wb") as archive:
            argv = c.argv(f"restore {id} --tar --limit-rate 2MiB")
            reader = subprocess.Popen(argv, stdout=archive, stderr=subprocess.DEVNULL)
        within(30, lambda: os.path.getsize("t.tar"))
        if end == "an erasure":
            c.erase(id)
        else:
            c.kill("all")
        expect("M64", reader.wait() != 0 and sh("tar -tf t.tar").returncode != 0, f"tar fails after {end}")


@step()
def damage(c: Cluster) -> None:
    put(*(f"t/{n}" for n in range(1500)), size=512 * 40)
    id = c.save("t", "t")
    write_plan("plan.yaml", "t")
    write_plan("hasty.yaml", "t", deadline="1ms")
    c.exits("M70", 0, "recover plan.yaml --rehearse")
    c.exits("M70", 1, "recover hasty.yaml --rehearse")
    c.kill("all")
    must(f"rm {c.dir}/nodes/*/data/shards/*")
    c.dev("start", "all")
    expect("M91", within(90, lambda: c.run("check --read-data").returncode == 1), "check finds the loss")
    c.exits("M91", 1, "check", naming=id[:8])
    c.exits("M70", 1, "recover plan.yaml --rehearse")
    expect("M70", not os.path.exists("back"), "a rehearsal writes nothing")
    expect("M104", '"t"' in json.dumps(c.ok("report")["damaged"]), "the report shows damage")
    id = c.save("t", "t")
    expect("M23", all(c.same(id, "t", f"--site {site}") for site in SITES), "the next backup inherits nothing lost")
