import os, sys, reading
from reading import *
def mount(o):
    save_for_mounts(o)
    timed("local", "tar -C file -cf - . | wc -c")
    for v in os.environ["MV"].split():
        print("\n"+v, end=" ")
        os.environ["LOCKVAULT_MOUNT_TRIAL"]=v
        p, top = ("restic","m/hosts") if v=="restic" else ("$LOCKVAULT","m")
        for n in ("file","file","tree"):
            with mounted(p): timed(n[0], f"tar -C {top}/{n}/latest -cf - . | wc -c")
reading.mount=mount
plain=reading.backup
IV=os.environ.get("IV","").split()
def backup(label,args):
    if label!="by bitmap": return plain(label,args)
    v=IV.pop(0)
    os.environ["V"]=v
    if "p" in v: os.environ["BLOCKPROF"]=os.environ["P"]
    r=plain(v,args)
    if os.environ.pop("BLOCKPROF",None):
        print(sh("""go tool pprof -top -unit ms -lines -focus 'backup.attempt$' -show 'client/(backup|disk)' -hide 'budget|backup.call|upload..do' $P 2>/dev/null | awk '/ms +[0-9.]+%/ && $1+0>25 {sub(".*/","",$7); printf "%d %s, ",$1,$7}' """))
    return r
reading.backup=backup
reading.main()
