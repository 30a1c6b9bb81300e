package site

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// Spread puts each of some pieces on a node of its own. A node that fails or lags is replaced by a spare,
// and the copy that loses the race is a stray, which its holder must come to drop.
type Spread struct {
	// Nodes are the candidates, best first. There are at least as many as Pieces.
	Nodes []*Node
	// Once Fellows of the pieces are stored, the others can lag.
	Pieces, Fellows int
	// Put stores a piece. A call that has lost may go on after Run has returned.
	Put func(ctx context.Context, piece int, to *Node) error
	// Reuse says that a node whose copy has lost may take another piece.
	Reuse bool
	// Impatient fails the whole with ErrLaggards, rather than wait long for a node that has no spare.
	Impatient bool
}

// ErrLaggards is the failure of a Spread that is Impatient.
var ErrLaggards = errors.New("too few nodes keep up")

type putOutcome struct {
	piece int
	node  *Node
	err   error
}

// Run returns the holder of each piece, and whether any spare was used. If no node is left for a piece, the error is that of its last Put.
func (s Spread) Run(ctx context.Context, health *Health) (holders []uint32, spared bool, err error) {
	holders = make([]uint32, s.Pieces)
	latest, running := make([]*Node, s.Pieces), make([]int, s.Pieces)
	spares, outcomes := s.Nodes, make(chan putOutcome, len(s.Nodes))
	send := func(piece int) bool {
		if len(spares) == 0 {
			return false
		}
		at := 0
		if latest[piece] != nil {
			spared, at = true, s.spareFor(piece, spares, latest, holders)
		}
		node := spares[at]
		if latest[piece] = node; at == 0 {
			spares = spares[1:]
		} else {
			spares = slices.Concat(spares[:at], spares[at+1:])
		}
		running[piece]++
		go func() { outcomes <- putOutcome{piece, node, s.Put(ctx, piece, node)} }()
		return true
	}
	laggards, overdue := health.Hedges.BeginRound(), false
	for piece := range holders {
		send(piece)
	}
	for stored := 0; stored < s.Pieces; {
		o, came, err := Await(ctx, laggards, outcomes)
		if err != nil {
			return nil, spared, err
		}
		if !came {
			if s.Impatient && overdue && len(spares) == 0 {
				return nil, spared, ErrLaggards
			}
			overdue = laggards.Overdue()
			for piece, holder := range holders {
				if holder == 0 {
					health.Note(latest[piece].NodeID(), Lagging)
					send(piece)
				}
			}
			continue
		}
		running[o.piece]--
		switch {
		case holders[o.piece] != 0:
			if o.err == nil && s.Reuse {
				spares = append(spares, o.node)
			}
		case o.err == nil:
			holders[o.piece] = o.node.Id
			if stored++; stored == s.Fellows {
				laggards.FellowsAnswered()
			}
		case !send(o.piece) && running[o.piece] == 0:
			return nil, spared, o.err
		}
	}
	return holders, spared, nil
}

// spareFor returns the place of the first spare whose rack has room beside the other pieces, or else of the first.
func (s Spread) spareFor(piece int, spares, latest []*Node, holders []uint32) int {
	racks := Racks{}
	for other, node := range latest {
		if other != piece {
			racks.Add(cmp.Or(Among(s.Nodes, holders[other]), node))
		}
	}
	return max(slices.IndexFunc(spares, racks.HasRoom), 0)
}
