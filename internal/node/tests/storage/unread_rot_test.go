package storage_test

import (
	"bytes"
	"errors"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// rotInPlace overwrites the middle of each of a running node's shard files, and leaves their sizes and tables alone.
func rotInPlace(t *testing.T, m *nodetest.Machine) {
	names, err := m.Disk.List(nodetest.ShardDir)
	require.NoError(t, err)
	for _, name := range names {
		if path.Ext(name) != ".seg" {
			continue
		}
		file, err := m.Disk.OpenReadWrite(path.Join(nodetest.ShardDir, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		if third := info.Size() / 3; third > nodetest.VictimBytes/16 {
			_, err = file.WriteAt(bytes.Repeat([]byte{'r'}, int(third)), third)
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestKnownBug_NO4_ACommitRestsOnRotThatNoReadHasMet(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.SaveVictim("first")
		time.Sleep(time.Minute) // the scrub of the start is over
		for _, m := range s.Site(0) {
			rotInPlace(t, m)
		}
		options := client.BackupOptions{Source: "second"}
		saved, err := s.Client("").Backup(t.Context(), nodetest.Noise(1, nodetest.VictimBytes), options)
		s.Halt(s.Site(1))
		knowntest.Expect(t, err != nil || s.ReadAt("east", saved.ID) == nil, "each site can read an acknowledged backup")
	})
}
