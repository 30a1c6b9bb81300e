package index

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// An owner that has missed a while reads the journals of the other copies of its partitions, newest change first. It stops
// as soon as the digests agree. Under load they never do, and it stops at the time when its gap began.
// See journal/index-journal.md.

const (
	// Pages double, so that a short gap reads little.
	firstPageChanges = 1 << 10
	mostPageChanges  = maxRows
	// replayMargin is how much sooner than one owner another may have taken a change.
	replayMargin = max(resendTime, longestGathering) + 2*site.CallTimeout
)

var journalMethod = wire.NewMethod[JournalRequest, JournalReply]("index.journal", vault.RoleNode, wire.Ordinary)

// source is another copy of some of this node's partitions.
type source struct {
	index      *Service // the index or its standby
	to         wire.Caller
	owner      vault.NodeID
	partitions []uint32
}

// counterparts returns the owners at the other site.
func (s *Service) counterparts() (all []source) {
	l := s.layout()
	for owner, shared := range l.sharedWith(l, s.here().Other()) {
		all = append(all, source{s, site.Twin(s.peers), owner, shared})
	}
	return all
}

// siblings returns the standby's owners at this site, or for the standby the index's. They get the same drops at the same time.
func (s *Service) siblings() (all []source) {
	if s.sibling == nil {
		return nil
	}
	for owner, shared := range s.layout().sharedWith(s.sibling.layout(), s.here()) {
		all = append(all, source{s.sibling, s.peers.Node(owner), owner, shared})
	}
	return all
}

// replayed is what a source's journal has come to.
type replayed struct {
	differing []uint32 // the partitions whose digests still do
	covered   bool     // the journal reaches back far enough, or had no need to
	theirs    gap
	settled   bool // the source knows of nothing that it has yet to add or drop
	hasDrops  bool // and has lost none that it took
}

// replay takes the changes of a source that a request asks for. A drop counts only if this site's directory agrees.
func (s *Service) replay(ctx context.Context, from source, request *JournalRequest) (replayed, error) {
	request.Owner, request.Partitions, request.Limit = uint32(from.owner), from.partitions, firstPageChanges
	result := replayed{theirs: noGap, settled: true, hasDrops: true}
	for {
		var err error
		if request.Digests, err = s.store.digests(request.Partitions); err != nil {
			return result, err
		}
		request.Now = s.clock.Now().UnixMilli()
		asking, cancel := context.WithTimeout(ctx, site.CallTimeout)
		reply, err := named(from.index, journalMethod).Call(asking, from.to, request)
		cancel()
		if err != nil {
			return result, err
		}
		if len(reply.Added)%pairBytes != 0 || len(reply.Dropped)%pairBytes != 0 || len(reply.Digests) != len(request.Partitions) {
			return result, vault.Errorf(vault.Invalid, "node %d sent a malformed part of its index's journal", from.owner)
		}
		if err := s.takeChanges(ctx, reply); err != nil {
			return result, err
		}
		if request.Partitions, err = s.differing(request.Partitions, reply.Digests); err != nil {
			return result, err
		}
		result.differing, result.covered = request.Partitions, reply.Covered || len(request.Partitions) == 0
		result.theirs, result.settled = result.theirs.join(gap{since: reply.WholeUntil, kept: reply.Kept}), result.settled && reply.Settled
		result.hasDrops = result.hasDrops && reply.HasDrops
		if reply.Before == 0 || len(request.Partitions) == 0 {
			return result, nil
		}
		request.Before, request.Limit = reply.Before, min(2*request.Limit, mostPageChanges)
	}
}

// takeChanges asks the directories only about what would change this store.
func (s *Service) takeChanges(ctx context.Context, page *JournalReply) error {
	s.taken.Add(int64(len(page.Dropped) / pairBytes))
	dropped, err := s.store.having(page.Dropped, true)
	if err != nil {
		return err
	}
	if _, err := s.purge(ctx, dropped); err != nil {
		s.oweRound()
	}
	added, err := s.store.having(page.Added, false)
	if err != nil || len(added) == 0 {
		return err
	}
	// A journal still has the adding of what its store has purged. Whatever cannot be judged now is once its grace is over.
	siteWhole, isYoung := s.mayPurge() == nil, s.youth()
	fate := s.askCells(ctx, refsIn(added), false)
	return s.take(pairsWhere(added, func(pair []byte) bool {
		ref := refIn(pair)
		mayCome := !siteWhole || isYoung(pair)
		return !fate.reclaimed.Has(ref) && (mayCome || !fate.unregistered.Has(ref))
	}))
}

// differing returns the partitions whose digests here are not the given ones.
func (s *Service) differing(of []uint32, theirs []uint64) (rest []uint32, _ error) {
	own, err := s.store.digests(of)
	for i := range own {
		if own[i] != theirs[i] {
			rest = append(rest, of[i])
		}
	}
	return rest, err
}

