// Package snapshot reads one backup under a lease (R15). Plain bytes leave it only
// while some site's lease is running, and no read succeeds without a last check
// that the backup is still there. An erasure is acknowledged only after both.
package snapshot

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// latePatience applies while leases are granted, but too late to use: the cluster is only busy.
	latePatience = time.Minute
	// releaseTimeout is short, since a lease that is not given back only runs out.
	releaseTimeout   = 250 * time.Millisecond
	renewalsPerLease = 3
	shortestRenewal  = 10 * time.Millisecond
)

// Config is what reading a backup needs.
type Config struct {
	Cluster *remote.Cluster
	Codec   *chunk.Codec
	Cache   cache.Cache

	// Serving says that an S3 endpoint reads an object, which it has just found at its nearer site.
	Serving bool
	// Prompt says that another program waits for each read, so that an outage should fail it within seconds.
	Prompt bool
	// WasParked says that the backup was parked when it was last opened.
	WasParked bool

	Critical       bool
	BytesPerSecond int64 // 0 for no limit
}

// Snapshot is an open backup. It is safe for concurrent use.
type Snapshot struct {
	Backup   *api.Backup
	Manifest *api.Manifest
	// Omitted is what Entries, Walk, Diff and an Index leave out, which are all the ways to list a backup or to get its content.
	Omitted *Omission

	ctx     context.Context // ends with the reason why reading must stop
	callers context.Context // what ctx derives from
	stop    context.CancelCauseFunc
	root    vault.Pointer
	cluster *remote.Cluster
	chunks  fetch.Reader
	serving bool
	parked  bool

	leases      [vault.Sites]atomic.Pointer[lease]
	leasedUntil atomic.Int64 // by clock.Boot
	gone        atomic.Bool
	// These are held across calls, so a wait for one must end with its context.
	opening  [vault.Sites]*semaphore.Weighted // so that a site is opened once
	renewing *semaphore.Weighted              // so that one caller renews a lease that has run out
}

type lease struct {
	id     uint64
	length time.Duration
	node   wire.Caller // the last to renew it
}

// Open starts to read a backup, until Close or the end of ctx.
func Open(ctx context.Context, config Config, id vault.BackupID) (*Snapshot, error) {
	if err := config.Cluster.KnowCell(ctx, id); err != nil {
		return nil, err
	}
	// Only the home restores a backup whose removal is unconfirmed (R6).
	route := config.Cluster.Anywhere(id.Cell()).Prefer(id.Home())
	if config.Serving {
		route = config.Cluster.Anywhere(id.Cell()).Scattered()
	}
	s := &Snapshot{serving: config.Serving, cluster: config.Cluster, chunks: fetch.Reader{ID: id, Codec: config.Codec, Cache: config.Cache, Critical: config.Critical}}
	s.opening, s.renewing = [...]*semaphore.Weighted{semaphore.NewWeighted(1), semaphore.NewWeighted(1)}, semaphore.NewWeighted(1)
	s.parked = config.WasParked
	var reply *api.OpenReply
	var opened vault.Site
	opening, reading := remote.Opening, remote.Reading
	if config.Prompt {
		opening, reading = opening.Prompt(), reading.Prompt()
	}
	err := route.With(opening).Do(ctx, func(site vault.Site, node wire.Caller) (err error) {
		opened = site
		reply, err = s.open(ctx, site, node)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.callers = ctx
	s.ctx, s.stop = context.WithCancelCause(ctx)
	s.Backup, s.Manifest = reply.Backup, reply.Manifest
	if s.root, err = vault.ParsePointer(reply.Manifest.GetRoot()); err != nil || s.Backup == nil {
		s.Close()
		return nil, vault.Errorf(vault.Damaged, "open backup %s: its manifest has no root", id)
	}
	if s.parked = s.Backup.Parked; s.Backup.Unconfirmed {
		route = route.At(opened)
	}
	s.chunks.Route, s.chunks.Enter = route.With(reading), s.enter
	s.chunks.Throttle = fetch.NewThrottle(config.BytesPerSecond)
	go route.FollowNodes(s.ctx)
	go s.keep(max(time.Duration(reply.LeaseFor)/renewalsPerLease, shortestRenewal))
	return s, nil
}

func (s *Snapshot) open(ctx context.Context, site vault.Site, node wire.Caller) (*api.OpenReply, error) {
	sent, reply := clock.Boot(), new(api.OpenReply)
	err := s.cluster.CallNode(ctx, site, node, api.Open.Spec, &api.OpenRequest{Backup: s.chunks.ID[:], Critical: s.chunks.Critical, Serving: s.serving}, reply)
	if s.parked && site != s.chunks.ID.Home() && vault.KindOf(err) == vault.NotFound { // only its home can say that it is gone
		return nil, vault.Errorf(vault.Unavailable, "backup %s is parked at a site that does not answer", s.chunks.ID)
	}
	if err == nil && reply.Uncopied {
		err = s.cluster.CheckOpening(ctx, site, node, s.chunks.ID)
	} else if err == nil && reply.Alone {
		err = s.cluster.CheckBackup(ctx, site, node, s.chunks.ID, remote.ElectionPatience)
	}
	if err == nil && reply.Alone {
		err = s.cluster.CheckSaved(ctx, site, node, s.chunks.ID.Cell(), reply.Backup.GetSource())
	}
	if err == nil {
		s.granted(site, sent, &lease{reply.Lease, time.Duration(reply.LeaseFor), node})
	}
	return reply, err
}

// granted counts a lease from when it was asked for, so it ends here before it ends at the site.
func (s *Snapshot) granted(site vault.Site, sent time.Duration, l *lease) {
	s.leases[site].Store(l)
	for until := int64(sent + l.length); ; {
		if old := s.leasedUntil.Load(); old >= until || s.leasedUntil.CompareAndSwap(old, until) {
			return
		}
	}
}

// enter opens the backup at a site, unless it is open there.
func (s *Snapshot) enter(ctx context.Context, site vault.Site, node wire.Caller) error {
	if s.opening[site].Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer s.opening[site].Release(1)
	if s.leases[site].Load() != nil {
		return nil
	}
	_, err := s.open(ctx, site, node)
	return s.noticeErasure(err)
}

func (s *Snapshot) noticeErasure(err error) error {
	if vault.KindOf(err) != vault.NotFound {
		return err
	}
	err = vault.Errorf(vault.NotFound, "backup %s was erased, or expired, while it was being read", s.chunks.ID)
	s.gone.Store(true)
	s.stop(err)
	return err
}

func (s *Snapshot) keep(every time.Duration) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			_ = s.Confirm() // a failure ends s.ctx
		}
	}
}

