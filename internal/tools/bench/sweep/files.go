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

// files is a client.FS of the numbered files from first on. Its salt decides their bytes.
type files struct {
	salt         uint64
	first, count int
}

func (f files) content(number int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], f.salt)
	binary.BigEndian.PutUint64(seed[8:], uint64(number))
	data := make([]byte, fileBytes)
	_, _ = rand.NewChaCha8(seed).Read(data) // never fails
	return data
}

func (f files) ReadDir(string) ([]client.FileInfo, error) {
	infos := make([]client.FileInfo, f.count)
	for i := range infos {
		infos[i] = client.FileInfo{Name: strconv.Itoa(f.first + i), Mode: 0o644, Size: fileBytes}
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
