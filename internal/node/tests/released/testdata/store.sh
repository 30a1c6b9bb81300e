# What the scripts that write stores share. Their argument is the archive.
set -euo pipefail
archive=$(realpath -m "$1")
cd "$(mktemp -d)"
export LOCKVAULT_CONFIG=$PWD/cluster/client.json XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
dev() { lockvault dev "$@" --dir cluster; }
trap 'jobs -p | xargs -r kill; dev down; rm -rf "$PWD"' EXIT
save() { lockvault backup "$1" --source "$@" --json | jq -r .id; }
exits() { if "${@:2}"; then return 1; else (($? == $1)); fi; }

s3() { aws --endpoint-url http://127.0.0.1:9000 --region us-east-1 s3api "$@" --bucket db-1; }
start_s3() {
  lockvault s3-key issue databases --bucket 'db-*' --json >key.json
  AWS_ACCESS_KEY_ID=$(jq -r .access_key key.json) AWS_SECRET_ACCESS_KEY=$(jq -r .secret_key key.json)
  export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_EC2_METADATA_DISABLED=true AWS_MAX_ATTEMPTS=10
  lockvault-s3 --listen 127.0.0.1:9000 &
  s3 create-bucket --object-lock-enabled-for-bucket
}

# pack also takes the named files of the cluster's folder.
pack() {
  tar -C cluster -cS --owner 0 --group 0 --no-wildcards-match-slash --exclude 'nodes/*/log' --exclude presence \
    dev-cluster.json "$@" nodes | gzip -9 >"$archive"
}
