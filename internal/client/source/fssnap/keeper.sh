# Usage: keeper.sh {take|remove|list} {btrfs|lvm} ORIGIN HOLDER [MOUNT-OPTIONS]
#
# take    makes HOLDER/files a snapshot of ORIGIN, prints a line, and removes it once standard input ends.
# remove  removes a holder's snapshot, if it has one, and the holder.
# list    prints the names that snapshots beside it may have.
set -u
action=$1 kind=$2 origin=$3 holder=$4 options=${5:-}
name=${holder##*/} files=$holder/files
export PATH="$PATH:/usr/sbin:/sbin" LVM_SUPPRESS_FD_WARNINGS=1
trap '' HUP INT PIPE TERM

btrfs_list() { ls -A "${holder%/*}/"; }
btrfs_take() { btrfs subvolume snapshot -r "$origin" "$files"; }
btrfs_remove() { [ ! -e "$files" ] || btrfs subvolume delete "$files"; }

lv() { lvs --noheadings -o "$@" | tr -d ' '; }
lvm_list() { lv lv_name "$group"; }
lvm_take() {
	if [ "$(lv segtype "$origin")" = thin ]; then set -- --setactivationskip n; else set -- --extents 20%ORIGIN; fi
	lvcreate --yes --snapshot --name "$name" "$@" "$origin" && mkdir "$files" && mount -o "$options" "/dev/$group/$name" "$files"
}
lvm_remove() {
	! mountpoint -q "$files" || umount "$files" || return
	! lvm_list | grep -qxF "$name" || lvremove --yes "$group/$name" || return
	[ ! -e "$files" ] || rmdir "$files"
}

# A backup that was killed may still have files open for a moment.
remove() {
	for pause in 0 1 2 4; do
		sleep $pause
		"${kind}_remove" >/dev/null && rmdir "$holder" && return
	done
}

[ "$kind" != lvm ] || group=$(lv vg_name "$origin")
case $action in
list) "${kind}_list" ;;
remove) remove ;;
take)
	"${kind}_take" </dev/null >/dev/null && echo taken && read -r _
	remove
	;;
esac
