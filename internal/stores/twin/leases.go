package twin

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// LeaseFor is how long a restore may go on after it asked for its lease (R15).
	LeaseFor = 4 * time.Second
	// leaseHeld is how long the leader honours one, since a time service may slew its clock a tenth fast, and the client's a tenth slow.
	leaseHeld = LeaseFor + LeaseFor/4
	drainPoll = 50 * time.Millisecond
)

// Opening is a restore that may begin, under a lease of LeaseFor.
type Opening struct {
	Backup *catalog.Backup
	Lease  uint64
	// Uncopied says that the other site may lack its entry of the audit trail.
	Uncopied bool
}

// Open checks that a backup exists at this site now, takes a lease on it, and records the
// restore in the audit trail. The caller has checked that from may read it.
func (s *Service) Open(ctx context.Context, from *vault.Identity, id vault.BackupID) (*Opening, error) {
	return s.open(ctx, from, id, false)
}

// Serve is Open for an S3 endpoint, whose reads of objects are not recorded one by one.
func (s *Service) Serve(ctx context.Context, from *vault.Identity, id vault.BackupID) (*Opening, error) {
	return s.open(ctx, from, id, true)
}

func (s *Service) open(ctx context.Context, from *vault.Identity, id vault.BackupID, serving bool) (*Opening, error) {
	withheld := func(r rsm.Reader) bool { return s.withheld(r, catalog.GetBackup(r, id)) && !catalog.Unparking(r, id) }
	if view(s, withheld) { // this node may only have yet to apply the outcome
		if err := s.config.Log.Barrier(ctx); err != nil {
			return nil, vault.NoEffect(err)
		}
	}
	if view(s, withheld) {
		return nil, vault.Errorf(vault.Unavailable, "this site has yet to hear that the other has backup %s", id)
	}
	var b *catalog.Backup
	lease := rand.Uint64()
	granted, err := askLeader(ctx, s, leaseCall, &api.LeaseRequest{Backup: id[:], Lease: lease})
	if err == nil {
		err = s.config.Log.WaitApplied(ctx, granted.Index)
	}
	if err == nil {
		b, err = s.Backup(ctx, id)
	}
	if err == nil && serving && servesObject(from, b) {
		return &Opening{Backup: b, Lease: lease}, s.noteServing(ctx, from, b.Source)
	}
	if err == nil {
		note := s.noteOf(from, &catalog.Event{Action: "restore", By: from.Name, Backup: b.Id, Source: b.Source})
		note.Covers = readerNonce(from, id)
		err = s.note(ctx, note)
	}
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	copied := s.copyTrailBriefly(ctx)
	b.Unconfirmed = b.Unconfirmed || view(s, func(r rsm.Reader) bool { return catalog.InDoubt(r, id) })
	b = cmp.Or(view(s, func(r rsm.Reader) *catalog.Backup { return catalog.ShownParked(r, id) }), b)
	return &Opening{Backup: b, Lease: lease, Uncopied: !copied}, nil
}

// Lease renews a lease, if the backup still exists at this site, or gives it back.
func (s *Service) Lease(ctx context.Context, id vault.BackupID, lease uint64, release bool) (time.Duration, error) {
	_, err := askLeader(ctx, s, leaseCall, &api.LeaseRequest{Backup: id[:], Lease: lease, Release: release})
	if err != nil || release {
		return 0, err
	}
	return LeaseFor, nil
}

// serveLease notes the lease first and checks the log afterwards. So either the check
// sees an erasure, or the erasure's drain sees the lease.
func (s *Service) serveLease(ctx context.Context, _ *vault.Identity, request *api.LeaseRequest) (*Applied, error) {
	id, err := vault.ID16[vault.BackupID](request.Backup)
	if err != nil {
		return nil, err
	}
	l, err := s.leader()
	if err != nil {
		return nil, err
	}
	if request.Release {
		l.leases.release(id, request.Lease)
		return &Applied{}, nil
	}
	// A restore that keeps asking must not keep an erasure waiting.
	if view(s, func(r rsm.Reader) bool { return catalog.GetTombstone(r, id) != nil }) {
		return nil, catalog.NoSuchBackup(id)
	}
	l.leases.keep(id, request.Lease)
	if err := l.confirm(ctx); err != nil {
		return nil, err
	}
	if view(s, func(r rsm.Reader) bool { return catalog.GetReadable(r, id) == nil }) {
		return nil, catalog.NoSuchBackup(id)
	}
	return &Applied{Index: s.config.Log.Applied()}, nil
}

