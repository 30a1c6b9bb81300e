package snapshot

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// This file serves readers that jump about in a backup. They call EnsureLease before they pass anything on.

// Shown returns an entry as a user is to see it. e may be nil.
func Shown(e *tree.Entry) *tree.Entry { return withoutACLCopies(e) }

// Fetch gets chunks, whose total size the caller bounds.
func (s *Snapshot) Fetch(wants []fetch.Want) (*fetch.Batch, error) { return s.chunks.Get(s.ctx, wants) }

// LeaseLeft returns how long the lease will run if it is neither renewed nor given back.
func (s *Snapshot) LeaseLeft() time.Duration {
	return max(0, time.Duration(s.leasedUntil.Load())-clock.Boot())
}

// Locate turns a path as a person writes it, which may be absolute on the source, into an entry's.
func (s *Snapshot) Locate(name string) (string, error) { return s.locate(s.reader(), name) }
