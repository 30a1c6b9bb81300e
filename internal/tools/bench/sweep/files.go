package sweep

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"strconv"

	"github.com/lockvault/lockvault/client"
)

const (
	// fileBytes is large enough for a file to have chunks of its own.
	fileBytes = 2048
	// treeBytes is more than the tree of one such file, and less than that and any of its chunks but a short last one.
	treeBytes = 400
)

// contents decides the bytes of numbered files. Each is a piece of the store, if there is one, and then random bytes.
type contents struct {
	salt   uint64
	store  *Store
	doomed bool // the pieces are of the streams that are erased
}

func (f contents) content(number int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], f.salt)
	binary.BigEndian.PutUint64(seed[8:], uint64(number))
	random, data := rand.NewChaCha8(seed), make([]byte, fileBytes)
	_, _ = random.Read(data) // never fails
	return append(f.store.piece(rand.New(random), f.doomed), data...)
}

// files is a client.FS of the numbered files from first on.
type files struct {
	contents
	first, count int
}

func (f files) ReadDir(string) ([]client.FileInfo, error) {
	infos := make([]client.FileInfo, f.count)
	for i := range infos {
		infos[i] = client.FileInfo{Name: strconv.Itoa(f.first + i), Mode: 0o644, Size: int64(len(f.content(f.first + i)))}
	}
	return infos, nil
}

func (f files) Open(path string) (io.ReaderAt, error) {
	number, err := strconv.Atoi(path)
	return bytes.NewReader(f.content(number)), err
}

// gated holds a backup up just after its upload has begun.
type gated struct {
	files
	ctx     context.Context
	arrived func()
	gate    <-chan struct{}
}

func (g gated) ReadDir(path string) ([]client.FileInfo, error) {
	g.arrived()
	select {
	case <-g.gate:
		return g.files.ReadDir(path)
	case <-g.ctx.Done():
		return nil, context.Cause(g.ctx)
	}
}
