package cases

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A case's names travel with each search, so they have room for only a few thousand fingerprints. The others go into its
// reserve, which has no limit and stays on the servers. A review whose first pass leaves nothing to redact searches once more
// for each part of the reserve. A fingerprint that shows a lookalike there joins the case's names, so every later search has it.

const (
	// printsPerPage keeps a page of fingerprints, and so a command, near namesBytes.
	printsPerPage = 4096
	// passBytes is about how much of the reserve one pass compares.
	passBytes = 1 << 20
	// maxPrintsRemembered bounds the memory that keeps a fingerprint from being stored twice. Past it, some are.
	maxPrintsRemembered = 1 << 21
	gatheredAtOnce      = 16
)

var printsCall = wire.NewMethod[PrintsRequest, PrintsReply]("cases.prints", vault.RoleNode, wire.NeedsLeader)

func reservePrefix(reference string) []byte {
	return append(append([]byte{byte(rsm.Cases), 'p'}, reference...), 0)
}

// reserveOf yields the parts of a case's reserve that follow an ID.
func reserveOf(r rsm.Reader, reference string, after []byte) iter.Seq[*api.SealedNames] {
	return func(yield func(*api.SealedNames) bool) {
		prefix := reservePrefix(reference)
		for key, sealed := range r.Scan(slices.Concat(prefix, after, []byte{0}), rsm.PrefixEnd(prefix)) {
			if !yield(&api.SealedNames{Id: slices.Clone(key[len(prefix):]), Sealed: slices.Clone(sealed), Reserve: true}) {
				return
			}
		}
	}
}

// overflows reports whether a case keeps further fingerprints in its reserve.
func (s *service) overflows(c *api.Case) bool {
	return len(c.Links) >= maxNamesWithPrints && s.Peers.Map().Level() >= vault.GuardLevel
}

func (s *service) reserveParts(reference string) (count uint32) {
	state, release := s.Log.Snapshot()
	defer release()
	for range rsm.ScanPrefix(state, reservePrefix(reference)) {
		count++
	}
	return count
}

// printsOfPass returns the fingerprints of the pass that follows a part of the reserve, and the ID of its last part.
// There are none once the reserve has ended.
func (s *service) printsOfPass(reference string, after []byte) (prints []*api.Link, last []byte, _ error) {
	state, release := s.Log.Snapshot()
	defer release()
	size, all := 0, new(api.Case)
	for part := range reserveOf(state, reference, after) {
		if s.unseal(sealsPaths, part.Sealed, all) != nil {
			return nil, nil, errUnreadable(reference)
		}
		size, last = size+len(part.Sealed), part.Id
		if size >= passBytes && len(all.Links) > 0 {
			break
		}
	}
	return all.Links, last, nil
}

// gathering adds to a case's reserve. Each part also lists the readings that it completes, so that none is made twice.
type gathering struct {
	*service
	reference string
	search    *api.SearchRequest

	mu      sync.Mutex // guards the rest
	known   map[[16]byte]bool
	waiting *api.Case
}

// gather puts into a case's reserve those fingerprints of some backups for which its names have no room.
func (s *service) gather(ctx context.Context, c *api.Case, backups [][]byte) error {
	if len(backups) == 0 || !s.overflows(c) {
		return nil
	}
	names := slices.DeleteFunc(slices.Clone(c.Links), func(link *api.Link) bool { return link.Fingerprint != 0 })
	g := &gathering{
		service: s, reference: c.Reference, search: &api.SearchRequest{Paths: c.Paths, Links: names},
		known: map[[16]byte]bool{}, waiting: new(api.Case),
	}
	g.unknown(c.Links)
	done, err := g.recall()
	if err != nil {
		return err
	}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(gatheredAtOnce)
	var readings [][]byte
	scope := sha256.Sum256(fmt.Appendf(nil, "%q %d", c.Paths, len(names)))
	for _, id := range backups {
		if key := slices.Concat(id, scope[:8]); !done[string(key)] {
			readings = append(readings, key)
			group.Go(func() error { return g.readBackup(reading, vault.BackupID(id)) })
		}
	}
	if err := group.Wait(); err != nil || len(readings) == 0 {
		return err
	}
	g.waiting.Backups = readings
	return g.store(ctx, g.waiting)
}