// replayDrops follows the mending of a gap. Drops that are known to have been missed must all be in the journals of this site's
// other copy, or every entry is checked. After any other gap, the patrol goes ahead unless that copy shows that none is lacking.
func (s *Service) replayDrops(ctx context.Context, missed gap) {
	since := missed.anySince()
	if since == whole || missed.since == 0 {
		return
	}
	if !s.store.keeps() {
		s.oweRound()
		return
	}
	if missed.since == whole { // or the refill has taken their drops
		for _, from := range s.counterparts() {
			_, _ = s.replay(ctx, from, &JournalRequest{Since: since, DropsOnly: true}) // this site's copy decides
		}
	}
	vouched, complete := s.sibling != nil, s.sibling != nil && !missed.both
	for _, from := range s.siblings() {
		if from.owner == 0 || wire.Down(from.to) {
			vouched, complete = vouched && missed.kept, false
			continue
		}
		got, err := s.replay(ctx, from, &JournalRequest{Since: since, DropsOnly: true, MissedDrops: missed.drops != 0})
		if err == nil && !got.covered {
			s.oweRound()
		}
		vouched = vouched && len(got.differing) == 0 && (missed.kept || err == nil && got.settled)
		complete = complete && err == nil && got.hasDrops
	}
	if missed.drops != 0 && !complete {
		s.oweRound()
	} else if !vouched {
		s.patrol.goAhead()
	}
}

// checkUp finds the entries and the drops that went missing with their only witness.
func (s *Service) checkUp(ctx context.Context, since int64) {
	if !s.store.keeps() {
		s.gaps.open(gap{since: since})
		return
	}
	counterparts := s.counterparts()
	for i, from := range append(counterparts, s.siblings()...) {
		if from.owner == 0 {
			continue
		}
		s.clients.AwaitIdle(ctx, 1, func() bool { return true })
		if _, err := s.replay(ctx, from, &JournalRequest{Since: since, DropsOnly: i >= len(counterparts)}); err != nil {
			s.logger.Debug("cannot compare the index with its other copies", "error", err)
		}
	}
}

func (s *Service) serveJournal(ctx context.Context, from *vault.Identity, request *JournalRequest) (*JournalReply, error) {
	if owner := vault.NodeID(request.Owner); s.isForAnother(owner, from) {
		return named(s, journalMethod).Call(ctx, s.peers.Node(owner), request)
	}
	if err := s.checkAsked(request.Partitions, request.Digests); err != nil {
		return nil, err
	}
	if request.Before == 0 {
		s.applyDrops()
	}
	missing := s.gaps.all()
	reply := &JournalReply{WholeUntil: missing.since, Kept: missing.kept, Settled: missing.anySince() == whole && s.patrolIsIdle()}
	// The gap's time may be by the asker's clock, or by one that agrees with this node's.
	since := request.Since + min(s.clock.Now().UnixMilli()-request.Now, 0)
	lost := s.store.marks().lostUntil >= since-replayMargin.Milliseconds()
	if reply.HasDrops = !lost && missing.since != 0; lost && request.MissedDrops && request.Before == 0 {
		s.oweRound() // this node has relied on the asker for what it lost
	}
	var err error
	if reply.Digests, err = s.store.digests(request.Partitions); err != nil || slices.Equal(reply.Digests, request.Digests) {
		return reply, err
	}
	var wanted [partitions]bool
	for i, p := range request.Partitions {
		wanted[p] = reply.Digests[i] != request.Digests[i]
	}
	s.fillPage(reply, request, since, &wanted)
	return reply, nil
}

// fillPage looks through one page of the journal.
func (s *Service) fillPage(reply *JournalReply, request *JournalRequest, since int64, wanted *[partitions]bool) {
	j, to := &s.store.journal, request.Before
	if to == 0 {
		s.store.writeJournal()
		to = j.written()
	}
	kept := j.extent()
	from := min(max(to-min(to, uint64(min(max(request.Limit, 1), mostPageChanges))), kept.first), to)
	changes, err := j.read(from, to)
	if err != nil {
		s.logger.Debug("cannot read the index's journal", "error", err)
		return
	}
	earliest, reached := since-replayMargin.Milliseconds(), false
	for raw := range slices.Chunk(changes, changeBytes) {
		switch c := change(raw); {
		case c.time() < earliest:
			reached = true
		case !wanted[partitionOf(c)], !c.named():
		case c.dropped():
			reply.Dropped = append(reply.Dropped, c.pair()...)
		case !request.DropsOnly:
			reply.Added = append(reply.Added, c.pair()...)
		}
	}
	if reply.Covered = reached || from == kept.first && kept.horizon <= since; !reached && from > kept.first {
		reply.Before = from
	}
}
