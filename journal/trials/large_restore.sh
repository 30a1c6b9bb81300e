#!/usr/bin/env bash
# Times the restore of one large file from cold and from warm nodes, beside the disk alone.
#   large_restore.sh PROGRAM FOLDER-WITH-THE-FILE
set -eu
lockvault=$1 source=$2 work=$(mktemp -d)
export LOCKVAULT_CONFIG=$work/cluster/client.json XDG_CACHE_HOME=$work/cache
trap '"$lockvault" dev down --dir "$work/cluster" >/dev/null; rm -rf "$work"' EXIT

counters() { awk '$1 == "cpu" {print $2, $4, $6, $9}' /proc/stat; awk '$1 == "pgpgin" {print $2}' /proc/vmstat; }

timed() {
  local before began
  sync
  before=$(counters) began=$EPOCHREALTIME
  "${@:2}" >/dev/null 2>&1
  sync
  echo "$began" "$EPOCHREALTIME" $before $(counters) | awk -v name="$1" '{
    printf "%s: %.2f s; CPU s: user %.1f, kernel %.1f, disk %.1f, stolen %.1f; read %d MB\n",
      name, $2 - $1, ($8 - $3) / 100, ($9 - $4) / 100, ($10 - $5) / 100, ($11 - $6) / 100, ($12 - $7) / 1000 }'
}

"$lockvault" dev up --dir "$work/cluster" >/dev/null
timed backup "$lockvault" backup "$source" --source image --site east
timed "cold restore" "$lockvault" restore latest "$work/cold" --source image --site west
timed "the same again" "$lockvault" restore latest "$work/warm" --source image --site west
timed "from the other site" "$lockvault" restore latest "$work/east" --source image --site east
timed "dd, direct" dd if=/dev/zero of="$work/plain" bs=64M count=32 oflag=direct
diff -r "$source" "$work/cold"
