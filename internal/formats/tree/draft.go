package tree

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// draftPack is no pack's ID: no cluster has that many cells.
var draftPack = vault.PackID(bytes.Repeat([]byte{0xff}, len(vault.PackID{})))

// DraftRef stands for the ref that a backup's nth new chunk has yet to get.
func DraftRef(n int) vault.Ref { return vault.Ref{Pack: draftPack, Slot: uint16(n)} }

func isDraftRef(ref vault.Ref) bool { return ref.Pack == draftPack || ref.Pack == draftNodePack }

// maxHeldWeight bounds the memory of a draft's nodes, and that of the nodes which they replace.
const maxHeldWeight = 12 << 20

// errNoDraft is for a tree that may be sound, but takes too much memory or leaves something that is new unused.
var errNoDraft = vault.Errorf(vault.Stale, "the tree cannot be completed from a draft")

// Draft is a tree whose new chunks and new nodes have no refs yet. It may point to stored nodes too.
// Parse it, Prove what came of the earlier tree, Survey it, and then Complete it.
type Draft struct {
	// Summary leaves out the new chunks and nodes.
	Summary
	held
	keys []byte // of the new chunks, end to end
	// uses counts the ways from the root to each new chunk and node.
	uses refset.Tally
	// placed has the new chunks' refs, as far as they are known.
	placed []vault.Ref
}

const keySize = len(vault.ChunkKey{})

// ParseDraft checks each new node by itself. One may point to the new chunks, under their own keys, and to
// the nodes before it. The last is the root. The keys lie end to end.
func ParseDraft(nodes [][]byte, keys []byte) (*Draft, error) {
	if len(nodes) == 0 || len(nodes) > vault.MaxSlots {
		return nil, damaged(errShape)
	}
	d, weight := &Draft{held: held{drafts: make([]*parsed, 0, len(nodes))}, keys: keys}, 0
	for _, raw := range nodes {
		n, err := parseAny(raw)
		if err != nil {
			return nil, err
		}
		sound := true
		n.eachPointer(func(p *vault.Pointer, toNode bool) { sound = sound && d.admits(p, toNode) })
		if !sound {
			return nil, damaged(errContent)
		}
		if weight += n.weight(); weight > maxHeldWeight {
			return nil, errNoDraft
		}
		d.drafts = append(d.drafts, n)
	}
	return d, nil
}

func (d *Draft) admits(p *vault.Pointer, toNode bool) bool {
	switch n := int(p.Ref.Slot); p.Ref.Pack {
	case draftPack:
		return !toNode && n < d.chunks() && d.key(n) == p.Key
	case draftNodePack:
		return toNode && n < len(d.drafts)
	}
	return true
}

func (d *Draft) chunks() int              { return len(d.keys) / keySize }
func (d *Draft) key(n int) vault.ChunkKey { return vault.ChunkKey(d.keys[n*keySize:]) }

// Len returns how many nodes are new.
func (d *Draft) Len() int { return len(d.drafts) }

func (d *Draft) root() vault.Pointer {
	return vault.Pointer{Ref: DraftNodeRef(d.Len() - 1), Size: uint32(len(d.drafts[d.Len()-1].raw))}
}

// Prove takes plain nodes that a client says are of an earlier tree, whose root is trusted. It keeps those to which
// a chain of keys leads from that root, so that they need not be read. A node that is left out costs only that read.
func (d *Draft) Prove(root vault.Pointer, nodes [][]byte, keyOf func([]byte) vault.ChunkKey) {
	offered := make(map[vault.ChunkKey][]byte, len(nodes))
	for _, raw := range nodes {
		offered[keyOf(raw)] = raw
	}
	d.proved = make(map[vault.Pointer]*parsed, len(nodes))
	for reached, weight := []vault.Pointer{root}, 0; len(reached) > 0 && weight < maxHeldWeight; {
		p := reached[len(reached)-1]
		reached = reached[:len(reached)-1]
		raw := offered[p.Key]
		delete(offered, p.Key)
		if raw == nil {
			continue
		}
		n, err := parseAny(raw)
		if err != nil {
			continue
		}
		d.proved[p], weight = n, weight+n.weight()
		n.eachPointer(func(p *vault.Pointer, toNode bool) {
			if toNode && offered[p.Key] != nil {
				reached = append(reached, *p)
			}
		})
	}
}

// Earlier is a stored tree with its summary, whose Repeats are nil unless they were stored.
type Earlier struct {
	Root vault.Pointer
	Summary
}

