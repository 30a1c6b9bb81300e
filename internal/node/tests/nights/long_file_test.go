package nights_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// mailbox is a folder with one file that is long enough for split chunks.
type mailbox struct {
	data    []byte
	version uint64
}

func (m *mailbox) ReadDir(string) ([]client.FileInfo, error) {
	long := time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC)
	return []client.FileInfo{{Name: "mail", Mode: 0o644, Size: int64(len(m.data)), ModTime: long, ChangeTime: long, Inode: m.version}}, nil
}

func (m *mailbox) Open(string) (io.ReaderAt, error) { return bytes.NewReader(m.data), nil }

// placesThatMoveNoCut returns one near the start of every third chunk. The cuts depend on the cluster's secret.
func placesThatMoveNoCut(s *nodetest.Steered, data []byte, chunkBytes int) (places []int) {
	config, err := s.Secrets.Client(vault.Identity{Name: "cutter", Roles: vault.RoleSource, Source: "cutter"})
	require.NoError(s.T, err)
	cutter, err := chunk.NewCodec(config.DedupSecret).NewCutter(chunkBytes)
	require.NoError(s.T, err)
	for at, number := 0, 0; ; number++ {
		length := cutter.Next(data[at:])
		if length == 0 {
			return places
		}
		if number%3 == 0 {
			places = append(places, at+100)
		}
		at += length
	}
}

func TestR2_EditsOfALongFileAreSplitAndSavedWithoutAnUpload(t *testing.T) {
	const chunkBytes, fragmentBytes = 64 << 10, 8 << 10
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.ChunkSize = chunkBytes }, func(t *testing.T, s *nodetest.Steered) {
		c, counter := nodetest.TwoSites{Steered: s, Ctx: t.Context()}, newMeter(s)
		box := &mailbox{data: nodetest.NoiseBytes(1, 4<<20)}
		from := s.ClientWith(client.Options{Site: "east", Cache: new(nodetest.MapCache), Network: &s.Network})
		var made []client.BackupID
		night := func(source string) (result *client.BackupResult, opened int) {
			box.version++
			opened = counter.during(func() {
				var err error
				result, err = from.Backup(t.Context(), client.FromFS(box), client.BackupOptions{Source: source})
				require.NoError(t, err)
			})[uploads]
			made = append(made, result.ID)
			return result, opened
		}
		original := bytes.Clone(box.data)
		night("twin")
		night("office")

		hot := placesThatMoveNoCut(s, box.data, chunkBytes)[:6]
		edit := func() {
			for _, at := range hot {
				box.data[at]++
			}
		}
		edit()
		_, opened := night("office")
		require.Zero(t, opened, "the first edit")

		edit()
		result, opened := night("office")
		require.Zero(t, opened, "a later edit")
		require.Less(t, int(result.SentBytes), len(hot)*3*fragmentBytes, "the other fragments are the parent's")

		result, opened = night("twin")
		require.Zero(t, opened, "another source makes the same edits")
		require.Less(t, int(result.NewBytes), fragmentBytes)

		edited := bytes.Clone(box.data)
		copy(box.data, original)
		result, opened = night("office")
		require.Zero(t, opened, "the edits are undone")
		require.Less(t, int(result.NewBytes), fragmentBytes)

		box.data = append(edited, nodetest.NoiseBytes(2, 100<<10)...)
		edit()
		_, opened = night("twin")
		require.Zero(t, opened, "it grows")

		last := made[len(made)-1]
		for _, id := range made[:len(made)-1] {
			require.NoError(t, c.Erase(id))
		}
		c.CollectGarbage()
		c.CollectGarbage()
		for _, siteName := range nodetest.SiteNames {
			require.True(t, nodetest.ContentsOf(t, c.Client(siteName), last)["mail"] == string(box.data), "the file has other bytes")
		}
		require.Equal(t, [vault.Sites]int{}, c.Damaged(true), "the check holds each refset against its tree")
	})
}
