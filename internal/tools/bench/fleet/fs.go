package fleet

import (
	"bytes"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

var firstDay = time.Date(2020, time.January, 1, 12, 0, 0, 0, time.UTC)

// ReadDir implements client.FS.
func (m *Machine) ReadDir(dir string) ([]client.FileInfo, error) {
	prefix := ""
	if dir != "" {
		prefix = dir + "/"
	}
	from, _ := m.find(prefix)
	infos := make([]client.FileInfo, 0, len(m.Files)/max(1, m.kind.Folders))
	for _, file := range m.Files[from:] {
		rest, inside := strings.CutPrefix(file.Path, prefix)
		if !inside {
			break
		}
		name, _, isFolder := strings.Cut(rest, "/")
		changed := firstDay.Add(time.Duration(file.Night)*24*time.Hour + time.Duration(file.Inode)*1_000_003)
		switch {
		case !isFolder:
			infos = append(infos, client.FileInfo{
				Name: name, Mode: 0o644, Size: int64(len(file.Data)), ModTime: changed, ChangeTime: changed, Inode: file.Inode,
			})
		case len(infos) == 0 || infos[len(infos)-1].Name != name:
			infos = append(infos, client.FileInfo{
				Name: name, Mode: fs.ModeDir | 0o755, ModTime: firstDay, ChangeTime: firstDay, Inode: uint64(2 + len(infos)),
			})
		}
	}
	return infos, nil
}

// Open implements client.FS.
func (m *Machine) Open(path string) (io.ReaderAt, error) {
	at, found := m.find(path)
	if !found {
		return nil, fs.ErrNotExist
	}
	return bytes.NewReader(m.Files[at].Data), nil
}

func (m *Machine) find(path string) (int, bool) {
	return slices.BinarySearchFunc(m.Files, path, func(f File, path string) int { return strings.Compare(f.Path, path) })
}
