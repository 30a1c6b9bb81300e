// Package nights_test backs up trees of many nodes, night after night.
package nights_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// machine has a folder and a cache. Its files' names are long, so that a few hundred make a tree of several leaves.
type machine struct {
	*nodetest.Steered
	source string
	random *rand.Rand
	cache  *nodetest.MapCache
	files  map[string]file
	// listing is how long its folder takes to list.
	listing time.Duration
}

type file struct{ content, inode uint64 }

const machineFiles, fileBytes = 600, 300

func newMachine(s *nodetest.Steered, number uint64) *machine {
	m := &machine{
		Steered: s, source: fmt.Sprint("machine-", number), random: rand.New(rand.NewPCG(number, 1)),
		cache: new(nodetest.MapCache), files: map[string]file{},
	}
	for range machineFiles {
		m.add(m.random.Uint64())
	}
	return m
}

func (m *machine) add(content uint64) {
	m.files[fmt.Sprintf("%016x-%0200d", m.random.Uint64(), 0)] = file{content, m.random.Uint64()}
}

// some returns the names of neighbours, so that other leaves stay as they are.
func (m *machine) some(count int) []string {
	names := slices.Sorted(maps.Keys(m.files))
	return names[m.random.IntN(len(names)-count+1):][:count]
}

func (m *machine) edit(names []string) {
	for _, name := range names {
		m.files[name] = file{m.random.Uint64(), m.random.Uint64()}
	}
}

func (m *machine) ReadDir(string) (infos []client.FileInfo, _ error) {
	time.Sleep(m.listing)
	long := time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, f := range m.files {
		infos = append(infos, client.FileInfo{Name: name, Mode: 0o644, Size: fileBytes, ModTime: long, ChangeTime: long, Inode: f.inode})
	}
	return infos, nil
}

func (m *machine) Open(path string) (io.ReaderAt, error) {
	return bytes.NewReader(nodetest.NoiseBytes(m.files[path].content, fileBytes)), nil
}

func (m *machine) connect() *client.Client {
	return m.ClientWith(client.Options{Site: "east", Cache: m.cache, Network: &m.Network})
}

func (m *machine) backUp(from *client.Client) *client.BackupResult {
	result, err := from.Backup(m.T.Context(), client.FromFS(m), client.BackupOptions{Source: m.source, Park: true})
	if result == nil || !result.Parked {
		assert.NoError(m.T, err)
	}
	return result
}

func (m *machine) night() *client.BackupResult {
	result := m.backUp(m.connect())
	require.NotNil(m.T, result)
	return result
}

func (m *machine) requireRestores(siteName string, id client.BackupID) {
	got := nodetest.ContentsOf(m.T, m.Client(siteName), id)
	require.Len(m.T, got, 1+len(m.files))
	for name, f := range m.files {
		require.True(m.T, got[name] == string(nodetest.NoiseBytes(f.content, fileBytes)), "a file has other bytes")
	}
}
