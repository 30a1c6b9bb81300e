package backup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// Once an upload has had asideAfterBytes to ask about, it leaves the node where small backups meet. It takes the cell's
	// nodes in turn only after stripeAfterBytes, since each costs a connection and a question to the other site.
	asideAfterBytes, stripeAfterBytes = 4 << 20, 12 << 20
	maxLanes                          = 16
	// A smaller put than directBytes is not worth a further connection, and may share its pack.
	directBytes = 1 << 20
	// From ownPackBytes on, a put gets a pack of its own, which the tree's nodes had better share.
	ownPackBytes = 512 << 10
	// Puts go to putLanes nodes, about as many as can be under way. Among more cells than that, a backup moves on after putsPerWindow.
	putLanes, putsPerWindow = 8, 128
)

// pending is a chunk that the cluster is yet to give a ref for.
type pending struct {
	vault.Pointer
	// settled is done once it has its ref or its fragments, or the run has failed.
	settled sync.WaitGroup

	// These are for a chunk that may be split.
	hint      splitHint
	form      atomic.Int32
	offset    int64       // in its file
	edits     *editCounts // its file's
	fragments []*pending
	// isFragment marks one of those.
	isFragment bool
}

func (p *pending) wait(ctx context.Context) (vault.Pointer, error) {
	if p.settled.Wait(); p.Ref.IsZero() && p.fragments == nil {
		return p.Pointer, context.Cause(ctx)
	}
	return p.Pointer, nil
}

// want is a pending chunk and its bytes, first plain and then sealed.
type want struct {
	*pending
	bytes []byte
}

func (w want) isStored() bool { return !w.Ref.IsZero() }

func totalBytes(wants []want) (total int) {
	for _, w := range wants {
		total += len(w.bytes)
	}
	return total
}

// sender makes an upload's queries and puts. It is safe for concurrent use.
type sender struct {
	run                 *run
	limit               *rate.Limiter
	pacing              *semaphore.Weighted // held while waiting for limit
	newBytes, sentBytes atomic.Uint64
	askedBytes, turns   atomic.Int64
	directPuts          atomic.Int64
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

func (s *sender) lane() int {
	if s.askedBytes.Load() <= asideAfterBytes {
		return 0
	}
	return s.firstLane() + s.nextTurn(&s.turns)%maxLanes
}

// firstLane is the first where no small backups meet. An object's upload begins at any node.
func (s *sender) firstLane() int {
	if s.run.Object != nil {
		return 0
	}
	return 1
}

func (s *sender) nextTurn(turns *atomic.Int64) int {
	if s.askedBytes.Load() <= stripeAfterBytes {
		return 0
	}
	return int(turns.Add(1))
}

// release is the one rule for buffers: whoever took one from the pool gives it back, unless
// the run has failed, since a call or a read that was given up may still use it.
func (r *run) release(b *buf.Buffer) {
	if b != nil && r.ctx.Err() == nil {
		b.Release()
	}
}

// sendNow settles the chunks of a pipeline's only batch, on the caller's goroutine.
func (s *sender) sendNow(wants []want) {
	if s.run.save.take(wants) || !s.query(wants) {
		return
	}
	if wants = slices.DeleteFunc(wants, want.isStored); len(wants) > 0 {
		buffer, sealed := s.run.seal(wants)
		if len(sealed) < ownPackBytes || s.run.save.holds() || !s.run.last.take(wants) {
			s.put(sealed, wants)
		}
		s.run.release(buffer)
	}
}

// seal replaces the chunks' bytes by their sealed ones, which lie end to end in a new buffer.
func (r *run) seal(wants []want) (buffer *buf.Buffer, sealed []byte) {
	buffer = buf.Take(totalBytes(wants) + len(wants)*chunk.Overhead)
	sealed = buffer.Bytes[:0]
	for i, w := range wants {
		start := len(sealed)
		sealed = r.sealOne(sealed, w)
		wants[i].bytes = sealed[start:]
	}
	return buffer, sealed
}

// sealOne appends a plain chunk's sealed bytes to dst.
func (r *run) sealOne(dst []byte, w want) []byte {
	if w.isFragment {
		return r.Codec.SealFragment(dst, &w.Key, w.bytes)
	}
	return r.Codec.Seal(dst, &w.Key, w.bytes)
}

// query settles the chunks that the cluster has. After a failure it settles all, and returns false.
func (s *sender) query(wants []want) (answered bool) {
	refs, err := s.lookUp(wants)
	s.run.check(err)
	for i, w := range wants {
		if len(refs) > 0 {
			w.Ref = refs[i]
		}
		if err != nil || w.isStored() {
			w.settled.Done()
		}
	}
	return err == nil
}

// lookUp returns a ref or zero for each chunk, or no refs.
func (s *sender) lookUp(wants []want) ([]vault.Ref, error) {
	if len(wants) == 0 || s.run.ctx.Err() != nil {
		return nil, context.Cause(s.run.ctx)
	}
	u, err := s.run.needUpload()
	if err != nil {
		return nil, err
	}
	request := &api.QueryRequest{Upload: u.id[:], Ids: make([]byte, 0, len(wants)*len(vault.ChunkID{}))}
	for _, w := range wants {
		id := w.Key.ID()
		request.Ids = append(request.Ids, id[:]...)
	}
	if err := s.pace(len(request.Ids)); err != nil {
		return nil, err
	}
	s.askedBytes.Add(int64(totalBytes(wants)))
	refs, err := u.obtain(s.lane(), func(_ remote.Route, gateway wire.Caller) (granting, error) {
		return api.Query.Call(u.ctx, gateway, request)
	})
	if len(refs) > 0 && len(refs) != len(wants) {
		return nil, vault.Errorf(vault.Failed, "a node answered a query for %d chunks with %d", len(wants), len(refs))
	}
	return refs, err
}

// put stores and settles the chunks, whose sealed bytes lie end to end.
func (s *sender) put(sealed []byte, wants []want) {
	refs, err := s.store(putRequest(sealed, wants), wants)
	s.run.check(err)
	for i, w := range wants {
		if err == nil {
			w.Ref = refs[i]
		}
		w.settled.Done()
	}
}

func putRequest(sealed []byte, wants []want) *api.PutRequest {
	request := &api.PutRequest{Sealed: sealed, Keys: make([]byte, 0, len(wants)*len(vault.ChunkKey{})), Lengths: make([]uint32, len(wants))}
	for i, w := range wants {
		request.Keys, request.Lengths[i] = append(request.Keys, w.Key[:]...), uint32(len(w.bytes))
	}
	return request
}

// store returns a ref for each chunk, and then one for each draft or for none.
func (s *sender) store(request *api.PutRequest, wants []want) ([]vault.Ref, error) {
	u, err := s.run.needUpload()
	if err != nil {
		return nil, err
	}
	request.Upload = u.id[:]
	if err := s.pace(request.StoredBytes() + len(request.Keys)); err != nil {
		return nil, err
	}
	refs, err := s.send(u, request)
	if err != nil {
		return nil, err
	}
	if len(refs) != len(wants) && len(refs) != len(wants)+len(request.Drafts) || slices.Contains(refs, vault.Ref{}) {
		return nil, errUnplaced(len(wants))
	}
	fresh := 0
	for _, w := range wants {
		fresh += int(w.Size)
	}
	u.stored.Store(true)
	s.count(fresh, len(request.Sealed))
	return refs, nil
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
