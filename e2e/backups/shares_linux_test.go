package backups

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func (m machine) readBytes(args ...string) uint64 {
	var result struct {
		ReadBytes *uint64 `json:"read_bytes"`
	}
	require.NoError(m.t, json.Unmarshal([]byte(m.OK(append([]string{"backup", "--json"}, args[1:]...)...)), &result))
	require.NotNil(m.t, result.ReadBytes)
	return *result.ReadBytes
}

// A file server that has crashed, or has had a volume exchanged for its clone, shows the same stamps for other bytes.
// Here the server is bindfs, and its disk is edited while it is unmounted. The files' change times are long past.
func TestR17_OtherBytesUnderTheSameStampsOnAShareAreSaved(t *testing.T) {
	t.Parallel()
	const (
		files, size = 90, 12
		serve       = `mount -o loop,ro disk server; bindfs -r server share; `
		start       = `mkdir seed server share; for i in $(seq 10 99); do echo "version1-$i" > seed/$i; done; touch -d 2001-01-01 seed/*
			truncate -s 4M disk; mkfs.ext4 -q -O ^has_journal -d seed disk
			for f in / $(seq 10 99); do echo "set_inode_field $f ctime 20020101"; done | debugfs -w disk; ` + serve
		next = `umount share server; LC_ALL=C sed -i s/version$from-/version$to-/g disk; ` + serve
	)
	m := newMachine(t, e2e.StartCluster(t), start)
	saved := func(version string) string {
		m.sh(`rm -rf copy`)
		m.OK(m.restore("copy")...)
		return m.sh(`cat copy/[0-9]* | grep -c ` + version)
	}
	require.EqualValues(t, files*size, m.readBytes(m.backup("share")...))
	m.sh(`from=1 to=2; ` + next)
	require.EqualValues(t, files*size, m.readBytes(m.backup("share")...))
	require.Equal(t, "90", saved("version2"))

	m.sh(`from=2 to=3; ` + next)
	var total uint64
	for range 30 {
		read := m.readBytes(append(m.backup("share"), "--trust-share-times")...)
		require.Less(t, read, uint64(files*size/5))
		total += read
	}
	require.EqualValues(t, files*size, total)
	require.Equal(t, "90", saved("version3"))

	require.EqualValues(t, 6, m.readBytes("backup", "--source", "stream", "--stdin-name", "f", "--", "echo", "hello"))
}
