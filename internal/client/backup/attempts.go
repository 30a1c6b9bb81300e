package backup

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// tactics are what differs between attempts at a job.
type tactics struct {
	noParent bool
	// small begins with a Hello, and opens an upload only if it comes to need one.
	small bool
	// standIn is for begin alone.
	standIn bool
	// noted holds the first notes of all attempts, so that none is told twice.
	noted  map[Note]bool
	outset *outset
}

// setback is why an attempt failed, if another may do better.
type setback int

const (
	noSetback setback = iota
	// overtaken: the Hello was refused, or what it answered no longer holds.
	overtaken
	// siteGone: a backup that may be parked has lost a site, perhaps its own.
	siteGone
	// chunksGone: the upload relies on chunks that one of the sites cannot read, or that cleanup has taken from an erased parent.
	chunksGone
	// chunksStillGone: a Save was refused, and then its upload.
	chunksStillGone
	// parentLost: what was inherited is lost, though the cache still had the parent's tree.
	parentLost
)

// remedy is an attempt with an upload that reads the source again. One without a parent inherits nothing, and so sends all that is gone.
type remedy struct {
	after    setback
	noParent bool
}

// remedies are used once each, in this order. Nothing follows one without a parent.
var remedies = []remedy{
	{after: overtaken},
	{after: siteGone},
	{after: chunksGone},
	{after: chunksGone, noParent: true},
	{after: chunksStillGone, noParent: true},
	{after: parentLost, noParent: true},
}

func attemptAll(ctx context.Context, job *Job, start *outset) (*Result, error) {
	how := tactics{noted: map[Note]bool{}, outset: start}
	how.small = job.repeatable() && job.Image == nil && job.Past == nil && job.BytesPerSecond == 0 && !job.Cluster.IsLarge(job.Source)
	var sentBytes, retries uint64
	for left := slices.Clone(remedies); ; {
		r := &run{Job: job, tactics: how}
		result, err := r.attempt(ctx)
		if result != nil {
			sentBytes, retries = sentBytes+result.SentBytes, retries+result.Retries
			result.SentBytes, result.Retries = sentBytes, retries
		}
		why := r.setback(err)
		next := slices.IndexFunc(left, func(one remedy) bool { return one.after == why })
		if next < 0 || how.noParent {
			return result, err
		}
		how.small, how.noParent = false, left[next].noParent
		left = slices.Delete(left, next, next+1)
	}
}

func (r *run) setback(err error) setback {
	began := r.begun != nil
	switch kind := vault.KindOf(err); {
	case !r.repeatable():
	case kind == vault.Stale && r.small && r.upload == nil:
		return overtaken
	case kind == vault.Stale && r.saveRefused:
		return chunksStillGone
	case kind == vault.Stale:
		return chunksGone
	case kind == vault.Unavailable && r.Park && began:
		return siteGone
	case kind == vault.Damaged && len(r.begun.GetParent()) > 0 && (r.counts.Files > 0 || r.AllowEmpty):
		return parentLost
	}
	return noSetback
}
