// Package browse reads a backup in any order, for as long as its user likes. No call returns a name
// or a byte unless a lease was running after it had them (R15).
//
// A Backup is in one of three states:
//
//	idle  It holds no lease and nothing in memory. It starts so, and the next call opens a session.
//	open  A session renews its lease, and keeps what was read. The session ends after idleAfter
//	      without a call, or when the lease cannot be renewed, and the Backup is idle again.
//	over  It was closed, or a site said during a session that it is erased. Every call fails.
//
// For example, a virtual machine boots from a backup and then leaves its disk alone. The lease is given
// back. Its next read opens the backup again, which the audit trail records, or learns that it is gone.
package browse

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
)

const (
	// A session ends once a whole period of idleAfter has passed without a call.
	idleAfter = 30 * time.Second
	// mostCacheable bounds CacheableFor, and so how much longer an erasure may have to wait.
	mostCacheable = time.Second
)

// Backup is an open backup, and an fs.FS. It is safe for concurrent use.
type Backup struct {
	open   func(context.Context) (*snapshot.Snapshot, error)
	chunks *Cache

	ctx     context.Context // ends when the backup is over, with the reason
	end     context.CancelCauseFunc
	opening singleflight.Group
	current atomic.Pointer[session]
	running sync.RWMutex // each session holds it for reading, so that Close can wait for them
}

// session is one stretch of reading under one lease.
type session struct {
	*snapshot.Snapshot
	index  *snapshot.Index
	chunks *Cache

	calls atomic.Int64 // that are running
	used  atomic.Bool  // since the last look for idleness

	mu          sync.Mutex // guards the two below
	ending      bool
	cachedUntil time.Time // the end of the last time that CacheableFor allowed
}

// New returns an idle backup, which lasts until Close or the end of ctx. It calls open for each session.
func New(ctx context.Context, chunks *Cache, open func(context.Context) (*snapshot.Snapshot, error)) *Backup {
	b := &Backup{open: open, chunks: chunks}
	b.ctx, b.end = context.WithCancelCause(ctx)
	return b
}

var errClosed = vault.Errorf(vault.Failed, "the backup is closed")

// Close fails all calls, running ones too, and gives the lease back. It always returns nil.
func (b *Backup) Close() error {
	b.end(errClosed)
	b.running.Lock()
	defer b.running.Unlock()
	return nil
}

// Over reports whether every call fails for good, since the backup was closed or was found to be erased.
func (b *Backup) Over() bool { return b.ctx.Err() != nil }

// session returns the running session, or opens one. Callers that wait for one opening share its result.
func (b *Backup) session() (s *session, isNew bool, err error) {
	if s := b.live(); s != nil {
		return s, false, nil
	}
	opened, err, _ := b.opening.Do("", func() (any, error) {
		if s := b.live(); s != nil {
			return s, nil
		}
		return b.startSession()
	})
	if err != nil {
		return nil, false, err
	}
	return opened.(*session), true, nil
}

func (b *Backup) live() *session {
	if s := b.current.Load(); s != nil && s.Context().Err() == nil {
		return s
	}
	return nil
}

func (b *Backup) startSession() (*session, error) {
	b.running.RLock()
	if b.ctx.Err() != nil {
		b.running.RUnlock()
		return nil, context.Cause(b.ctx)
	}
	opened, err := b.open(b.ctx)
	if err != nil {
		b.running.RUnlock()
		return nil, err
	}
	s := &session{Snapshot: opened, index: opened.NewIndex(), chunks: b.chunks}
	b.current.Store(s)
	go func() {
		defer b.running.RUnlock()
		s.awaitEnd()
		if s.Gone() {
			b.end(context.Cause(s.Context()))
		}
		b.current.CompareAndSwap(s, nil)
		s.finish()
	}()
	return s, nil
}

// awaitEnd returns once the session has stopped or is idle.
func (s *session) awaitEnd() {
	ticker := time.NewTicker(idleAfter)
	defer ticker.Stop()
	for {
		select {
		case <-s.Context().Done():
			return
		case <-ticker.C:
			if used := s.used.Swap(false); !used && s.calls.Load() == 0 {
				return
			}
		}
	}
}

// finish gives the lease back, but not while a caller may still answer from its own cache.
func (s *session) finish() {
	s.mu.Lock()
	s.ending = true
	wait := time.Until(s.cachedUntil)
	s.mu.Unlock()
	time.Sleep(wait)
	s.Close()
	s.chunks.forget(s)
}

// leased runs read in a session, and succeeds only if the lease is running afterwards.
// If an earlier call opened that session and it ends meanwhile, read runs again in a new one.
func (b *Backup) leased(read func(*session) error) error {
	for retried := false; ; retried = true {
		s, isNew, err := b.session()
		if err != nil {
			return err
		}
		err = s.run(read)
		if err == nil || isNew || retried || s.Gone() || s.Context().Err() == nil {
			return err
		}
	}
}

func (s *session) run(read func(*session) error) error {
	s.calls.Add(1)
	defer s.calls.Add(-1)
	defer s.used.Store(true)
	if err := read(s); err != nil {
		return s.Finish(err)
	}
	return s.EnsureLease()
}

// Check returns nil if a lease is running now. It opens the backup if that is idle.
func (b *Backup) Check() error { return b.leased(func(*session) error { return nil }) }

// CacheableFor returns how long, from now, the caller may repeat what it has read without asking again:
// no erasure is acknowledged sooner. It is at most a second, and 0 for an idle backup, which it does not open.
func (b *Backup) CacheableFor() time.Duration {
	s := b.live()
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ending {
		return 0
	}
	s.cachedUntil = time.Now().Add(mostCacheable)
	return min(s.LeaseLeft(), mostCacheable)
}

// Output returns a writer that passes bytes on to w only while a lease runs. If w is an
// *os.File that waits for its reader, no write is left waiting while an erasure is acknowledged.
func (b *Backup) Output(w io.Writer) io.Writer { return snapshot.NewOutput(w, b.Check) }

// PatientOutput is Output, but a write waits out an outage, until the backup is closed.
func (b *Backup) PatientOutput(w io.Writer) io.Writer {
	return snapshot.NewOutput(w, func() error {
		err := b.Check()
		for vault.Transient(err) && pace.Sleep(b.ctx, time.Second) {
			err = b.Check()
		}
		return err
	})
}
