package backups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestI4_WhatASnapshotLacksIsNeverSavedAsEmpty(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`cd m; echo 1 >srv/file; btrfs subvolume create srv/db; echo 2 >srv/db/data
		mkdir -p srv/plain srv/bare srv/stale/deep; echo old >srv/stale/deep/data; echo 3 >srv/plain/data
		for point in bare stale; do mount -t tmpfs none srv/$point; mkdir srv/$point/deep; echo new >srv/$point/deep/data; done
		btrfs subvolume snapshot -r srv srv/monday; btrfs subvolume snapshot -r srv srv/tuesday
		btrfs subvolume snapshot -r srv snap`)
	backup := func(part string, flags ...string) []string {
		return append(append(m.backup("m/snap"+part), m.asSrv()+part), flags...)
	}
	for _, part := range []string{"/db", "/bare", "/stale", "/stale/deep", "/stale/deep/data"} {
		require.Contains(t, m.Fails(1, backup(part)...), "another file system or subvolume", part)
	}
	m.OK(backup("/plain")...)

	m.sh(`cd m/srv; umount bare stale; mv monday older; btrfs subvolume delete tuesday`)
	m.OK(backup("", "--exclude", "db")...)
	m.sh(`mv m/srv/db m/srv/db-16`)
	renamed := m.Run(backup("")...)
	require.Equal(t, 7, renamed.Code)
	require.Contains(t, renamed.Stderr, "/srv/db: it is another file system or subvolume")
}

func TestAMountThatASnapshotLacksIsNotCalledGone(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`cd m/srv; echo 1 >file; mkdir run; mount -t tmpfs none run; echo 2 >run/file`)
	m.OK(m.backup("m/srv")...)
	said := m.Run(append(m.backup("m/srv"), "--snapshot")...)
	require.Equal(t, 7, said.Code)
	require.NotContains(t, said.Stderr, "not mounted now")
}

func TestF334_ATmpfsThatASnapshotLacksIsNamed(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`cd m/srv; echo 1 >file; mkdir run; mount -t tmpfs none run; echo 2 >run/file`)
	backup := func(flags ...string) []string { return append(append(m.backup("m/srv"), "--snapshot"), flags...) }
	require.Contains(t, m.names(7, backup()...), "/srv/run: it is another file system or subvolume")
	m.OK(backup("--exclude", "run")...)
	m.OK(backup("--one-file-system")...)
}
