package fetch

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// In an ordinary read, a gateway gathers each chunk's pieces from its cellmates and sends the chunk on, so every byte
// travels twice. A large job asks the holders for their pieces itself. For a pack of 4+2 whose node B has died:
//
//	client -> any node     who holds this pack?   A, B, C and D, and E and F its parity
//	client -> A, B, C, D   your pieces of these chunks; B fails
//	client -> E            your pieces of these chunks
//
// It is only a short cut. Whatever it does not bring is read the ordinary way, which alone can say that a chunk is lost.

const (
	// A job reads by pieces once it has wanted so much of a cell, which repays a connection to each of its nodes.
	earnPiecesBytes = 12 << 20
	// The chunks that are read by pieces together, at least and at most.
	leastByPieces, mostByPieces = 1 << 20, 24 << 20
	// Those are shared among leastDataShards connections, or more.
	leastDataShards = 4
	// Below this mean size, a chunk's bytes cost less than its records at every holder.
	leastMeanChunk = 4 << 10

	// The last calls are given up after lagAllowance more than twice the others' time, and usualAnswers times
	// as long as about the last usualMemory answers took. In a storm every disk has a queue.
	lagAllowance              = 200 * time.Millisecond
	usualAnswers, usualMemory = 4, 16
)

// firstByPieces returns as many of the sorted wants as are to be read by pieces together. That may be none.
func (r *Reader) firstByPieces(wants []Want) (call span) {
	cell := wants[0].Ref.Pack.Cell()
	for _, want := range wants {
		if want.Ref.Pack.Cell() != cell || call.bytes >= mostByPieces || call.count == api.MaxBatchChunks {
			break
		}
		call = span{call.count + 1, call.bytes + uint64(want.Size)}
	}
	large := call.bytes >= max(leastByPieces, uint64(call.count)*leastMeanChunk)
	if !large || r.Throttle != nil || r.Route.IsSlow() || r.demand.of(cell)+call.bytes < earnPiecesBytes {
		return span{}
	}
	return call
}

// readByPieces fills a batch, whose chunks are the wants and lie in one cell.
func (r *Reader) readByPieces(ctx context.Context, into *Batch, wants []Want, size uint64) error {
	if err := r.gather(ctx, into, size); err != nil {
		return err
	}
	var lacking []Want
	var places []int
	for i := range into.chunks {
		if into.chunks[i].pieces == nil {
			lacking, places = append(lacking, wants[i]), append(places, i)
		}
	}
	rest, err := r.readAll(ctx, lacking, nil, false)
	if err != nil {
		return err
	}
	for i, at := range places {
		into.chunks[at] = rest.chunks[i]
	}
	into.loans = append(into.loans, rest.loans...)
	return nil
}

// gathering is one read by pieces.
type gathering struct {
	reader  *Reader
	site    vault.Site
	packs   []*packRead
	calls   []*holderCall // that are under way
	answers chan *holderCall
}

// packRead is a gathering's chunks in one pack.
type packRead struct {
	refs    []vault.Ref
	chunks  []fetched // the batch's
	holders *api.Holders
	pieces  []pack.Pieces // by chunk

	asked            [pack.MaxShards]bool
	awaited, arrived int // shards
}

func (p *packRead) at(s vault.Site) packAt { return packAt{s, p.refs[0].Pack} }

func (p *packRead) isComplete() bool { return geometryOf(p.holders).Suffices(p.arrived) }

// holderCall asks one node for its pieces in some packs.
type holderCall struct {
	node   vault.NodeID
	to     wire.Caller
	packs  []*packRead
	cancel context.CancelFunc

	reply *api.ReadReply // nil if it failed
	loan  wire.Loan
}

// gather gives their pieces to those of a batch's chunks for which it can get enough.
func (r *Reader) gather(ctx context.Context, into *Batch, size uint64) error {
	lane, err := r.window.enter(ctx, r.Critical)
	if err != nil {
		return err
	}
	defer r.window.leave(lane)
	r.demand.add(into.refs, size)
	g := &gathering{reader: r, packs: packsOf(into), answers: make(chan *holderCall)}
	g.site, err = r.findHolders(ctx, r.Route.Lane(lane), g.packs)
	if err != nil {
		return err
	}
	r.Route.ExpectBulk(api.Read.Spec)
	calling, done := r.Route.UntilOversize(ctx, int(size)/leastDataShards)
	defer done()
	var late <-chan time.Time
	began := time.Now()
	g.ask(calling)
	for len(g.calls) > 0 {
		select {
		case call := <-g.answers:
			into.loans = append(into.loans, call.loan)
			g.take(call)
			if calling.Err() == nil {
				g.ask(calling)
			}
			usual := time.Duration(r.usualAnswer.Load())
			late = time.After(lagAllowance + max(time.Since(began), usualAnswers*usual, r.Route.Slack()))
		case <-late:
			g.giveUpOnLastCalls()
		}
	}
	for _, p := range g.packs {
		if !p.isComplete() { // its shards may have moved
			r.holders.set(p.at(g.site), nil)
		}
	}
	return context.Cause(ctx)
}

