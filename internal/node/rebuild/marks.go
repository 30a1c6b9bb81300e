package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cleanup"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// A change is acknowledged only after enough of the cell's nodes have raised their high-water marks (see witnesses.go).
// So they can tell a cell that it has forgotten one, unless their marks went back too.
//
// A cell becomes current in one of two ways. Its log, with all of the twin's, reaches the marks of both.
// Or it copies from a twin that has become current so, and has run ever since.

// recallingCells is how many of a site's cells are asked whether an empty one has served.
const recallingCells = 4

var (
	errBehindMarks = errors.New("its cell has lost part of its history")

	markCall   = wire.NewMethod[Nothing, Marks]("rebuild.mark", vault.RoleNode, wire.AnyStage)
	recallCall = wire.NewMethod[Recall, Marks]("rebuild.recall", vault.RoleNode, wire.AnyStage)
	marksCall  = wire.NewMethod[Nothing, Marks]("rebuild.marks", vault.RoleNode, wire.OnceJoined)
)

func (s *Service) registerMarks() {
	markCall.Handle(s.Server, func(context.Context, *vault.Identity, *Nothing) (*Marks, error) {
		if s.estranged.Load() {
			return nil, errEstranged
		}
		// Key shards may outlive both the data folder and the state folder.
		kept := s.Mark.Value()
		marks := marksAt(kept.Max(highwater.Level{Founded: s.keys.InUse()}))
		if s.Peers.Map().Level() >= vault.GuardLevel {
			marks.Unsure, marks.Forced = !kept.Founded, s.Forced || s.gotPardon.Load()
		}
		return marks.withNames(s.Mark.Names()).withMilestones(s.Mark.Milestones()), nil
	})
	keptHoldsCall.Handle(s.Server, s.serveKeptHolds)
	raiseCall.Handle(s.Server, s.serveRaise)
	markCommitsCall.Handle(s.Server, s.serveMarkCommits)
	recallCall.Handle(s.Server, s.serveRecall)
	handle(s, marksCall, func(ctx context.Context, state rsm.Reader, _ *Nothing) (*Marks, error) {
		if s.Compared() {
			return &Marks{Current: true, Fence: catalog.Fence(state)}, nil
		}
		found, err := s.cellsMarks(ctx)
		level, members := found.level, found.members
		level.Packs, level.Alone = level.Beyond(view(s, levelOf)).Packs, 0
		marks := marksAt(level).withNames(s.wantedNames(members))
		marks.Fence, marks.Milestones = catalog.Fence(state), view(s, members.missedIn)
		if s.Peers.Map().Level() >= vault.GuardLevel {
			marks.Unsure, marks.Blank = found.certainty == unsure, found.certainty == exhausted
		}
		return marks, err
	})
	s.Log.Watch(rsm.Catalog, func(event []byte) {
		if id, isNew := catalog.NewBackupIn(event); isNew {
			s.commits.filed.add(id)
		} else if event == nil {
			s.commits.filed.clear()
		}
	})
	s.Log.Watch(rsm.Packdir, func(event []byte) {
		if len(event) == 0 || event[0] == packdir.ShardsPlaced {
			s.grew.Ring()
		}
	})
	s.logFrom(Stage_OPEN).Lead(s.endPardon)
}

func marksAt(l highwater.Level) *Marks {
	return &Marks{Removed: l.Removed, Committed: l.Committed, Packs: l.Packs, Founded: l.Founded, Protected: l.Protected[:], Era: l.Era, Alone: l.Alone}
}

func (m *Marks) level() highwater.Level {
	level := highwater.Level{Removed: m.GetRemoved(), Committed: m.GetCommitted(), Packs: m.GetPacks(), Founded: m.GetFounded(), Era: m.GetEra()}
	copy(level.Protected[:], m.GetProtected())
	level.Alone = m.GetAlone()
	return level
}