// Survey checks the whole tree as Surveyor's does, and that it uses all that is new. It goes by the difference from
// an earlier tree, whose summary it uses up, only if that tree's repeats are known. vet is not asked about what is new.
func (d *Draft) Survey(ctx context.Context, vet Vet, earlier Earlier, fetch Fetch) (_ Surveyed, err error) {
	v := Surveyor{held: &d.held, Vet: func(ref vault.Ref) error {
		if isDraftRef(ref) || vet == nil {
			return nil
		}
		return vet(ref)
	}}
	fetch = d.around(fetch)
	if earlier.Repeats != nil {
		d.Summary, err = v.Resurvey(ctx, d.root(), earlier.Root, earlier.Summary, fetch)
	} else {
		d.Summary, err = v.Survey(ctx, d.root(), fetch)
	}
	if err != nil {
		return Surveyed{}, err
	}
	d.uses = d.tally().Take(draftPack, draftNodePack)
	if d.uses.Refs[draftPack].Len() != d.chunks() || d.uses.Refs[draftNodePack].Len() != d.Len() {
		return Surveyed{}, errNoDraft
	}
	return Surveyed{Root: d.root(), Refs: d.Refs, Fetch: fetch, Draft: d, held: &d.held}, nil
}

// Lend lets a stored tree be read from the nodes that have been proved.
func (d *Draft) Lend(to *Surveyed) { to.Fetch, to.held = d.around(to.Fetch), &d.held }

// Completed is a draft's new nodes, once all that is new has its ref.
type Completed struct {
	// Plain and Pointers are in the draft's order, so the root is last.
	Plain    [][]byte
	Pointers []vault.Pointer
	// Repeats is of the whole tree.
	Repeats refset.Repeats
}

// Complete follows Survey. It may be called again with other refs. A new chunk's ref may be one that the tree has elsewhere.
func (d *Draft) Complete(chunks, nodes []vault.Ref, keyOf func([]byte) vault.ChunkKey) (Completed, error) {
	d.placed = slices.Clone(chunks)
	known, done := Completion{Chunks: chunks, Nodes: make([]vault.Pointer, 0, d.Len())}, Completed{Plain: make([][]byte, d.Len())}
	for i, n := range d.drafts {
		plain, err := known.complete(n)
		if err != nil {
			return Completed{}, err
		}
		done.Plain[i], known.Nodes = plain, append(known.Nodes, vault.Pointer{Ref: nodes[i], Key: keyOf(plain), Size: uint32(len(plain))})
	}
	done.Pointers = known.Nodes
	var err error
	done.Repeats, err = d.repeatsWith(chunks, nodes)
	return done, err
}

// repeatsWith counts the uses of the new chunks and nodes under their refs.
func (d *Draft) repeatsWith(chunks, nodes []vault.Ref) (refset.Repeats, error) {
	if d.Repeats == nil {
		return nil, nil
	}
	whole, copied := refset.Tally{Refs: refset.Set{}, Repeats: maps.Clone(d.Repeats)}, map[vault.PackID]bool{}
	for drafted, refs := range map[vault.PackID][]vault.Ref{draftPack: chunks, draftNodePack: nodes} {
		for n, ref := range refs {
			if !copied[ref.Pack] {
				copied[ref.Pack] = true
				whole.CopyPack(d.tally(), ref.Pack)
			}
			if err := whole.Add(ref.Pack, []uint16{ref.Slot}, d.uses.Count(vault.Ref{Pack: drafted, Slot: uint16(n)})); err != nil {
				return nil, err
			}
		}
	}
	return whole.Repeats, nil
}

// Locate tells a draft that is being compared where the cluster has its new chunks, as an upload would have found out.
// lookUp returns a ref or zero for each. It is called only if the draft has not been told before.
func (d *Draft) Locate(lookUp func([]vault.ChunkID) []vault.Ref) {
	if d.placed != nil || d.chunks() == 0 {
		return
	}
	ids := make([]vault.ChunkID, d.chunks())
	for n := range ids {
		ids[n] = new(d.key(n)).ID()
	}
	d.placed = lookUp(ids)
}

// resolve returns a new chunk's ref if that is known, and any other as it is.
func (d *Draft) resolve(ref vault.Ref) vault.Ref {
	if d != nil && ref.Pack == draftPack && int(ref.Slot) < len(d.placed) {
		return d.placed[ref.Slot]
	}
	return ref
}

var errNotHeld = vault.Errorf(vault.Unavailable, "a node did not come with the draft")

// NewBeyond counts what the draft has beyond a baseline. It reads nothing, and fails if it would have to.
// Until the draft is complete, a new chunk counts unless the baseline has its key.
func (d *Draft) NewBeyond(b Baseline) (Novelty, error) {
	unread := d.around(func(context.Context, []vault.Pointer) ([][]byte, error) { return nil, errNotHeld })
	return Surveyed{Root: d.root(), Fetch: unread, Draft: d, held: &d.held}.beyond(context.Background(), b, nil)
}
