package record

import (
	"cmp"
	"hash/fnv"
	"slices"
)

// A Vector is never changed once it is made, and nil is the empty one.

func compareWriters(a, b *Dot) int {
	return cmp.Or(cmp.Compare(a.GetKind(), b.GetKind()), cmp.Compare(a.GetWriter(), b.GetWriter()))
}

func compareDots(a, b *Dot) int {
	return cmp.Or(compareWriters(a, b), cmp.Compare(a.GetCount(), b.GetCount()))
}

// Has reports whether the vector includes a write.
func (v *Vector) Has(dot *Dot) bool {
	at, found := slices.BinarySearchFunc(v.GetDots(), dot, compareWriters)
	return found && v.Dots[at].GetCount() >= dot.GetCount()
}

// Covers reports whether the vector includes every write of another.
func (v *Vector) Covers(other *Vector) bool {
	return !slices.ContainsFunc(other.GetDots(), func(dot *Dot) bool { return !v.Has(dot) })
}

// Equal reports whether two vectors include the same writes.
func (v *Vector) Equal(other *Vector) bool { return v.Covers(other) && other.Covers(v) }

// With returns the vector that includes some further writes.
func (v *Vector) With(dots ...*Dot) *Vector {
	all := slices.Concat(v.GetDots(), dots)
	slices.SortFunc(all, func(a, b *Dot) int {
		return cmp.Or(compareWriters(a, b), cmp.Compare(b.GetCount(), a.GetCount()))
	})
	return &Vector{Dots: slices.CompactFunc(all, func(a, b *Dot) bool { return compareWriters(a, b) == 0 })}
}

// Only returns the part of the vector that is about some kinds.
func (v *Vector) Only(wanted func(Kind) bool) *Vector {
	part := new(Vector)
	for _, dot := range v.GetDots() {
		if wanted(Kind(dot.GetKind())) {
			part.Dots = append(part.Dots, dot)
		}
	}
	return part
}

// Of returns the part of the vector that is about one kind.
func (v *Vector) Of(kind Kind) *Vector { return v.Only(func(k Kind) bool { return k == kind }) }

// Digest tells the vector from any other. It is 0 for the empty one.
func (v *Vector) Digest() uint64 {
	if len(v.GetDots()) == 0 {
		return 0
	}
	raw, _ := v.MarshalVT() // no field can fail
	hash := fnv.New64a()
	hash.Write(raw)
	return hash.Sum64() | 1
}
