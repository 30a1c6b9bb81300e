package backup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// An upload remembers between one and two times this many of its own chunks.
	// The cluster's index finds the older ones.
	recentChunks = 64 << 10
	// Once an upload has had this much to ask about, it takes the cell's nodes in turn.
	stripeAfterBytes = 4 << 20
	maxLanes         = 16
	// With hits this rare, sealing them in vain costs less than waiting to hear of them.
	fewHitsOneIn = 8
	// A change this small is mostly new, and cheaper to send than to ask about.
	unaskedBytes = 32 << 10
	// The tree's chunks are sent in parcels of about this size, this many at once.
	treeParcelBytes, maxTreeParcels = 1 << 20, 4
)

// piece is a chunk on its way. Its bytes lie in a parcel's buffer.
type piece struct {
	vault.Pointer
	at int32
	// first, if set, is an equal piece of this upload that gets the ref for both.
	first *piece
	// done is closed once the piece has its ref, or never will.
	done <-chan struct{}
}

// wait completes the piece's pointer. Its own parcel must be done.
func (p *piece) wait(ctx context.Context) error {
	if p.first != nil {
		<-p.first.done
		p.Ref, p.first = p.first.Ref, nil
	}
	if p.Ref.IsZero() {
		return context.Cause(ctx)
	}
	return nil
}

// parcel is pieces that go in one Query and one Put. They are sealed towards the
// start of their own buffer, so it must begin with sealingRoom.
type parcel struct {
	buffer *buffer // nil if there are no bytes
	pieces []piece // in the order of their bytes
	done   chan struct{}
	// cached marks chunks of the tree, which the next backup will read.
	cached bool
	// ahead asks for refs before they are durable, so that the commit can share their flush.
	ahead bool
	// The buffer holds share of budget, if that is set.
	budget *semaphore.Weighted
	share  int64
	// lodging, if set, holds the sealed bytes instead.
	lodging *lodging
}

// spare gives the parcel's buffer back.
func (p *parcel) spare(ctx context.Context) {
	if p.buffer != nil && ctx.Err() == nil { // a Put that was given up may still read it
		p.buffer.free()
	}
	if p.budget != nil {
		p.budget.Release(p.share)
	}
	p.buffer, p.budget = nil, nil
}

// sealingRoom keeps sealed chunks from catching up with plain ones.
func sealingRoom(largest, count int) int { return largest + count*chunk.Overhead }

// sender gets refs for pieces.
type sender struct {
	run                 *run
	limit               *rate.Limiter
	pacing              *semaphore.Weighted // held while waiting for limit
	newBytes, sentBytes atomic.Uint64
	// allNew is set while the cluster lacks nearly all that it is asked about.
	allNew atomic.Bool

	mu            sync.Mutex // guards the rest
	recent, older map[vault.ChunkKey]*piece
	vacancy       *lodging
	askedBytes    int64
	lane          int
}

func (s *sender) init(r *run) {
	if s.run = r; r.BytesPerSecond > 0 {
		s.pacing = semaphore.NewWeighted(1)
		s.limit = rate.NewLimiter(rate.Limit(r.BytesPerSecond), int(max(1, min(r.BytesPerSecond/10, api.MaxBatchBytes))))
	}
}

func (s *sender) count(plain, sealed int) {
	s.newBytes.Add(uint64(plain))
	s.sentBytes.Add(uint64(sealed))
}

// send gets a ref for each piece that has none, or fails the run.
func (s *sender) send(p *parcel) {
	defer close(p.done)
	defer s.leave(p)
	wanted, lane := s.adopt(p)
	request, wanted, err := s.prepare(p, wanted, lane)
	if err == nil && len(wanted) > 0 {
		request.Sealed = s.lodge(p, request.Sealed)
		err = s.put(request, wanted, lane)
	}
	s.run.check(err)
}

