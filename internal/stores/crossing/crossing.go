// Package crossing shares the link between the sites among the large packs of all of a site's nodes.
//
// A pack that advances has no deadline, and a failure costs one piece of it. One node of the site, the warden, lets the
// oldest packs send pieces while those fit a window. The other site keeps the pieces in memory until it is asked to
// store the pack. A node whose piece was quick gets a pass, and sends whole packs unasked while they are quick too.
//
// It only steers: the pack's sum is checked as it is stored, and without a warden the pieces go all the same.
// See journal/the-link-between-the-sites.md.
package crossing

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// A pass lasts for passLife after the last pack that was stored within quickStore. A slower one ends it.
	passLife, quickStore = 10 * time.Second, 2 * time.Second
	// A piece is repeated for firstPatience, or for laterPatience once there is something to lose.
	firstPatience, laterPatience = 1500 * time.Millisecond, site.ElectionPatience
)

// Service is one node's part: as a sender, as a receiver, and perhaps as its site's warden.
type Service struct {
	peers  site.Peers
	warden *warden
	depot  depot
	passed atomic.Pointer[time.Time] // when the pass was last earned; nil without one
}

// New registers the service's calls.
func New(peers site.Peers, server wire.Registrar) *Service {
	s := &Service{peers: peers, warden: newWarden(), depot: depot{parcels: map[vault.PackID]*parcel{}}}
	turnMethod.Handle(server, s.warden.serveTurn)
	pieceMethod.Borrow(server, s.depot.servePiece)
	return s
}

// SendAhead sends a pack's sealed chunks to its cell at the other site, until all are there or the link has proved
// fast. It returns the lengths of the first chunks, which have arrived. The rest go with the request to store the pack.
func (s *Service) SendAhead(ctx context.Context, id vault.PackID, sealed [][]byte) (lengths []uint32, _ error) {
	if s.hasPass() || s.peers.Map().Level() < vault.ProofLevel {
		return nil, nil
	}
	t := &transfer{
		Service: s, id: id, sealed: sealed, total: sizeOf(sealed), began: time.Now(),
		to: s.peers.Cell(s.peers.Self().SiteID().Other(), id.Cell()),
	}
	if err := t.run(ctx); err != nil {
		return nil, err
	}
	for _, one := range sealed {
		if t.held -= int64(len(one)); t.held < 0 {
			break
		}
		lengths = append(lengths, uint32(len(one)))
	}
	return lengths, nil
}

// Storing is called as a request to store a large pack leaves for the other site, and done as it ends.
// Whether the link or a disk makes it late cannot be told from here, so the next pack's first piece finds out.
func (s *Service) Storing() (done func()) {
	late := time.AfterFunc(quickStore, func() { s.passed.Store(nil) })
	return func() {
		if late.Stop() && s.hasPass() {
			s.passed.Store(new(time.Now()))
		}
	}
}

func (s *Service) hasPass() bool {
	passed := s.passed.Load()
	return passed != nil && time.Since(*passed) < passLife
}

// Arrived returns the chunks for which SendAhead gave these lengths. It gives NotFound if they went to another node.
func (s *Service) Arrived(id vault.PackID, lengths []uint32) ([][]byte, error) {
	return s.depot.chunks(id, lengths)
}

// Stored drops the pieces of a pack.
func (s *Service) Stored(id vault.PackID) { s.depot.drop(id) }

// Load reports whether this node is a warden for which packs have been waiting for a while.
func (s *Service) Load() (_ Load, full bool) { return s.warden.load() }

// wardens reaches the site's warden. That is the last node of cell 0 that answers, since the first ones serve clients.
func (s *Service) wardens() wire.Caller {
	var callers []wire.Caller
	for _, node := range slices.Backward(s.peers.Map().Members(s.peers.Self().SiteID(), 0)) {
		if callers = append(callers, s.peers.Node(node.NodeID())); len(callers) > vault.CellFailures {
			break
		}
	}
	return wire.Failover(callers...)
}

// transfer is one pack on its way.
type transfer struct {
	*Service
	id          vault.PackID
	to          wire.Caller
	sealed      [][]byte
	total, held int64
	began       time.Time
}

func (t *transfer) run(ctx context.Context) error {
	wardens, request := t.wardens(), &TurnRequest{Pack: t.id[:]}
	for {
		request.Age, request.Left = int64(time.Since(t.began)), t.total-t.held
		turn, err := turnMethod.Call(ctx, wardens, request)
		if err != nil {
			turn = &Turn{Bytes: usualPiece}
		}
		if turn.Pass {
			t.passed.Store(new(time.Now()))
		}
		if turn.Pass || request.Left == 0 {
			return nil
		}
		request.Sent = min(max(turn.Bytes, 0), request.Left)
		took, err := t.send(ctx, request.Sent)
		if err != nil {
			_, _ = turnMethod.Call(ctx, wardens, &TurnRequest{Pack: t.id[:]}) // or else the piece counts as lost
			return err
		}
		request.Took = int64(took)
	}
}

// send sends the next bytes, and returns how long the try that succeeded took.
func (t *transfer) send(ctx context.Context, bytes int64) (took time.Duration, _ error) {
	piece := &Piece{Pack: t.id[:], Total: t.total, Offset: t.held, Parts: cut(t.sealed, t.held, bytes)}
	patience := firstPatience
	if t.held > 0 {
		patience = laterPatience
	}
	ctx, cancel := context.WithTimeout(ctx, Longest(bytes))
	defer cancel()
	err := pace.Retry(ctx, patience, func() error {
		began := time.Now()
		held, err := pieceMethod.Call(ctx, t.to, piece)
		if err == nil {
			t.held, took = min(max(held.Bytes, 0), t.total), time.Since(began)
		}
		return err
	})
	return took, err
}

// leastRate is far below any link that could carry a night.
const leastRate = 4 << 10

// Longest is the time after which so many bytes cannot still be crossing. The connection notices when they stop, so
// this is only for a node that answers pings and nothing else.
func Longest(bytes int64) time.Duration {
	return site.CallTimeout + time.Duration(bytes/leastRate)*time.Second
}

// cut returns some bytes of parts that lie end to end.
func cut(parts [][]byte, offset, bytes int64) (some [][]byte) {
	for _, part := range parts {
		from := min(offset, int64(len(part)))
		to := min(from+bytes, int64(len(part)))
		if to > from {
			some = append(some, part[from:to])
		}
		offset, bytes = offset-from, bytes-(to-from)
	}
	return some
}
