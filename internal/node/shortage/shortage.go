// Package shortage finds the backups that a site has lost shards of, and cannot restore until it has copied them again.
// A listing shows those as copying, although their records never left the site's log (R8).
//
// It takes two steps, so that a sound site pays only for the first:
//
//  1. Each cell says whether it is short: a node lacks shards, and more than two lack some or are silent.
//  2. Only for a cell that is, the listed backups' keys and chunks are looked for, as before a commit (R19).
//
// For example, five nodes of a cell start on Monday's disks. The other three keep the log whole, so it lists Tuesday's
// backup. The cell is short. Monday's backup is found whole and stays committed, and Tuesday's is copying until it is repaired.
package shortage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

const (
	// answerLife is how long a node goes by what the cells have said, so that many listings share one round of calls.
	answerLife = time.Second
	// nodePatience and cellPatience bound the wait for those answers. Silence is an outage, which loses no shard.
	nodePatience = 250 * time.Millisecond
	cellPatience = 2 * nodePatience
	// searchPatience bounds the second step. What is not found by then counts as lacking.
	searchPatience = 5 * time.Second
	// startPatience bounds its wait for the keys' holders. The nodes of a cell begin to serve a moment apart.
	startPatience = time.Second
	// partBytes is about the most that one question holds.
	partBytes = 1 << 20
)

var (
	nodeCall       = wire.NewMethod[api.Empty, State]("shortage.node", vault.RoleNode, wire.AnyStage)
	cellCall       = wire.NewMethod[api.Empty, State]("shortage.cell", vault.RoleNode, wire.AnyStage)
	unreadableCall = wire.NewMethod[Refs, Refs]("shortage.unreadable", vault.RoleNode, wire.NeedsLeader)
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	// MayLack reports whether this node may lack a shard of a pack or of a key. It must not block.
	MayLack func() bool
	// Unreadable returns those of this cell's refs that its nodes cannot give back now.
	Unreadable func(context.Context, refset.Set) refset.Set
	ReadKey    func(*catalog.Backup) keys.Reading
}

// Service is one node's part in finding them.
type Service struct {
	Config

	asking pace.Lock // guards the rest
	short  []vault.CellID
	asked  time.Time
}

// New registers the service's calls.
func New(config Config) *Service {
	s := &Service{Config: config}
	nodeCall.Handle(s.Server, func(context.Context, *vault.Identity, *api.Empty) (*State, error) {
		return &State{Short: s.MayLack()}, nil
	})
	cellCall.Handle(s.Server, s.serveCell)
	unreadableCall.Handle(s.Server, s.serveUnreadable)
	return s
}

// serveCell answers as soon as all but two nodes have said that they lack nothing.
func (s *Service) serveCell(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*State, error) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	members := s.Peers.Members()
	answers := make(chan *State, len(members))
	for _, node := range members {
		go func() {
			answer, _ := nodeCall.Call(ctx, s.Peers.Node(node.NodeID()), new(api.Empty))
			answers <- answer
		}()
	}
	unsure, anyShort := len(members), false
	for range members {
		answer := <-answers
		if answer != nil && !answer.Short {
			unsure--
		}
		if unsure <= vault.CellFailures {
			return new(State), nil
		}
		anyShort = anyShort || answer.GetShort()
	}
	return &State{Short: anyShort}, nil
}

func (s *Service) serveUnreadable(ctx context.Context, _ *vault.Identity, request *Refs) (*Refs, error) {
	refs, err := refset.Decode(request.Encoded)
	if err != nil {
		return nil, err
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	return &Refs{Encoded: s.Unreadable(ctx, refs).Encode()}, nil
}

// shortCells returns those of this site.
func (s *Service) shortCells() []vault.CellID {
	s.asking.Lock()
	defer s.asking.Unlock()
	if time.Since(s.asked) < answerLife {
		return s.short
	}
	ctx, cancel := context.WithTimeout(context.Background(), cellPatience)
	defer cancel()
	states := make([]*State, len(s.Peers.Map().Cells))
	var all sync.WaitGroup
	for cell := range states {
		all.Go(func() { states[cell], _ = cellCall.Call(ctx, s.cell(vault.CellID(cell)), new(api.Empty)) })
	}
	all.Wait()
	s.short, s.asked = nil, time.Now()
	for cell, state := range states {
		if state.GetShort() {
			s.short = append(s.short, vault.CellID(cell))
		}
	}
	return s.short
}

func (s *Service) cell(id vault.CellID) wire.Caller { return s.Peers.Cell(s.Peers.Self().SiteID(), id) }

// FlagCopying sets Copying in each committed row whose backup this site cannot restore for want of shards.
func (s *Service) FlagCopying(ctx context.Context, state rsm.Reader, rows []*api.Backup) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *api.Backup) bool { return row.Unconfirmed || row.Copying || row.Damaged })
	if len(rows) == 0 {
		return
	}
	short := s.shortCells()
	if len(short) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	backups, keyReads, reached := map[*api.Backup]*catalog.Backup{}, map[*api.Backup]keys.Reading{}, refset.Set{}
	for _, row := range rows {
		b := catalog.GetBackup(state, vault.BackupID(row.Id))
		if b == nil {
			continue
		}
		backups[row] = b
		if slices.Contains(short, s.Peers.Self().CellID()) {
			keyReads[row] = s.ReadKey(b)
		}
		walkRefs(state, b, func(pack vault.PackID, slots refset.Slots) {
			if slices.Contains(short, pack.Cell()) {
				reached[pack] = reached[pack].Or(slots)
			}
		})
	}
	s.awaitHolders(ctx, backups, keyReads)
	unreadable := s.unreadable(ctx, reached)
	for row, b := range backups {
		walkRefs(state, b, func(pack vault.PackID, slots refset.Slots) {
			row.Copying = row.Copying || !slices.Clone(unreadable[pack]).And(slots).Empty()
		})
	}
	for row, read := range keyReads {
		row.Copying = row.Copying || !read.OpensHere(ctx)
	}
}

// awaitHolders begins each reading anew while its holders do not answer. A key that stays unanswered counts as lacking.
func (s *Service) awaitHolders(ctx context.Context, backups map[*api.Backup]*catalog.Backup, keyReads map[*api.Backup]keys.Reading) {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	_ = pace.Retry(ctx, startPatience, func() (silence error) {
		for row, read := range keyReads {
			if err := read.Unanswered(ctx); err != nil && ctx.Err() == nil {
				silence, keyReads[row] = err, s.ReadKey(backups[row])
			}
		}
		return silence
	})
}

// walkRefs passes over a refset that cannot be read. Finding that is check's work.
func walkRefs(state rsm.Reader, b *catalog.Backup, visit func(vault.PackID, refset.Slots)) {
	for _, part := range b.EncodedRefs(state) {
		_ = refset.Walk(part, visit)
	}
}

// unreadable returns the refs that their cells at this site have not said they can read.
func (s *Service) unreadable(ctx context.Context, refs refset.Set) refset.Set {
	var (
		all sync.WaitGroup
		mu  sync.Mutex
	)
	unreadable := refset.Set{}
	for cell, share := range refs.ByCell() {
		all.Go(func() {
			for _, part := range share.EncodeParts(partBytes) {
				if reply, err := unreadableCall.Call(ctx, s.cell(cell), &Refs{Encoded: part}); err == nil {
					part = reply.Encoded
				}
				mu.Lock()
				_ = unreadable.MergeEncoded(part) // a node of the site has just encoded it
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return unreadable
}