// prepare returns the pieces that the cluster lacks, and their Put. A long run of new
// data is sealed while the query is out, since a buffer that waits limits the speed.
func (s *sender) prepare(p *parcel, pieces []*piece, lane int) (request *api.PutRequest, lacking []*piece, err error) {
	if p.ahead && s.limit == nil && s.run.parent.nodes != nil && len(pieces) > 0 && plainBytes(pieces) <= unaskedBytes {
		request = s.seal(p, pieces)
		request.Unasked = true
		return request, pieces, nil
	}
	if lane == 0 || !s.allNew.Load() {
		if lacking, err = s.query(pieces, lane); err == nil && len(lacking) > 0 {
			request = s.seal(p, lacking)
		}
		return request, lacking, err
	}
	var asking sync.WaitGroup
	asking.Go(func() { lacking, err = s.query(slices.Clone(pieces), lane) })
	if len(pieces) > 0 {
		request = s.seal(p, pieces)
	}
	if asking.Wait(); len(lacking) > 0 && len(lacking) < len(pieces) {
		dropFound(request, pieces)
	}
	return request, lacking, err
}

func plainBytes(pieces []*piece) (total int) {
	for _, one := range pieces {
		total += int(one.Size)
	}
	return total
}

// dropFound takes out of the pieces' request those that have a ref by now.
func dropFound(r *api.PutRequest, pieces []*piece) {
	sealed, lengths := r.Sealed, r.Lengths
	r.Sealed, r.Keys, r.Lengths = sealed[:0], r.Keys[:0], lengths[:0]
	for i, one := range pieces {
		length := lengths[i]
		if one.Ref.IsZero() {
			r.Sealed, r.Keys, r.Lengths = append(r.Sealed, sealed[:length]...), append(r.Keys, one.Key[:]...), append(r.Lengths, length)
		}
		sealed = sealed[length:]
	}
}

// adopt returns the pieces that no other of this upload will get a ref for.
func (s *sender) adopt(p *parcel) (wanted []*piece, lane int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range p.pieces {
		one := &p.pieces[i]
		if !one.Ref.IsZero() {
			continue
		}
		if one.first = s.recent[one.Key]; one.first == nil {
			one.first = s.older[one.Key]
		}
		if one.first != nil {
			continue
		}
		if s.recent == nil || len(s.recent) >= recentChunks {
			s.recent, s.older = make(map[vault.ChunkKey]*piece, len(s.recent)), s.recent
		}
		s.recent[one.Key], one.done = one, p.done
		wanted = append(wanted, one)
		s.askedBytes += int64(one.Size)
	}
	if len(wanted) > 0 && s.askedBytes > stripeAfterBytes {
		s.lane = s.lane%maxLanes + 1 // never 0 again, which may be the front of the cell
	}
	return wanted, s.lane
}

// query returns the pieces that the cluster lacks.
func (s *sender) query(pieces []*piece, lane int) ([]*piece, error) {
	if len(pieces) == 0 || s.run.ctx.Err() != nil {
		return nil, nil
	}
	u := s.run.upload
	request := &api.QueryRequest{Upload: u.id[:], Ids: make([]byte, 0, len(pieces)*len(vault.ChunkID{}))}
	for _, one := range pieces {
		id := one.Key.ID()
		request.Ids = append(request.Ids, id[:]...)
	}
	if err := s.pace(len(request.Ids)); err != nil {
		return nil, err
	}
	refs, _, err := obtain(u, lane, api.Query, request)
	if err != nil || len(refs) == 0 {
		s.allNew.Store(true)
		return pieces, err
	}
	if len(refs) != len(pieces) {
		return nil, vault.Errorf(vault.Failed, "a node answered a query for %d chunks with %d", len(pieces), len(refs))
	}
	for i, one := range pieces {
		one.Ref = refs[i]
	}
	pieces = slices.DeleteFunc(pieces, func(one *piece) bool { return !one.Ref.IsZero() })
	s.allNew.Store(len(refs)-len(pieces) <= len(refs)/fewHitsOneIn)
	return pieces, nil
}

