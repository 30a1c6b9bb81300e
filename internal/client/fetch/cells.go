package fetch

import (
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// earnBytes is how much a job must want of one cell to repay a connection to it.
const earnBytes = 2 << 20

// span is the chunks of one call.
type span struct {
	count int
	bytes uint64
}

// firstCall returns as many of the sorted wants as one call should take. A cell that has stripeBytes of them
// gets calls of its own, which can go straight to it. A gateway gathers the crumbs from the others.
func firstCall(wants []Want) (call span) {
	for call.count < len(wants) && call.bytes < callBytes {
		next := firstOfCell(wants[call.count:])
		alone := next.bytes >= stripeBytes
		if alone && call.count == 0 {
			return next
		} else if alone {
			break
		}
		call = span{call.count + next.count, call.bytes + next.bytes}
	}
	return call
}

// firstOfCell is firstCall within the first want's cell.
func firstOfCell(wants []Want) (call span) {
	for i, want := range wants {
		samePack := i > 0 && want.Ref.Pack == wants[i-1].Ref.Pack
		full := call.bytes >= packCallBytes || call.bytes >= callBytes && !samePack
		if full || want.Ref.Pack.Cell() != wants[0].Ref.Pack.Cell() {
			break
		}
		call = span{i + 1, call.bytes + uint64(want.Size)}
	}
	return call
}

// demand counts the bytes that a job has wanted of each cell in large calls.
type demand struct {
	mu    sync.Mutex
	bytes map[vault.CellID]uint64
}

// add counts a call, and reports whether it should go straight to its chunks' cell.
func (d *demand) add(refs []vault.Ref, bytes uint64) (direct bool) {
	cell := refs[0].Pack.Cell()
	if slices.ContainsFunc(refs, func(ref vault.Ref) bool { return ref.Pack.Cell() != cell }) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bytes == nil {
		d.bytes = map[vault.CellID]uint64{}
	}
	d.bytes[cell] += bytes
	return d.bytes[cell] >= earnBytes
}

func (d *demand) of(cell vault.CellID) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bytes[cell]
}