var drainLimits = batch.Limits{InFlight: 64, BatchWeight: 4096, QueueWeight: 1 << 20, Gap: 25 * time.Millisecond, Linger: waveLinger}

// drain returns once no restore of a removed backup can still succeed at this site.
func (s *Service) drain(ctx context.Context, id vault.BackupID) error {
	for {
		var leased bool
		err := pace.Retry(ctx, site.ElectionPatience, func() (err error) {
			leased, err = s.drains.Do(ctx, id, 1)
			return err
		})
		if err != nil || !leased {
			return vault.NoEffect(err)
		}
		if !pace.Sleep(ctx, drainPoll) {
			return vault.Errorf(vault.Unavailable, "gave up waiting for restores of backup %s to stop", id)
		}
	}
}

// drainBatch asks once. All waiting is left to the callers, so that it ends with them.
func (s *Service) drainBatch(ids []vault.BackupID) (leased []bool, _ error) {
	leader, _ := s.config.Log.Leader()
	if leader == 0 {
		return nil, vault.Errorf(vault.Unavailable, "cell %d has no leader", s.cell)
	}
	ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
	defer cancel()
	request := new(Subject)
	for _, id := range ids {
		request.Id = append(request.Id, id[:]...)
	}
	reply, err := drainCall.Call(ctx, s.config.Peers.Node(leader), request)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		leased = append(leased, bytes.Contains(reply.Id, id[:]))
	}
	return leased, nil
}

// serveDrain returns those of some removed backups, end to end, of which a restore may still succeed at this site.
func (s *Service) serveDrain(ctx context.Context, _ *vault.Identity, request *Subject) (*Subject, error) {
	l, err := s.leader()
	if err != nil {
		return nil, err
	}
	if err := l.confirm(ctx); err != nil {
		return nil, err
	}
	// The leases of earlier leaders are not known, so one is waited out.
	if time.Since(l.since) < leaseHeld {
		return request, nil
	}
	leased := new(Subject)
	for raw := range slices.Chunk(request.Id, len(vault.BackupID{})) {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		if l.leases.held(id) {
			leased.Id = append(leased.Id, raw...)
		}
	}
	return leased, nil
}

// leases are one leader's. They never outlive leaseHeld, which bounds their number.
type leases struct {
	mu       sync.Mutex
	byBackup map[vault.BackupID]map[uint64]*time.Timer
}

func (l *leases) keep(id vault.BackupID, lease uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(id, lease)
	if l.byBackup[id] == nil {
		l.byBackup[id] = map[uint64]*time.Timer{}
	}
	var timer *time.Timer
	timer = time.AfterFunc(leaseHeld, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.byBackup[id][lease] == timer {
			l.drop(id, lease)
		}
	})
	l.byBackup[id][lease] = timer
}

func (l *leases) release(id vault.BackupID, lease uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(id, lease)
}

func (l *leases) drop(id vault.BackupID, lease uint64) {
	timer, ok := l.byBackup[id][lease]
	if !ok {
		return
	}
	timer.Stop()
	if delete(l.byBackup[id], lease); len(l.byBackup[id]) == 0 {
		delete(l.byBackup, id)
	}
}

func (l *leases) held(id vault.BackupID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.byBackup[id]) > 0
}

// ReportRestores counts, on a leader, the reads that hold a lease.
func (s *Service) ReportRestores(report *api.NodeReport) {
	if l, err := s.leader(); err == nil && report.Cell != nil {
		l.leases.mu.Lock()
		defer l.leases.mu.Unlock()
		for _, held := range l.leases.byBackup {
			report.Cell.Restores += uint64(len(held))
		}
	}
}
