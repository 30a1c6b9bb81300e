// Package parking commits the backups that a cell has parked, once its twin is back (R24).
//
// It adds no way to commit. A parked backup gets, at the twin, all that an upload would have put there, and then goes
// through the steps of any commit. catalog/parked.go has the states. Each step may be repeated, by any leader.
package parking

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const (
	// lookGap is how often a leader with parked backups looks whether it can commit some.
	lookGap = 100 * time.Millisecond
	// lanes work side by side. A source keeps to one, so that its backups are committed in their order.
	lanes = 4
	// The backups of a batch share each call and each entry of the logs.
	batchBackups  = 512
	batchRefBytes = 4 << 20
	// pageBackups bounds the records that are read from one snapshot.
	pageBackups = 4 * lanes * batchBackups
	// A backup that cannot be committed is tried again after a pause that doubles up to the longest.
	firstPause, longestPause = 250 * time.Millisecond, 30 * time.Second
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	// Log runs a leader's jobs only once the cell has compared itself with its twin.
	Log    rsm.Log
	Logger *slog.Logger
	Twin   *twin.Service
	Keys   *keys.Service
	Claims *claim.Service
	Names  *names.Finder
	// ClashesInOtherCells reports whether any has other bytes under a parked stream's name.
	ClashesInOtherCells func(context.Context, *catalog.Backup, *api.Manifest) bool
	// GiveTwin returns once the other site has some refs, which its catalog has made roots.
	GiveTwin func(context.Context, refset.Set) error
	// ReopenCases reopens the erasure cases that have closed without seeing some parked backups.
	ReopenCases func(context.Context, []*catalog.Backup) error
	// HearRevocations returns once this node has all that either site has made.
	HearRevocations func(context.Context) error
	// Doubts reports whether a credential may have parked a backup after it was revoked.
	Doubts func(*vault.Identity, vault.BackupID) bool
}

// Service is one node's part. Only a leader has work.
type Service struct {
	Config
	changed pace.Bell

	mu       sync.Mutex
	setbacks map[vault.BackupID]*setback
}

// setback is why a backup's last try failed, and when the next is due.
type setback struct {
	err   error
	pause time.Duration
	due   time.Time
	key   givenKey
}

// givenKey is a parked backup's key as the twin has been given it, under one of the cell's fences.
type givenKey struct {
	wrap  *catalog.Wrap
	fence uint64
}

// New registers the leader's job.
func New(config Config) *Service {
	s := &Service{Config: config, changed: pace.NewBell(), setbacks: map[vault.BackupID]*setback{}}
	s.Log.Watch(rsm.Catalog, func(event []byte) {
		if catalog.TookAlone(event) {
			s.changed.Ring()
		}
	})
	byCredentialCall.Handle(s.Server, s.serveByCredential)
	s.Log.Lead(s.lead)
	return s
}

func (s *Service) totals() (totals *catalog.AloneTotals) {
	s.Log.View(func(r rsm.Reader) { totals = catalog.GetAloneTotals(r) })
	return totals
}

func (s *Service) lead(ctx context.Context, _ uint64) {
	defer s.forgetSetbacks()
	for ctx.Err() == nil {
		switch {
		case s.totals().Parked == 0:
			s.forgetSetbacks()
			s.changed.Wait(ctx)
		case s.Twin.TwinAway(ctx):
			s.forgetSetbacks()
			pace.Sleep(ctx, lookGap)
		default:
			began := time.Now()
			if tried := s.pass(ctx); tried == 0 { // all wait for something, and may be many
				pace.Sleep(ctx, max(lookGap, 10*time.Since(began)))
			}
		}
	}
}

// pass tries each parked backup that is due, oldest first, and returns how many those were.
func (s *Service) pass(ctx context.Context) (tried int) {
	var queues [lanes][]vault.BackupID
	for after := []byte{}; after != nil; {
		var due []*catalog.Backup
		due, after = s.page(after)
		for _, b := range due {
			lane := crc32.ChecksumIEEE([]byte(b.Source)) % lanes
			queues[lane] = append(queues[lane], b.ID())
		}
		tried += len(due)
	}
	var all sync.WaitGroup
	for _, queue := range queues {
		all.Go(func() {
			for len(queue) > 0 && ctx.Err() == nil && !s.Twin.TwinAway(ctx) {
				var b *batch
				b, queue = s.nextBatch(queue)
				b.commit(ctx)
			}
		})
	}
	all.Wait()
	return tried
}

// page returns the records after a position that are due, and the position to go on from, or nil at the end.
func (s *Service) page(after []byte) (due []*catalog.Backup, next []byte) {
	state, release := s.Log.Snapshot()
	defer release()
	read := 0
	for id := range catalog.ParkedIDs(state, after) {
		b := catalog.ParkedRecord(state, id)
		if s.isDue(id) && !catalog.GetParked(state, id).AwaitsOfficer() {
			due = append(due, b)
		}
		if read++; read == pageBackups {
			return due, b.Position()
		}
	}
	return due, nil
}

func (s *Service) isDue(id vault.BackupID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.setbacks[id] == nil || !time.Now().Before(s.setbacks[id].due)
}

// lastWrap returns the key that an earlier try has given the twin, or nil if a cell has restarted since.
func (s *Service) lastWrap(id vault.BackupID, fence uint64) *catalog.Wrap {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.setbacks[id]; last != nil && last.key.fence == fence {
		return last.key.wrap
	}
	return nil
}

// noteTry takes the outcome of a try.
func (s *Service) noteTry(id vault.BackupID, key givenKey, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		delete(s.setbacks, id)
		return
	}
	pause := firstPause
	if last := s.setbacks[id]; last != nil {
		pause = min(2*last.pause, longestPause)
	}
	s.setbacks[id] = &setback{err, pause, time.Now().Add(pause), key}
}

func (s *Service) forgetSetbacks() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.setbacks)
}

// Report fills in the cell's parked backups, on its leader, and names one that keeps failing.
func (s *Service) Report(report *api.NodeReport) {
	if report.Cell == nil {
		return
	}
	s.Log.View(func(r rsm.Reader) {
		totals := catalog.GetAloneTotals(r)
		report.Cell.Parked, report.Cell.AwaitingOfficer = totals.Parked, totals.AwaitingOfficer
		report.Cell.OldestParked, report.Cell.LoneHolds = catalog.OldestParked(r), totals.UncopiedHolds
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, last := range s.setbacks {
		if last.pause == longestPause {
			report.Problems = append(report.Problems, fmt.Sprintf("It cannot commit the parked backup %s: %v.", id, last.err))
			break
		}
	}
}