func (s *sender) seal(p *parcel, pieces []*piece) *api.PutRequest {
	request := &api.PutRequest{
		Upload: s.run.upload.id[:], Sealed: p.buffer.bytes[:0], Ahead: p.ahead,
		Keys: make([]byte, 0, len(pieces)*len(vault.ChunkKey{})), Lengths: make([]uint32, len(pieces)),
	}
	for i, one := range pieces {
		start := len(request.Sealed)
		request.Sealed = s.run.Codec.Seal(request.Sealed, &one.Key, p.buffer.bytes[one.at:][:one.Size])
		request.Keys, request.Lengths[i] = append(request.Keys, one.Key[:]...), uint32(len(request.Sealed)-start)
		if p.cached {
			s.run.Cache.Put(one.Key.ID(), slices.Clone(request.Sealed[start:]))
		}
	}
	return request
}

func (s *sender) put(request *api.PutRequest, pieces []*piece, lane int) error {
	if err := s.pace(len(request.Sealed) + len(request.Keys)); err != nil {
		return err
	}
	if request.Ahead {
		s.run.refsAhead = true
	}
	refs, reply, err := obtain(s.run.upload, lane, api.Put, request)
	if err != nil {
		return err
	}
	if len(refs) != len(pieces) || slices.Contains(refs, vault.Ref{}) {
		return vault.Errorf(vault.Failed, "a node did not say where it stored all of %d chunks", len(pieces))
	}
	fresh := 0
	for i, one := range pieces {
		if one.Ref = refs[i]; !slices.Contains(reply.Found, uint32(i)) {
			fresh += int(one.Size)
		}
	}
	s.count(fresh, len(request.Sealed))
	return nil
}

// pace waits for the turn of this many bytes. Senders go one by one, so that
// the first is not held up by the later ones.
func (s *sender) pace(bytes int) error {
	if s.limit == nil {
		return nil
	}
	if err := s.pacing.Acquire(s.run.ctx, 1); err != nil {
		return err
	}
	defer s.pacing.Release(1)
	for ; bytes > 0; bytes -= s.limit.Burst() {
		if err := s.limit.WaitN(s.run.ctx, min(bytes, s.limit.Burst())); err != nil {
			return err
		}
	}
	return nil
}

// treeStore sends the tree's chunks. It is a tree.Store.
type treeStore struct {
	run     *run
	plain   []byte
	pieces  []piece
	targets []*vault.Pointer
	sending errgroup.Group
	started bool
}

func (t *treeStore) Add(plain []byte, into *vault.Pointer) error {
	*into = vault.Pointer{Key: t.run.Codec.Key(plain), Size: uint32(len(plain))}
	if into.Ref = t.run.parent.treeRef(&into.Key); !into.Ref.IsZero() {
		return nil
	}
	t.pieces, t.targets = append(t.pieces, piece{Pointer: *into, at: int32(len(t.plain))}), append(t.targets, into)
	if t.plain = append(t.plain, plain...); len(t.plain) >= treeParcelBytes || len(t.pieces) == api.MaxBatchChunks {
		t.dispatch()
	}
	return context.Cause(t.run.ctx)
}

func (t *treeStore) dispatch() {
	if !t.started {
		t.started = true
		t.sending.SetLimit(maxTreeParcels)
	}
	largest := 0
	for _, one := range t.pieces {
		largest = max(largest, int(one.Size))
	}
	room := sealingRoom(largest, len(t.pieces))
	b := getBuffer(room + len(t.plain))
	copy(b.bytes[room:], t.plain)
	for i := range t.pieces {
		t.pieces[i].at += int32(room)
	}
	p, targets := &parcel{buffer: b, pieces: t.pieces, done: make(chan struct{}), cached: true}, t.targets
	t.plain, t.pieces, t.targets = t.plain[:0], nil, nil
	t.sending.Go(func() error {
		t.run.sender.send(p)
		for i, into := range targets {
			if err := p.pieces[i].wait(t.run.ctx); err != nil {
				return err
			}
			into.Ref = p.pieces[i].Ref
		}
		return nil
	})
}

func (t *treeStore) Flush() error {
	if len(t.pieces) > 0 {
		t.dispatch()
	}
	return t.sending.Wait()
}
