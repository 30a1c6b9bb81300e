package repair

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/clock"
)

// sinceFile knows since when something has been amiss on this disk. A file keeps the date through restarts.
type sinceFile struct {
	fs    vfs.FS
	path  string
	clock *clock.Wall

	mu    sync.Mutex
	since time.Time // zero if nothing is
}

// load leaves the date zero if the file is absent or spoilt.
func (d *sinceFile) load(files vfs.FS, path string, wall *clock.Wall) {
	d.fs, d.path, d.clock = files, path, wall
	if file, err := d.fs.Open(d.path); err == nil {
		raw, _ := io.ReadAll(io.LimitReader(file, 64))
		d.since, _ = time.Parse(time.RFC3339Nano, string(raw))
		_ = file.Close()
	}
}

// age is above zero if something is amiss. A clock that jumps either way only makes it greater.
func (d *sinceFile) age() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.since.IsZero() {
		return 0
	}
	return max(d.clock.Now().Sub(d.since).Abs(), 1)
}

func (d *sinceFile) note(clean bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if clean == d.since.IsZero() {
		return nil
	}
	if clean {
		d.since = time.Time{}
		if err := d.fs.Remove(d.path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	d.since = d.clock.Now()
	file, err := d.fs.Create(d.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(d.since.UTC().AppendFormat(nil, time.RFC3339Nano))
	return errors.Join(err, file.Close())
}
