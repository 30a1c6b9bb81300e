package nodetest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
)

// Archive is a folder of files that were last changed long ago.
type Archive struct{ Files, FileBytes int }

// ReadDir implements client.FS.
func (a Archive) ReadDir(string) (infos []client.FileInfo, err error) {
	long := time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC)
	for i := range a.Files {
		infos = append(infos, client.FileInfo{Name: fmt.Sprint(100 + i), Mode: 0o644, Size: int64(a.FileBytes), ModTime: long, ChangeTime: long, Inode: uint64(i + 1)})
	}
	return infos, nil
}

// Open implements client.FS.
func (a Archive) Open(path string) (io.ReaderAt, error) {
	var seed uint64
	_, err := fmt.Sscan(path, &seed)
	return bytes.NewReader(NoiseBytes(seed, a.FileBytes)), err
}

// Ward is a folder with a chart, which is deleted once a backup has opened it. That backup then waits.
type Ward struct {
	Files  []string
	Resume chan struct{}
}

// ReadDir implements client.FS.
func (w *Ward) ReadDir(string) (infos []client.FileInfo, err error) {
	for _, name := range w.Files {
		infos = append(infos, client.FileInfo{Name: name, Mode: 0o644, Size: 4})
	}
	return infos, nil
}

// Open implements client.FS.
func (w *Ward) Open(path string) (io.ReaderAt, error) {
	if path == "chart" {
		<-w.Resume
		w.Files = w.Files[1:]
	}
	return strings.NewReader("text"), nil
}

// Rota is a Ward that has no chart, and so never waits.
func Rota() client.Input { return client.FromFS(&Ward{Files: []string{"notes", "rota"}}) }

// MapCache is a client's cache in memory.
type MapCache struct{ values sync.Map }

// Put implements client.Cache.
func (c *MapCache) Put(key [32]byte, value []byte) { c.values.Store(key, value) }

// Get implements client.Cache.
func (c *MapCache) Get(key [32]byte) []byte {
	value, _ := c.values.Load(key)
	raw, _ := value.([]byte)
	return raw
}

// NoiseBytes returns the same random bytes for the same seed.
func NoiseBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	_, _ = io.ReadFull(rand.NewChaCha8(key), data) // it never fails
	return data
}

// Noise is a stream of NoiseBytes, called "data".
func Noise(seed uint64, size int) client.Input {
	return client.Stream("data", bytes.NewReader(NoiseBytes(seed, size)))
}

// Text is a stream of four bytes.
func Text(name string) client.Input { return client.Stream(name, strings.NewReader("text")) }
