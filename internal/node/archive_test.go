package node_test

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"github.com/lockvault/lockvault/client"
)

// archive is a folder of files that were last changed long ago.
type archive struct{ files, fileBytes int }

func (a archive) ReadDir(string) (infos []client.FileInfo, err error) {
	long := time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC)
	for i := range a.files {
		infos = append(infos, client.FileInfo{Name: fmt.Sprint(100 + i), Mode: 0o644, Size: int64(a.fileBytes), ModTime: long, ChangeTime: long, Inode: uint64(i + 1)})
	}
	return infos, nil
}

func (a archive) Open(path string) (io.ReaderAt, error) {
	var seed uint64
	_, err := fmt.Sscan(path, &seed)
	return bytes.NewReader(noiseBytes(seed, a.fileBytes)), err
}
