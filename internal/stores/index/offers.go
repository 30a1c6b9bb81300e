package index

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// A hub remembers a chunk for one or two generations. A generation ends after generationTime, or sooner once it has
// generationChunks, so a hub needs about 35 MB at most.
const (
	generationTime   = Grace / 2
	generationChunks = 256 << 10
)

// standing is how a hub came to know a chunk's ref.
type standing uint8

const (
	read    standing = iota // from the owner, who may have had none
	offered                 // it came first here, and may have lost at the other site
	won                     // its upload has heard from both sites
)

type known struct {
	ref          vault.Ref
	winningSlots uint16
	standing
	// ousted is the tag of the copy that ref has replaced, or zero.
	ousted uint16
}

// tagOf is never zero, and tells nearly all packs apart.
func tagOf(ref vault.Ref) uint16 { return binary.BigEndian.Uint16(ref.Pack[12:]) | 1 }

func (k known) status() status {
	if k.standing == offered {
		return unsure
	}
	return sure
}

// offers is a hub's memory of the chunks that passed it lately. It settles races until their owners know the result.
type offers struct {
	filled pace.Bell
	turns  *batch.Batcher[func(), struct{}]

	newer, older *generation
}

var turnLimits = batch.Limits{InFlight: 1, BatchWeight: 16, QueueWeight: math.MaxInt}

func newOffers() *offers {
	return &offers{filled: pace.NewBell(), turns: batch.New(turnLimits, func(all []func()) ([]struct{}, error) {
		for _, do := range all {
			do()
		}
		return make([]struct{}, len(all)), nil
	})}
}

// inTurn runs do alone. A mutex would be handed from one caller to the next, and on a busy host each of them waits for a core.
func (o *offers) inTurn(do func()) {
	_, _ = o.turns.Do(context.Background(), do, 1) // the queue has no limit, and nothing fails
}

// get, put and age are called only in turn.

func (o *offers) get(id vault.ChunkID) (k known, found bool) {
	if k, found = o.newer.get(id); !found {
		k, found = o.older.get(id)
	}
	return k, found
}

func (o *offers) put(id vault.ChunkID, k known) {
	if o.newer.size() >= generationChunks {
		o.age()
	}
	if o.newer == nil {
		o.newer = newGeneration(o.older.size())
		o.filled.Ring()
	}
	o.newer.put(id, k)
}

func (o *offers) age() {
	o.older, o.newer = o.newer, nil
	if o.older != nil {
		o.filled.Ring()
	}
}

func (o *offers) keepFresh(ctx context.Context) {
	for o.filled.Wait(ctx) && pace.Sleep(ctx, generationTime) {
		o.inTurn(o.age)
	}
}

// inUse reports whether this node has acted as a hub lately.
func (o *offers) inUse() (used bool) {
	o.inTurn(func() { used = o.newer != nil || o.older != nil })
	return used
}

// lookUp answers for the chunks that were offered lately, and returns the others.
func (o *offers) lookUp(ids []byte) (out answers, rest share) {
	out, rest = newAnswers(len(ids)/idBytes), newShare(len(ids)/idBytes, idBytes)
	o.inTurn(func() {
		for i, id := range opLookup.each(ids) {
			if k, _ := o.get(vault.ChunkID(id)); k.standing == read {
				rest.add(id, i)
			} else {
				out.set(i, k.status(), k.ref, k.winningSlots)
			}
		}
	})
	return out, rest
}

// note remembers what the owners said, so that an offer need not ask them again.
// It overrules them about a chunk that has been offered meanwhile, of which they may know only a loser.
func (o *offers) note(ids []byte, got answers) {
	o.inTurn(func() {
		for i, id := range opLookup.each(ids) {
			if k, _ := o.get(vault.ChunkID(id)); k.standing != read {
				got.set(i, k.status(), k.ref, k.winningSlots)
			} else if got.status(i) != unreached {
				o.put(vault.ChunkID(id), known{ref: got.ref(i), standing: read})
			}
		}
	})
}

// unknown returns the IDs of the rows whose chunks the hub does not remember.
func (o *offers) unknown(kind op, rows []byte) (ids []byte) {
	o.inTurn(func() {
		for _, row := range kind.each(rows) {
			if _, found := o.get(vault.ChunkID(row)); !found {
				ids = append(ids, row[:idBytes]...)
			}
		}
	})
	return ids
}

// offer takes rows of opAdd or opReplace, and answers with the ref that came first.
func (o *offers) offer(kind op, rows []byte) answers {
	out := newAnswers(len(rows) / kind.rowBytes())
	o.inTurn(func() {
		for i, row := range kind.each(rows) {
			k, _ := o.get(vault.ChunkID(row))
			if k.ref.IsZero() || kind == opReplace && k.ref == refAt(row[pairBytes:]) {
				if !k.ref.IsZero() {
					k.ousted = tagOf(k.ref)
				}
				k.ref, k.winningSlots, k.standing = refAt(row[idBytes:]), 0, offered
				o.put(vault.ChunkID(row), k)
			}
			out.set(i, k.status(), k.ref, k.winningSlots)
		}
	})
	return out
}

// record takes the results of offers.
func (o *offers) record(rows []byte) {
	o.inTurn(func() {
		for _, row := range opRecord.each(rows) {
			id, ref := vault.ChunkID(row), refAt(row[idBytes:])
			k, _ := o.get(id)
			switch result := resultOf(row); {
			case result == lostRace:
			case ref != k.ref && tagOf(ref) == k.ousted: // its sender has stalled, and knows nothing of the replacement
			case result != rivalWon:
				o.put(id, known{ref, result, won, k.ousted})
			case k.standing != won: // a later winner may have replaced the rival
				o.put(id, known{ref, 0, won, k.ousted})
			}
		}
	})
}

// forget takes rows of opDrop.
func (o *offers) forget(rows []byte) {
	o.inTurn(func() {
		for _, row := range opDrop.each(rows) {
			if k, _ := o.get(vault.ChunkID(row)); k.ref == refAt(row[idBytes:]) {
				o.newer.drop(vault.ChunkID(row))
				o.older.drop(vault.ChunkID(row))
			}
		}
	})
}