func packsOf(b *Batch) (packs []*packRead) {
	for start, end := 0, 0; start < len(b.refs); start = end {
		for end < len(b.refs) && b.refs[end].Pack == b.refs[start].Pack {
			end++
		}
		packs = append(packs, &packRead{refs: b.refs[start:end], chunks: b.chunks[start:end]})
	}
	return packs
}

// ask calls further holders, so that each pack may come to have enough shards. It asks nothing for one that cannot.
func (g *gathering) ask(ctx context.Context) {
	calls := map[uint32]*holderCall{}
	for _, p := range g.packs {
		var usable []int
		for index, id := range p.holders.GetNodes() {
			if calls[id] == nil {
				calls[id] = &holderCall{node: vault.NodeID(id), to: g.reader.Route.Holder(vault.NodeID(id))}
			}
			if !p.asked[index] && calls[id].to != nil {
				usable = append(usable, index)
			}
		}
		needed := geometryOf(p.holders).Data() - p.arrived - p.awaited
		if needed > len(usable) {
			continue
		}
		for _, index := range usable[:needed] {
			call := calls[p.holders.Nodes[index]]
			call.packs, p.asked[index] = append(call.packs, p), true
		}
		p.awaited += needed
	}
	for _, call := range calls {
		if len(call.packs) > 0 {
			g.start(ctx, call)
		}
	}
}

func (g *gathering) start(ctx context.Context, call *holderCall) {
	r := g.reader
	request := &api.ReadRequest{Backup: r.ID[:], Critical: r.Critical, Part: api.ReadPart_OWN_PIECES}
	for _, p := range call.packs {
		request.Refs = vault.AppendRefs(request.Refs, p.refs)
	}
	ctx, call.cancel = context.WithCancel(ctx)
	g.calls = append(g.calls, call)
	go func() {
		defer call.cancel()
		began := time.Now()
		call.reply, call.loan, _ = api.Read.CallOnLoan(ctx, call.to, request) // an error that matters fails the ordinary read too
		if call.reply != nil {
			r.usualAnswer.Add((int64(time.Since(began)) - r.usualAnswer.Load()) / usualMemory)
		}
		g.answers <- call
	}()
}

// giveUpOnLastCalls lets parity stand in for them. When more lag than it could, the cell is busy, and nothing would help.
func (g *gathering) giveUpOnLastCalls() {
	if len(g.calls) <= vault.CellFailures {
		for _, call := range g.calls {
			call.cancel()
		}
	}
}

// take records the end of a call. It uses a reply only as far as that is what was expected.
func (g *gathering) take(call *holderCall) {
	g.calls = slices.DeleteFunc(g.calls, func(c *holderCall) bool { return c == call })
	for _, p := range call.packs {
		p.awaited--
	}
	if len(call.reply.GetHolders()) != len(call.packs) {
		g.reader.Route.NoteLagging(call.node)
		return
	}
	lengths, bytes := call.reply.Lengths, call.reply.Sealed
	for i, p := range call.packs {
		if !slices.Equal(call.reply.Holders[i].Nodes, p.holders.Nodes) || len(lengths) < len(p.refs) {
			return
		}
		used := p.addShard(slices.Index(p.holders.Nodes, uint32(call.node)), lengths[:len(p.refs)], bytes)
		lengths, bytes = lengths[len(p.refs):], bytes[used:]
		if p.isComplete() {
			for j := range p.chunks {
				p.chunks[j] = fetched{pieces: &p.pieces[j], from: g.site}
			}
		}
	}
}

// addShard takes a piece of every chunk from the start of some bytes, or none, and returns how many bytes that was.
func (p *packRead) addShard(index int, lengths []uint32, bytes []byte) (used int) {
	geometry := geometryOf(p.holders)
	for i, length := range lengths {
		used += geometry.PieceBytes(int(length))
		disagrees := p.arrived > 0 && (int(length) != p.pieces[i].Length || p.pieces[i].ByShard[index] != nil)
		if length == 0 || length > pack.MaxChunkBytes || used > len(bytes) || disagrees {
			return 0
		}
	}
	if p.arrived == 0 {
		p.pieces = make([]pack.Pieces, len(lengths))
		for i, length := range lengths {
			p.pieces[i] = pack.Pieces{Geometry: geometry, Length: int(length), ByShard: make([][]byte, geometry.Shards())}
		}
	}
	for _, chunk := range p.pieces {
		size := geometry.PieceBytes(chunk.Length)
		chunk.ByShard[index], bytes = bytes[:size:size], bytes[size:]
	}
	p.arrived++
	return used
}
