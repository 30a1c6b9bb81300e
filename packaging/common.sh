# Sourced by the scripts beside it, with their arguments. It sets out, version and work, and goes to the top of the source.
out=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
umask 022
mkdir -p "$out"

# The epoch sorts it above the packages of earlier releases, whose versions were 0.DATE.
release=$(sed -n 's/^\tRelease = "\(.*\)"$/\1/p' internal/base/vault/release.go)
version=${VERSION:-1:$release+$(TZ=UTC git log -1 --format=%cd.g%h --date=format-local:%Y%m%d.%H%M%S)}

# These two settings have Go compile every dependency again, which the tests of these scripts have no time for.
[[ -n ${AS_GO_TEST_BUILDS:-} ]] || export CGO_ENABLED=0 GOFLAGS="-trimpath ${GOFLAGS:-}"

# build FILE [FLAG]... PACKAGE makes a program without symbols. Its panics and profiles still name functions and lines.
build() { go build -ldflags "-s -w -X main.packaged=$version" -o "$@"; }

arch=$(go env GOARCH)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# pack NAME FIELDS adds what both packages have to $work/NAME, and builds it. FIELDS end its control file.
pack() {
  local root=$work/$1 package=$out/$1_${version#*:}_$arch.deb
  install -D -m 644 -t "$root/lib/systemd/system" packaging/systemd/lockvault-{agent.service,backup.service,backup.timer}
  install -D -m 644 -t "$root/etc/default" packaging/debian/lockvault-backup
  packaging/copy-manual "$root/usr/share/doc/lockvault"
  install -D -m 644 LICENSE "$root/usr/share/doc/$1/copyright"
  install -d -m 700 "$root/etc/lockvault/commands"
  install -D -m 755 -t "$root/DEBIAN" packaging/debian/{postinst,prerm,postrm}
  (cd "$root" && find lib usr -type f -exec md5sum {} + >DEBIAN/md5sums)
  echo /etc/default/lockvault-backup >"$root/DEBIAN/conffiles"
  cat >"$root/DEBIAN/control" <<EOF
Package: $1
Version: $version
Architecture: $arch
Maintainer: The Lockvault authors
Installed-Size: $(du -sk "$root" | cut -f1)
Section: admin
Priority: optional
$2
EOF
  dpkg-deb --build --root-owner-group -Zgzip "$root" "$package" >&2
  echo "$package"
}