// recall reads the reserve, and returns the readings that it has all of.
func (g *gathering) recall() (map[string]bool, error) {
	state, release := g.Log.Snapshot()
	defer release()
	done := map[string]bool{}
	for sealed := range reserveOf(state, g.reference, nil) {
		part := new(api.Case)
		if g.unseal(sealsPaths, sealed.Sealed, part) != nil {
			return nil, errUnreadable(g.reference)
		}
		g.unknown(part.Links)
		for _, reading := range part.Backups {
			done[string(reading)] = true
		}
	}
	return done, nil
}

// unknown returns the fingerprints that it has not been given before.
func (g *gathering) unknown(prints []*api.Link) (fresh []*api.Link) {
	for _, link := range prints {
		sum := sha256.Sum256([]byte(link.Key()))
		if g.known[[16]byte(sum[:])] {
			continue
		}
		if len(g.known) < maxPrintsRemembered {
			g.known[[16]byte(sum[:])] = true
		}
		fresh = append(fresh, link)
	}
	return fresh
}

func (g *gathering) readBackup(ctx context.Context, id vault.BackupID) error {
	request := &PrintsRequest{Backup: id[:], Search: g.search}
	for {
		page, err := printsCall.Call(ctx, g.Peers.Cell(id.Home(), id.Cell()), request)
		if err != nil {
			return err
		}
		if full := g.add(page.Prints); full != nil {
			err = g.store(ctx, full)
		}
		if err != nil || page.Next == nil {
			return err
		}
		request.From = page.Next
	}
}

// add returns a part to store, once enough fingerprints wait.
func (g *gathering) add(prints []*api.Link) (full *api.Case) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting.Links = append(g.waiting.Links, g.unknown(prints)...)
	if len(g.waiting.Links) >= printsPerPage {
		full, g.waiting = g.waiting, new(api.Case)
	}
	return full
}

// store logs the readings last, so that they count only once all their fingerprints are there.
func (g *gathering) store(ctx context.Context, part *api.Case) error {
	var pieces []*api.Case
	for some := range inCommands(part.Links) {
		pieces = append(pieces, &api.Case{Links: some})
	}
	if len(pieces) == 0 {
		pieces = append(pieces, new(api.Case))
	}
	pieces[len(pieces)-1].Backups = part.Backups
	for _, piece := range pieces {
		sealed, err := g.sealNames(piece)
		if err != nil {
			return err
		}
		sealed.Reserve = true
		if _, err := g.merge(ctx, nil, &api.Case{Reference: g.reference, SealedNames: []*api.SealedNames{sealed}}); err != nil {
			return err
		}
	}
	return nil
}

// servePrints returns a page of the fingerprints that a backup gives a case. One that is gone or damaged gives none.
func (s *service) servePrints(ctx context.Context, _ *vault.Identity, request *PrintsRequest) (*PrintsReply, error) {
	reply := new(PrintsReply)
	err := s.fillPrints(ctx, request, reply)
	if kind := vault.KindOf(err); kind == vault.NotFound || kind == vault.Damaged {
		return reply, nil
	}
	return reply, err
}

func (s *service) fillPrints(ctx context.Context, request *PrintsRequest, reply *PrintsReply) error {
	b, in, err := s.backupAndScope(ctx, request.Backup, request.Search)
	if err != nil {
		return err
	}
	_, l, err := s.read(ctx, b)
	if err != nil {
		return err
	}
	held, err := in.heldIn(l, b)
	if err != nil {
		return err
	}
	reply.Next, err = in.eachPrint(l, b.Source, held, request.From, func(link *api.Link) bool {
		reply.Prints = append(reply.Prints, link)
		return len(reply.Prints) < printsPerPage
	})
	return err
}
