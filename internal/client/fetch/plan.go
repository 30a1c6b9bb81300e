package fetch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// ownReadBytes of one pack are worth a step's own read. To fetch so much early would cost a copy, and the memory to keep it.
const ownReadBytes = 1 << 20

// Plan orders a restore's reads by pack, while its chunks are used in the order of its files.
// An aged backup takes a few chunks from each of many nights' packs at every step. So the first
// step that needs a pack also fetches what later steps need of it, and hands that on.
// One goroutine adds and fixes the steps.
type Plan struct {
	reader *Reader
	steps  int
	uses   map[vault.PackID][]use // that no step has taken on, in order
	// early is the plain size of the chunks that wait in memory for a later step.
	early, mostEarly int64
	scratch          *scratch // nil until memory has run short
}

// use is one step's need of a chunk.
type use struct {
	Want
	step *Step
}

// Step is the chunks that are used together.
type Step struct {
	reader *Reader
	number int
	packs  []vault.PackID

	wants  []Want // what it fetches
	handOn []use
	relays []relay // what it fetches after those, by pack
	givers []*Step
	early  int64 // of what it is given

	fetching pace.Once
	fetched  *Batch
	err      error

	scratch   *scratch    // set if it has a region
	unspilled atomic.Bool // it has finished with that

	mu           sync.Mutex // guards the rest
	given        []copied
	spilled      []spilled
	spilledBytes int
	missed       []Want // were to spill, and did not
}

// copied is a chunk with memory of its own.
type copied struct {
	ref   vault.Ref
	chunk fetched
}

// NewPlan returns a plan with no steps, which keeps at most so many bytes for later ones.
func (r *Reader) NewPlan(mostEarly int64) *Plan {
	if r.Shelf != nil { // it has no packs to read once
		mostEarly = 0
	}
	return &Plan{reader: r, uses: map[vault.PackID][]use{}, mostEarly: mostEarly}
}

// Add appends a step, whose total size the caller bounds.
func (p *Plan) Add(wants []Want) *Step {
	p.steps++
	s := &Step{reader: p.reader, number: p.steps}
	for _, want := range distinct(wants) {
		pack := want.Ref.Pack
		if len(s.packs) == 0 || s.packs[len(s.packs)-1] != pack {
			s.packs = append(s.packs, pack)
		}
		p.uses[pack] = append(p.uses[pack], use{want, s})
	}
	return s
}

// Fix settles what a step fetches, by the steps that have been added so far. Steps are fixed in order.
func (p *Plan) Fix(s *Step) {
	p.early -= s.early
	for _, pack := range s.packs {
		uses := p.uses[pack]
		if len(uses) == 0 || uses[0].step != s {
			continue // an earlier step brings all that it needs of this one
		}
		left := p.fixPack(s, uses)
		if p.uses[pack] = left; len(left) == 0 {
			delete(p.uses, pack)
		}
	}
}

// fixPack has a step take on its own uses of a pack and those later ones for which there is room. It returns the others.
func (p *Plan) fixPack(s *Step, uses []use) (left []use) {
	// A pack that only runs on into the next step is still in the nodes' memory then, and not worth a copy.
	spread := uses[len(uses)-1].step.number > s.number+1
	var taken []relay
	for left = uses[:0]; len(uses) > 0; {
		share, bytes := firstShare(uses)
		early := spread && bytes < ownReadBytes
		for _, u := range share {
			switch {
			case u.step == s:
				taken = append(taken, relay{use: u})
			case early && p.early+int64(u.Size) <= p.mostEarly:
				p.early += int64(u.Size)
				u.step.early += int64(u.Size)
				taken = append(taken, relay{use: u})
			case early && len(s.packs) >= scatteredPacks && u.step.number < s.number+regions && p.takeRegion(u.step):
				taken = append(taken, relay{u, true})
			default:
				left = append(left, u)
			}
		}
		uses = uses[len(share):]
	}
	s.takeOn(taken)
	return left
}

// takeOn has the step fetch some uses of one pack.
func (s *Step) takeOn(taken []relay) {
	spills := slices.ContainsFunc(taken, func(r relay) bool { return r.spills })
	for _, r := range taken {
		if r.step != s && !slices.Contains(r.step.givers, s) {
			r.step.givers = append(r.step.givers, s)
		}
		switch {
		case spills:
			s.relays = append(s.relays, r)
		case r.step == s:
			s.wants = append(s.wants, r.Want)
		default:
			s.wants, s.handOn = append(s.wants, r.Want), append(s.handOn, r.use)
		}
	}
}

// firstShare returns the uses that belong to the first one's step, and their size.
func firstShare(uses []use) (share []use, bytes int64) {
	count := 0
	for ; count < len(uses) && uses[count].step == uses[0].step; count++ {
		bytes += int64(uses[count].Size)
	}
	return uses[:count], bytes
}

// Get returns the chunks of a step that is fixed. It is called once, and with the same ctx for all steps.
func (s *Step) Get(ctx context.Context) (*Batch, error) {
	if err := s.fetch(ctx); err != nil {
		return nil, err
	}
	for _, giver := range s.givers {
		if err := giver.fetch(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.unspill(ctx, s.fetched); err != nil {
		return nil, err
	}
	b, all := s.fetched, s.given
	if s.fetched, s.given, s.givers = nil, nil, nil; len(all) == 0 {
		return b, nil
	}
	for i := range b.refs {
		all = append(all, copied{b.refs[i], b.chunks[i]})
	}
	slices.SortFunc(all, func(a, b copied) int { return a.ref.Compare(b.ref) })
	whole := s.reader.newBatch(make([]vault.Ref, len(all)))
	for i, c := range all {
		whole.refs[i], whole.chunks[i] = c.ref, c.chunk
	}
	whole.loans, whole.unspilled = b.loans, b.unspilled
	return whole, nil
}

func (s *Step) fetch(ctx context.Context) error {
	s.fetching.Do(func() {
		lasting := map[vault.PackID]bool{}
		for _, u := range s.handOn {
			lasting[u.Ref.Pack] = true
		}
		if s.fetched, s.err = s.reader.get(ctx, s.wants, lasting); s.err != nil {
			return
		}
		for _, u := range s.handOn {
			u.step.give(u.Ref, s.fetched.chunks[s.fetched.find(u.Ref)])
		}
		s.err = s.fetchRelays(ctx)
		s.wants, s.handOn, s.relays = nil, nil, nil
	})
	return s.err
}

func (s *Step) give(ref vault.Ref, chunk fetched) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.given = append(s.given, copied{ref, chunk})
}
