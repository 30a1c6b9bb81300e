#!/bin/bash
# first_backup.sh PROGRAM FOLDER [FLAG OF dev up]...
# Prints the seconds of a first backup on a new cluster, the client's CPU seconds and its peak MB.
set -e
program=$1 source=$2 work=$(mktemp -d)
shift 2
export LOCKVAULT_CONFIG=$work/cluster/client.json XDG_CACHE_HOME=$work/cache
trap '"$program" dev down --dir "$work/cluster" >/dev/null; rm -rf "$work"' EXIT
"$program" dev up --dir "$work/cluster" "$@" >/dev/null
sync -f "$work"
python3 - "$program" backup "$source" --source one --site east <<'END'
import resource, subprocess, sys, time
began = time.monotonic()
subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, check=True)
used = resource.getrusage(resource.RUSAGE_CHILDREN)
print(f" {time.monotonic() - began:.2f} {used.ru_utime + used.ru_stime:.1f} {used.ru_maxrss * 1024 // 10**6}")
END
