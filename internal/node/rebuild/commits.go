package rebuild

import (
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// A commit is acknowledged only once the high-water marks of both sites cover it (R16).
//
// A mark names one backup: the last that its cell's log has filed, of those that both sites have. An earlier state of
// that log which has this backup has all that were filed before it, and no other history has it at all.
//
// For example, a log files A, B and C, and the twin has decided on A and B. One round of writes names B, and covers
// both. A later request for A costs nothing. C waits for the twin, or the marks would outrun an intact copy there.

// maxFiled is how many of the log's last backups a node keeps in order, at least. It is well above those under way.
const maxFiled = 1 << 13

var (
	// One round of writes runs at a time, and the next serves all who came meanwhile.
	markingLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 16, QueueWeight: 1 << 20}
	// Calls to the twin overlap, so that none waits for a round trip.
	twinMarkingLimits = batch.Limits{InFlight: 16, BatchWeight: 1 << 12, QueueWeight: 1 << 20}

	// At the leader, the commits of all this cell's nodes share their rounds of writes.
	markCommitsCall = wire.NewMethod[Page, Nothing]("rebuild.mark-commits", vault.RoleNode, wire.NeedsLeader|wire.LeaderFirst)
)

// filingOrder is the order in which this node's log has lately filed backups. Places count from 1.
type filingOrder struct {
	mu      sync.Mutex
	dropped int // the place before that of ids[0]
	ids     []vault.BackupID
}

func (f *filingOrder) add(id vault.BackupID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.ids) == 2*maxFiled {
		f.ids, f.dropped = slices.Clone(f.ids[maxFiled:]), f.dropped+maxFiled
	}
	f.ids = append(f.ids, id)
}

// clear is for a node that has missed some.
func (f *filingOrder) clear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ids, f.dropped = nil, f.dropped+len(f.ids)
}

// last returns the last backup that matches, and its place, which is 0 if there is none.
func (f *filingOrder) last(matches func(vault.BackupID) bool) (vault.BackupID, int) {
	f.mu.Lock()
	ids, dropped := f.ids, f.dropped // add changes none of these
	f.mu.Unlock()
	for i, id := range slices.Backward(ids) {
		if matches(id) {
			return id, dropped + i + 1
		}
	}
	return vault.BackupID{}, 0
}

// commitMarker is one node's part in having its cell's marks name commits.
type commitMarker struct {
	filed        filingOrder
	here, atTwin *batch.Batcher[vault.BackupID, struct{}]
	// marked is the place up to which this node has had the marks raised. Only the running batch uses it.
	marked int
}

// MarkCommit returns once all but two nodes at each site have synced a mark that covers commits which this home has
// settled, and all that were logged with them. With more of them down, half of them will do.
func (s *Service) MarkCommit(ctx context.Context, ids ...vault.BackupID) error {
	here, atTwin := s.commits.here.AddAll(ids, oneEach), s.commits.atTwin.AddAll(ids, oneEach)
	return awaitAll(ctx, append(here, atTwin...))
}

func oneEach(vault.BackupID) int { return 1 }

func awaitAll(ctx context.Context, tickets []batch.Ticket[vault.BackupID, struct{}]) error {
	for _, ticket := range tickets {
		if _, err := ticket.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) markAtTwin(ids []vault.BackupID) ([]struct{}, error) {
	ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
	defer cancel()
	request := new(Page)
	for _, id := range ids {
		request.Items = append(request.Items, id[:]...)
	}
	_, err := markCommitsCall.Call(ctx, s.twin(), request)
	return make([]struct{}, len(ids)), err
}

func (s *Service) serveMarkCommits(ctx context.Context, _ *vault.Identity, request *Page) (*Nothing, error) {
	ids, err := parseIDs(request.Items)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if !view(s, func(r rsm.Reader) bool { return catalog.Ended(r, id) }) {
			if err := s.Log.Barrier(ctx); err != nil {
				return nil, vault.Rekind(vault.Unavailable, err)
			}
		}
	}
	if err := awaitAll(ctx, s.commits.here.AddAll(ids, oneEach)); err != nil {
		return nil, err
	}
	return new(Nothing), nil
}

// markHere has this cell's marks cover some commits that this node has applied.
func (s *Service) markHere(ids []vault.BackupID) ([]struct{}, error) {
	done, m := make([]struct{}, len(ids)), &s.commits
	if s.Stage() < Stage_OPEN {
		return nil, s.errCatchingUp()
	}
	var unseen []vault.BackupID // filed before this node started
	needed := 0
	for _, id := range ids {
		_, place := m.filed.last(func(filed vault.BackupID) bool { return filed == id })
		if place == 0 {
			unseen = append(unseen, id)
		}
		needed = max(needed, place)
	}
	if len(unseen) == 0 && needed <= m.marked {
		return done, nil
	}
	state, release := s.Log.Snapshot()
	newest, place := m.filed.last(func(id vault.BackupID) bool { return catalog.AtBothSites(state, id) })
	level := confirmedIn(state)
	if place == 0 {
		newest = catalog.LastFiledSince(state, ids)
	}
	release()
	marks := &Marks{Committed: level.Committed, Milestones: []*Milestone{{Backup: newest[:], Era: level.Era}}}
	if !s.raiseAt(context.Background(), s.Peers.Members(), marks) {
		return nil, errTooFewMarks
	}
	m.marked = place
	return done, nil
}

// raiseCommit takes a cellmate's word, so that this node need not have applied the commit.
func (s *Service) raiseCommit(marks *Marks) error {
	named := marks.Milestones[0]
	id, err := vault.ID16[vault.BackupID](named.GetBackup())
	if err != nil {
		return err
	}
	return s.Mark.RaiseCommit(highwater.Commit{Backup: id, Era: named.Era, Committed: marks.Committed})
}