// levelOf returns how far a log has come.
func levelOf(r rsm.Reader) highwater.Level {
	backups, removed := catalog.Totals(r)
	return highwater.Level{
		Removed: removed, Committed: backups + removed, Packs: PackCount(r),
		Founded: established(r), Era: numberAt(r, eraKey), Alone: catalog.GetAloneTotals(r).Stamp,
	}
}

// shown has the marks of each node that answered.
type shown []*Marks

func (all shown) highest() (level highwater.Level) {
	for _, marks := range all {
		level = level.Max(marks.level())
	}
	return level
}

func askMarks[Request any](
	ctx context.Context, s *Service, nodes []*site.Node, method wire.Method[Request, Marks], request *Request,
) shown {
	return inOrder(askEach(ctx, s, nodes, method, request))
}

func inOrder[Reply any](answers map[vault.NodeID]*Reply) (all []*Reply) {
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		all = append(all, answers[id])
	}
	return all
}

// askEach returns the answers that come in time.
func askEach[Request, Reply any](
	ctx context.Context, s *Service, nodes []*site.Node, method wire.Method[Request, Reply], request *Request,
) map[vault.NodeID]*Reply {
	answers := map[vault.NodeID]*Reply{}
	ctx, cancel := context.WithTimeout(ctx, leaderlessPatience)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, node := range nodes {
		all.Go(func() {
			if answer, err := method.Call(ctx, s.Peers.Node(node.NodeID()), request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[node.NodeID()] = answer
			}
		})
	}
	all.Wait()
	return answers
}

func (s *Service) livingMembers() []*site.Node {
	return slices.DeleteFunc(slices.Clone(s.Peers.Members()), func(n *site.Node) bool { return !s.Peers.Alive(n.NodeID()) })
}

func (s *Service) membersMarks(ctx context.Context) shown {
	return askMarks(ctx, s, s.livingMembers(), markCall, &Nothing{})
}

// marksFound is how far a cell is known to have come, by all that lies outside its log.
type marksFound struct {
	level     highwater.Level
	members   shown
	certainty certainty
}

func (s *Service) cellsMarks(ctx context.Context) (marksFound, error) {
	answers := askEach(ctx, s, s.livingMembers(), markCall, &Nothing{})
	found := marksFound{members: inOrder(answers)}
	found.level = found.members.highest()
	if len(answers) <= vault.CellFailures {
		return found, vault.Errorf(vault.Unavailable, "only %d nodes of the cell have shown their high-water marks", len(answers))
	}
	if !found.level.Founded && !view(s, established) {
		found.level.Founded = s.recalled(ctx)
	}
	found.certainty = s.weighAnswers(answers, found.level.Committed)
	return found, nil
}

// recalled reports whether another cell of the site knows that this one has served.
func (s *Service) recalled(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, twinPatience)
	defer cancel()
	self, m := s.Peers.Self(), s.Peers.Map()
	var asked []*site.Node
	for cell := range vault.CellID(min(len(m.Cells), recallingCells)) {
		if members := m.Members(self.SiteID(), cell); cell != self.CellID() {
			asked = append(asked, members[:min(len(members), vault.CellFailures+1)]...)
		}
	}
	return askMarks(ctx, s, asked, recallCall, &Recall{Cell: self.Cell}).highest().Founded
}

// serveRecall goes by cleanup. Cell 0 begins each cycle, and none ends without every cell that takes packs (R9).
func (s *Service) serveRecall(_ context.Context, _ *vault.Identity, request *Recall) (*Marks, error) {
	cells, begun := s.Peers.Map().Cells, view(s, cleanup.Begun)
	listed := int(request.Cell) < len(cells) && cells[request.Cell].TakesPacks()
	return &Marks{Founded: listed && (begun > 1 || begun == 1 && request.Cell == 0)}, nil
}