// Confirm checks, linearizably, that the backup is still there, and renews the
// lease. If that cannot be done, the snapshot stops for good.
func (s *Snapshot) Confirm() error {
	if s.chunks.Shelf != nil {
		return context.Cause(s.ctx)
	}
	began := time.Now()
	err := s.renew()
	for errors.Is(err, errLate) && s.ctx.Err() == nil && s.bearsLateness(began) {
		err = s.renew()
	}
	if err != nil {
		s.stop(vault.Errorf(vault.KindOf(err), "renew the lease on backup %s: %w", s.chunks.ID, err))
	}
	return context.Cause(s.ctx)
}

// bearsLateness reports whether to ask again for a lease that has come too late since some time.
func (s *Snapshot) bearsLateness(began time.Time) bool {
	route := s.chunks.Route
	return time.Since(began) < latePatience || route.Retry.WhileSlow && route.IsSlow()
}

var errLate = vault.Errorf(vault.Unavailable, "it ran out before the answer came")

func (s *Snapshot) renew() error {
	return s.chunks.Route.Do(s.ctx, func(site vault.Site, node wire.Caller) error {
		if err := s.enter(s.ctx, site, node); err != nil {
			return err
		}
		id, sent := s.leases[site].Load().id, clock.Boot()
		reply, err := api.Lease.Call(s.ctx, node, &api.LeaseRequest{Backup: s.chunks.ID[:], Lease: id})
		if err == nil && reply.Alone {
			err = s.cluster.CheckBackup(s.ctx, site, node, s.chunks.ID, time.Duration(reply.LeaseFor)/renewalsPerLease)
		}
		if err != nil {
			return s.noticeErasure(err)
		}
		if s.granted(site, sent, &lease{id, time.Duration(reply.LeaseFor), node}); !s.Leased() {
			return errLate
		}
		return nil
	})
}

// Leased reports whether a lease is running now, even if reading has stopped.
func (s *Snapshot) Leased() bool { return int64(clock.Boot()) < s.leasedUntil.Load() }

// EnsureLease returns nil if a lease is running now. If none is, it renews one first.
func (s *Snapshot) EnsureLease() error {
	if !s.Leased() && s.renewing.Acquire(s.ctx, 1) == nil {
		defer s.renewing.Release(1)
		if !s.Leased() {
			return s.Confirm()
		}
	}
	return context.Cause(s.ctx)
}

// Finish ends a read that failed with err, or did not, and returns what to report.
// Success needs the last check; missing data may be due to an erasure.
func (s *Snapshot) Finish(err error) error {
	if kind := vault.KindOf(err); err == nil || kind == vault.NotFound || kind == vault.Damaged {
		_ = s.Confirm()
	}
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	return fetch.Verdict(err)
}

// Gone reports whether a site has said that the backup no longer exists.
func (s *Snapshot) Gone() bool { return s.gone.Load() }

// Context ends when reading must stop.
func (s *Snapshot) Context() context.Context { return s.ctx }

// Interrupted returns why the context that Open was given has ended, if it has. What becomes of the backup has no bearing on it.
func (s *Snapshot) Interrupted() error { return context.Cause(s.callers) }

// Close stops all reading and gives the leases back, so that an erasure need not wait.
func (s *Snapshot) Close() {
	s.stop(context.Canceled)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), releaseTimeout)
	defer cancel()
	for site := range s.leases {
		if l := s.leases[site].Load(); l != nil {
			_, _ = api.Lease.Call(ctx, l.node, &api.LeaseRequest{Backup: s.chunks.ID[:], Lease: l.id, Release: true})
		}
	}
}

// ID returns the backup's ID.
func (s *Snapshot) ID() vault.BackupID { return s.chunks.ID }
