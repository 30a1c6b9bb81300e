// Package doubt knows whether a node may be running on the wrong disk: an empty mount point, an old copy, or a spare.
// The right disk may come back at any time, and will lack all that was written meanwhile. So what a node in doubt
// holds is never a reason to destroy anything elsewhere (R14, R21).
//
// A node comes into doubt if its folders do not bear the stamp that its state folder remembers, or if it lacks shards
// that are its own, or if other nodes have seen it on a later disk. Where no stamp is remembered, any other sign of a
// former disk does as well. The doubt is kept on the disk. It ends after a week of the cell's logged run time, or on an
// administrator's word that the former disk is gone for good.
package doubt

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

const (
	// Period is how long an operator has to notice a wrong disk.
	Period = 7 * 24 * time.Hour
	// countEvery is how often a node in doubt reads the logged run time.
	countEvery = time.Minute
	// renewEvery is how often the stamp is renewed. A copy of the disk that is older than that is known by its stamp.
	renewEvery = time.Hour
)

// Config is what a Disk needs.
type Config struct {
	FS vfs.FS
	// Folders are those of the node's data and keys. They exist.
	Folders []string
	// Lacking says that they lack something which every start leaves there, or which the mark has seen in them.
	Lacking bool
	// Mark remembers the stamp outside them. Without one, only a lack of shards raises doubt.
	Mark   *highwater.Mark
	Logger *slog.Logger
}

// Disk is the doubt about one node's folders. A nil one is never in doubt.
type Disk struct {
	config Config
	// unvouched says that no stamp was remembered: the node is new, newly upgraded, or has lost its state folder.
	unvouched bool
	// shown is a copy of stamp, for readers that must not wait for the disk.
	shown atomic.Pointer[stamp]
	// unheard says that a Witness has yet to ask other nodes. news rings for it when some node's doubt begins or ends.
	unheard atomic.Bool
	news    pace.Bell

	mu       pace.Lock
	stamp    stamp
	accepted bool // in this process, during which the disk cannot have changed
	unsaved  bool
}

// Open compares the folders' stamps with the one that the mark remembers, and renews them.
func Open(config Config) *Disk {
	remembered, known := rememberedStamp(config.Mark)
	d := &Disk{config: config, unvouched: !known, news: pace.NewBell()}
	isOther := !known && config.Lacking && config.Mark.Value().Founded // earlier releases kept a mark, but no stamp
	for _, dir := range config.Folders {
		found := readStamp(config.FS, dir)
		isOther = isOther || known && !found.follows(remembered)
		d.stamp = stamp{Disk: found.Disk, Count: max(d.stamp.Count, found.Count), Left: max(d.stamp.Left, found.Left)}
	}
	if isOther {
		d.stamp.Left = Period
	}
	if isOther || !known {
		d.stamp.Disk = newDiskID()
	}
	d.renew()
	return d
}

func newDiskID() uint64 { return rand.Uint64() | 1 }

// ID is 0 unless the node is in doubt. It differs for each disk that the node has been found on.
func (d *Disk) ID() uint64 {
	if d == nil {
		return 0
	}
	if now := d.shown.Load(); now.Left > 0 {
		return now.Disk
	}
	return 0
}

// InDoubt reports whether the node may be on the wrong disk.
func (d *Disk) InDoubt() bool { return d.ID() != 0 }

// IsProved reports whether the node is not in doubt, and has asked all who could put it there.
func (d *Disk) IsProved() bool { return d == nil || !d.unheard.Load() && !d.InDoubt() }

// NoteLack takes word that the node lacks something of its own, such as shards.
func (d *Disk) NoteLack() {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.accepted || d.stamp.Left > Period-renewEvery {
		return
	}
	d.stamp.Disk, d.stamp.Left = newDiskID(), Period
	d.renew()
}

// NoteFormerSeat takes word that the cell has known the node with another log. That happens on the right disk too, as
// after rot, so it counts only where no stamp could tell.
func (d *Disk) NoteFormerSeat() {
	if d.unvouched {
		d.NoteLack()
	}
}

// Accept ends the doubt that ID named. A request that is late thus says nothing of a later disk.
func (d *Disk) Accept(id uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stamp.Disk != id {
		return vault.Errorf(vault.Failed, "the node's disk has changed since the request was made")
	}
	accepted := stamp{Disk: id, Count: d.stamp.Count + 1}
	if err := d.save(accepted); err != nil {
		return vault.Errorf(vault.Unavailable, "note that the disk is accepted: %v", err)
	}
	d.stamp, d.accepted = accepted, true
	d.show()
	return nil
}

// Run counts the doubt down by the cell's logged run time, and renews the stamp, until ctx ends.
// Call it once the node has caught up, so that no time counts which passed before.
func (d *Disk) Run(ctx context.Context, runTime func() time.Duration) {
	last, renewed := runTime(), time.Now()
	for pace.Tick(ctx, countEvery) {
		now := runTime()
		d.mu.Lock()
		before := d.stamp.Left
		d.stamp.Left = max(before-max(now-last, 0), 0)
		if ended := before > 0 && d.stamp.Left == 0; ended || d.unsaved || time.Since(renewed) >= renewEvery {
			d.renew()
			renewed = time.Now()
		}
		d.mu.Unlock()
		last = now
	}
}

// renew goes on after a failure: a folder that has missed a change of disk is found out again at the next start.
func (d *Disk) renew() {
	d.stamp.Count++
	d.show()
	err := d.save(d.stamp)
	if err != nil && !d.unsaved {
		d.config.Logger.Warn("the disk could not be stamped", "error", err)
	}
	d.unsaved = err != nil
}

func (d *Disk) show() {
	before := d.shown.Swap(new(d.stamp))
	if before != nil && (before.Left > 0) != (d.stamp.Left > 0) {
		d.news.Ring()
	}
}

// save has the mark remember a stamp only once every folder bears it.
func (d *Disk) save(s stamp) (err error) {
	for _, dir := range d.config.Folders {
		err = errors.Join(err, s.write(d.config.FS, dir))
	}
	if err != nil {
		return err
	}
	return s.remember(d.config.Mark)
}