// shortfall returns the highest of this cell's marks and its twin's, which may be nil, and what the log
// lacks by them that no operator has pardoned. Unless it is sure, silent nodes may have higher marks.
func (s *Service) shortfall(ctx context.Context, theirs *Marks, twinEstablished bool) (marks, lack highwater.Level, sure bool, err error) {
	found, err := s.cellsMarks(ctx)
	if err != nil {
		return marks, lack, false, err
	}
	own, members, sure := found.level, found.members, suffice(found.certainty, certaintyOf(theirs))
	lacking := func() highwater.Level {
		state, release := s.Log.Snapshot()
		defer release()
		has, pardon := levelAmong(state, own.Max(theirs.level()), members.withTwin(theirs)), pardoned(state)
		has.Founded = has.Founded || twinEstablished
		// The twin counts a change when it decides it. If it has lost that decision, it will be asked again.
		soon, undecided := has, catalog.CountUndecided(state)
		soon.Removed, soon.Committed = soon.Removed+undecided.Removals, soon.Committed+undecided.Copies
		soon = lessMissed(soon, own.Max(theirs.level()), neverToCome(state, members.withTwin(theirs).missedIn(state)))
		// Packs that the twin is short of are missing here too, unless this cell has a history and is short of none itself.
		if soon.Packs = 0; established(state) {
			soon.Packs = theirs.GetPacks()
		}
		lack := own.Beyond(has).Max(theirs.level().Beyond(soon))
		if own.Beyond(has.Max(pardon)).Max(theirs.level().Beyond(soon.Max(pardon))) == (highwater.Level{}) {
			return highwater.Level{}
		}
		return lack
	}
	if marks = own.Max(theirs.level()); lacking() == lack {
		return marks, lack, sure, nil
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return marks, lack, false, vault.Rekind(vault.Unavailable, err)
	}
	return marks, lacking(), sure, nil
}

// checkMarks closes a cell that has forgotten backups, removals or protections. One that has only forgotten packs may serve
// what it has, but is no whole copy.
func (s *Service) checkMarks(ctx context.Context) error {
	_, lack, sure, err := s.shortfall(ctx, nil, false)
	if lack.Packs > 0 && lack == (highwater.Level{Packs: lack.Packs}) {
		lack, err = highwater.Level{}, s.noteIncomplete(ctx)
	}
	return cmp.Or(err, s.closeIfShort(lack, sure))
}

// checkBothMarks closes a cell that is behind its own marks or its twin's, though it has the twin's records.
func (s *Service) checkBothMarks(ctx context.Context, theirs *Marks, twinEstablished bool) error {
	_, lack, sure, err := s.shortfall(ctx, theirs, twinEstablished)
	return cmp.Or(err, s.closeIfShort(lack, sure))
}

func (s *Service) closeIfShort(lack highwater.Level, sure bool) error {
	if lack == (highwater.Level{}) {
		if !sure {
			return vault.Errorf(vault.Unavailable, "%w", errTooFewWitnesses)
		}
		return nil
	}
	s.setStage(Stage_CLOSED)
	return fmt.Errorf("%w: it %s", errBehindMarks, describeLack(lack))
}

func describeLack(lack highwater.Level) string {
	if lack.Founded {
		return "has served before, and is now empty at both sites, as if its disks were not mounted"
	}
	if lack.Era > 0 {
		return "is on disks from before an operator's accept-old, which lack all that was done since"
	}
	if lack.Committed+lack.Removed == 0 && lack.Alone > 0 {
		return "is on old disks, which lack " + takenAlone
	}
	if lack.Committed+lack.Removed == 0 && lacksProtections(lack) {
		return "is on old disks, which lack changes to locks, legal holds or cases"
	}
	if lack.Committed+lack.Removed == 0 {
		return fmt.Sprintf("is on old disks, which lack %d packs", lack.Packs)
	}
	text := fmt.Sprintf("is on old disks, which lack %d backups and %d erasures or expiries", lack.Committed, lack.Removed)
	if lacksProtections(lack) {
		text += ", and changes to locks, legal holds or cases"
	}
	if lack.Alone > 0 {
		text += ", and " + takenAlone
	}
	return text
}

func lacksProtections(lack highwater.Level) bool { return lack.Protected != [vault.Sites]uint64{} }
