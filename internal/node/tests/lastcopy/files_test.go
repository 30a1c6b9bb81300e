//go:build linux

package lastcopy_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Sizes are far apart, so that no backup is near half of another: only the loss of a bulk or a cut dump shrinks one.
const (
	smallBytes   = 20
	ballastBytes = 1000
	bulkBytes    = 9000
)

// tree is files by their paths. It is also a client.FS of one folder.
type tree struct {
	files      map[string][]byte
	unreadable map[string]bool
	written    uint64
}

func newTree() *tree { return &tree{files: map[string][]byte{}, unreadable: map[string]bool{}} }

func (t *tree) put(file string, size int) {
	t.written++
	t.files[file] = nodetest.NoiseBytes(t.written, size)
}

// under returns the files whose paths start so, in order.
func (t *tree) under(prefix string) []string {
	all := slices.Sorted(maps.Keys(t.files))
	return slices.DeleteFunc(all, func(f string) bool { return !strings.HasPrefix(f, prefix) })
}

func (t *tree) drop(prefix string) {
	maps.DeleteFunc(t.files, func(file string, _ []byte) bool { return strings.HasPrefix(file, prefix) })
}

func (t *tree) ReadDir(string) (infos []client.FileInfo, _ error) {
	for file, content := range t.files {
		infos = append(infos, client.FileInfo{Name: file, Mode: 0o644, Size: int64(len(content))})
	}
	return infos, nil
}

func (t *tree) Open(file string) (io.ReaderAt, error) {
	if t.unreadable[file] {
		return nil, fs.ErrPermission
	}
	return bytes.NewReader(t.files[file]), nil
}

// host is a tree in a real folder, with real mounts.
type host struct {
	*tree
	top     string
	mounted map[string]bool
	onDisk  map[string][]byte
}

var disks = []string{"www/scans", "www/mail"}

func newHost(top string) *host {
	h := &host{tree: newTree(), top: top, mounted: map[string]bool{}, onDisk: map[string][]byte{}}
	h.put("www/site", 2*ballastBytes)
	h.put("www/cd.iso", smallBytes)
	h.put("data/charts", ballastBytes)
	return h
}

func (h *host) path(file string) string { return filepath.Join(h.top, file) }

// flush makes the folder and its mounts match the tree. A disk that is in h.mounted and has no files is blank.
func (h *host) flush() error {
	var errs []error
	for file := range h.onDisk {
		if h.files[file] == nil {
			errs = append(errs, os.RemoveAll(h.path(file)))
			delete(h.onDisk, file)
			if strings.HasPrefix(file, passing) {
				errs = append(errs, os.RemoveAll(h.path(path.Dir(file))))
			}
		}
	}
	for file, content := range h.files {
		if !bytes.Equal(h.onDisk[file], content) {
			errs = append(errs, os.MkdirAll(h.path(path.Dir(file)), 0o700), os.WriteFile(h.path(file), content, 0o600))
			h.onDisk[file] = content
		}
	}
	return errors.Join(errs...)
}

// passing starts the names of folders that come and go.
const passing = "www/project-"

func (h *host) attach(disk string) error {
	h.put(disk+"/one", smallBytes)
	h.put(disk+"/two", smallBytes)
	return h.mount(disk, path.Base(disk))
}

// mount gives a disk a file system, unless it has one. A file system in memory is known by the name of its device.
func (h *host) mount(disk, device string) error {
	if h.mounted[disk] {
		return nil
	}
	h.mounted[disk] = true
	return errors.Join(os.MkdirAll(h.path(disk), 0o700), unix.Mount(device, h.path(disk), "tmpfs", 0, ""))
}

func (h *host) detach(disk string) error {
	if !h.mounted[disk] {
		return nil
	}
	delete(h.mounted, disk)
	h.drop(disk + "/")
	return errors.Join(h.flush(), unix.Unmount(h.path(disk), unix.MNT_DETACH))
}

type jobKind int

const (
	ofPaths jobKind = iota
	ofStream
	ofTree
)

// job is a line in the user's crontab, which stays the same job however it is edited.
type job struct {
	kind     jobKind
	name     string
	paths    []string // each "" or ending in a slash
	excludes []string
	stream   string
	own      *tree // what a stream or a FromFS tree saves
	last     *backup
}

func (j *job) recipe() recipe {
	saves := [...]string{ofPaths: fmt.Sprintf("paths%q", j.paths), ofStream: "stream " + j.stream, ofTree: "FromFS"}
	return recipe{name: j.name, saves: saves[j.kind], excludes: slices.Sorted(slices.Values(j.excludes))}
}

// read returns the job's input, and the backup that the user would expect of it.
func (j *job) read(h *host) (client.Input, *backup) {
	b := &backup{recipe: j.recipe(), by: j, files: map[string]int{}}
	switch j.kind {
	case ofStream:
		dump := j.own.files["dump"]
		b.files[j.stream] = len(dump)
		return client.Stream(j.stream, bytes.NewReader(dump)), b
	case ofTree:
		for _, file := range j.own.under("") {
			if j.own.unreadable[file] {
				b.unread = append(b.unread, file)
			} else {
				b.files[file] = len(j.own.files[file])
			}
		}
		return client.FromFS(j.own), b
	}
	var named []string
	for _, folder := range j.paths {
		named = append(named, h.path(folder))
		for _, file := range h.under(folder) {
			if slices.Contains(j.excludes, "*"+path.Ext(file)) {
				continue
			}
			b.files[h.path(file)] = len(h.files[file])
			b.places = append(b.places, "folder /"+folder)
			if h.mounted[path.Dir(file)] {
				b.places = append(b.places, "disk /"+path.Dir(file))
			}
		}
	}
	slices.Sort(b.places)
	b.places = slices.Compact(b.places)
	return client.Paths(named...), b
}

func isNotes(file string) bool { return strings.HasPrefix(path.Base(file), "notes") }
