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

// deadClock knows since when this disk has held dead bytes that are due. A file keeps the date, so that
// restarts cannot put off the deadline.
type deadClock struct {
	fs    vfs.FS
	path  string
	clock *clock.Wall

	mu    sync.Mutex
	since time.Time // zero if there are none
}

// load leaves the date zero if the file is absent or spoilt; the first compaction then wipes them.
func (d *deadClock) load(files vfs.FS, dir string, wall *clock.Wall) {
	d.fs, d.path, d.clock = files, files.PathJoin(dir, "dead-since"), wall
	if file, err := d.fs.Open(d.path); err == nil {
		raw, _ := io.ReadAll(io.LimitReader(file, 64))
		d.since, _ = time.Parse(time.RFC3339Nano, string(raw))
		_ = file.Close()
	}
}

// age is above zero if there are dead bytes. A clock that jumps either way only hastens compaction.
func (d *deadClock) age() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.since.IsZero() {
		return 0
	}
	return max(d.clock.Now().Sub(d.since).Abs(), 1)
}

func (d *deadClock) note(clean bool) error {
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
