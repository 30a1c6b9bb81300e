#!/usr/bin/env bash
# Times an archive's commands beside a restore. Usage: archive_speed.sh PROGRAM FOLDER RUNS INPUT...
# An input is tiny, large, huge, files, million or many. The cluster and its backups stay in FOLDER for the next call.
set -euo pipefail
program=$1 runs=$3
mkdir -p "$2" && cd "$2" && shift 3
"$program" dev up --dir cluster >/dev/null
trap '"$program" dev down --dir cluster >/dev/null' EXIT
export LOCKVAULT_CONFIG=$PWD/cluster/client.json
[ -e key ] || "$program" archive keygen --out key >/dev/null

timed() {
  /usr/bin/time -o time -f "$input $1 %e s, user %U, system %S, %M KB" "$program" "${@:2}" >/dev/null 2>errors || cat errors
  cat time
}

# Makes FOLDERS folders of FILES files, each of up to BYTES random bytes.
make_files() {
  python3 -c 'import os, random, sys
folders, files, size = map(int, sys.argv[1:])
for d in range(folders):
    os.makedirs(f"input/{d}")
    for f in range(files):
        open(f"input/{d}/{f}", "wb").write(random.randbytes(random.randint(100, size)))' "$@"
}

save() {
  mkdir input
  case $input in
    tiny) head -c 1M /dev/urandom >input/file ;;
    large) head -c 2G /dev/urandom >input/file ;;
    huge) head -c 8G /dev/urandom >input/file ;;
    files) make_files 500 200 4000 ;;
    million) make_files 2000 500 1000 ;;
    many) make_files 300 10 20000 ;;
  esac
  if [ "$input" = many ]; then
    seq 0 299 | xargs -P8 -I{} "$program" backup input/{} --source many-{} >/dev/null
  else
    timed backup backup input --source "$input-0"
  fi
  rm -r input
}

for input; do
  [ -e "$input.yaml" ] || save
  printf 'restore:\n  - sources: "%s-*"\n    to: %s/restored/{source}\n' "$input" "$PWD" >"$input.yaml"
  for _ in $(seq "$runs"); do
    if [ "$input" = many ]; then
      timed restore recover many.yaml --restart
    else
      timed restore restore latest restored --source "$input-0"
    fi
    rm -rf restored archive
    timed write archive write "$input" --sources "$input-*" --to archive --recipient key.pub
    "$program" archive retire "$input" --yes >/dev/null
    timed verify archive verify archive --key key
    if [ "$input" != many ]; then
      timed read archive restore archive "$("$program" archive list archive --key key --json | jq -r '.[0].id')" restored --key key
      rm -r restored
    fi
  done
  "$program" dev up --dir second >/dev/null
  timed import archive import archive --key key --config second/client.json
  "$program" dev down --dir second >/dev/null
  rm -rf second archive
done
