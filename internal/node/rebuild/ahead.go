package rebuild

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Only a cell that starts compares itself, but its twin can get ahead of it later: newer disks may be put back there,
// or another life of this cell may go on out of reach. A cell that finds so ends its life, and the next one catches up (R16).

const (
	// watchGap is how often a leader asks how far the twin is.
	watchGap = time.Second
	// quietWatchGap is that for a cell without a catalog, which has no backups to fall behind in.
	quietWatchGap = 10 * time.Second
	// searchEvery is how often it reads the twin's summaries with no sign of a difference. No count shows a lock or a hold.
	searchEvery = 2 * time.Minute
	// searchRest keeps those readings to a small share of the time.
	searchRest = 100
)

var progressCall = wire.NewMethod[Nothing, Progress]("rebuild.progress", vault.RoleNode, wire.Ordinary)

func (s *Service) serveProgress(ctx context.Context, state rsm.Reader, _ *Nothing) (*Progress, error) {
	own, err := s.serveHearsay(ctx, state, new(api.BackupIDs))
	return &Progress{Fence: catalog.Fence(state), Decided: own.GetDecided()}, err
}

// signs are what makes a leader search at once, when they change. A fence moves in each comparison, by either cell.
type signs struct{ fence, surplus uint64 }

// watchTwin runs on the leader of a cell that has compared itself.
func (s *Service) watchTwin(ctx context.Context, _ uint64) {
	defer s.unadopted.Store(nil)
	var searched signs
	var due time.Time
	for pace.Tick(ctx, s.watchPeriod()) {
		_ = s.endBacking(ctx) // a deposed leader may have begun a copy after this one's ended. The next round tries again.
		now, err := s.readSigns(ctx)
		if err != nil || now == searched && time.Now().Before(due) {
			continue
		}
		began := time.Now()
		missed, err := s.findMissed(ctx)
		if err == nil && errors.Join(s.takeUpRegistries(ctx), s.actOn(ctx, missed)) == nil {
			searched, due = now, time.Now().Add(max(searchEvery, searchRest*time.Since(began)))
		}
	}
}

func (s *Service) watchPeriod() time.Duration {
	if s.Peers.Map().Cells[s.Peers.Self().Cell].Joining {
		return quietWatchGap
	}
	return watchGap
}

// actOn ends the cell's life, unless an earlier one was ended for just these records. That must not go on for ever.
func (s *Service) actOn(ctx context.Context, missed *missedRecords) error {
	sought, token := view(s, func(r rsm.Reader) []byte { return slices.Clone(r.Get(soughtKey)) }), view(s, requests.Token)
	seek := binary.BigEndian.AppendUint64(append([]byte{seekCommand}, missed.digest[:]...), token)
	switch s.unadopted.Store(nil); {
	case missed.count == 0 && sought == nil:
		return nil
	case missed.count == 0:
		_, err := s.Log.Propose(ctx, rsm.Rebuild, []byte{endSeekCommand})
		return err
	case bytes.HasPrefix(sought, seek[:1+sha256.Size]) && !bytes.Equal(sought, seek):
		s.unadopted.Store(new(fmt.Sprintf("Its cell has failed to take up %d of its twin's records, such as %s.", missed.count, missed.last)))
		return nil
	}
	if _, err := s.Log.Propose(ctx, rsm.Rebuild, seek); err != nil {
		return err
	}
	s.Logger.Warn("the twin has a record that this cell lacks, so it starts again", "record", missed.last, "records", missed.count)
	s.Log.EndLife()
	return nil
}

func (s *Service) readSigns(ctx context.Context) (signs, error) {
	theirs, err := call(ctx, progressCall, s.twin(), &Nothing{})
	if err == nil {
		err = s.Log.Barrier(ctx)
	}
	if err != nil {
		return signs{}, err
	}
	own, err := fromSnapshot(s, s.serveHearsay)(ctx, nil, new(api.BackupIDs))
	return signs{theirs.Fence, theirs.Decided - min(theirs.Decided, own.GetDecided()+own.GetUndecided())}, err
}

// missedRecords are those in which the twin is ahead, though no change to them is under way.
type missedRecords struct {
	count  int
	last   string
	digest [sha256.Size]byte // of their summaries
}

func (m *missedRecords) add(what string, summary []byte) {
	m.count, m.last, m.digest = m.count+1, what, sha256.Sum256(slices.Concat(m.digest[:], summary))
}

func (s *Service) findMissed(ctx context.Context) (*missedRecords, error) {
	missed := new(missedRecords)
	if seal, err := s.missedSeal(ctx); err != nil {
		return nil, err
	} else if seal != nil {
		missed.add(fmt.Sprintf("entry %d of its own audit trail", seal.Entries), seal.Hash)
	}
	spans, err := s.spansToRead(ctx, summaryList)
	if err != nil {
		return nil, err
	}
	for page, err := range summaryList.pages(ctx, summariesCall, s.twin(), spans) {
		if err == nil {
			err = s.Log.Barrier(ctx) // so that this state is the later
		}
		if err != nil {
			return nil, err
		}
		state, release := s.Log.Snapshot()
		for summary := range catalog.Unlike(state, page) {
			if catalog.Missed(state, s.Peers.Self().SiteID(), summary) {
				missed.add("that of backup "+vault.BackupID(summary).String(), summary)
			}
		}
		release()
	}
	return missed, nil
}
