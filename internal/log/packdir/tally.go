package packdir

import (
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// The directory sums the packs that IDs gives, so that a cell which starts need not read all of its twin's (R16).

var (
	tallied = tally.Progress(key(tallyTable, []byte{'t'}))
	// A range is about four minutes. Each site's cleanup removes packs in its own time, and spoils the likeness of their ranges meanwhile.
	idRanges = tally.Ranges{Prefix: key(tallyTable, []byte{'i'}), Bits: 18}
)

// retally follows a change to a record.
func (d *directory) retally(id []byte, was, is bool) {
	if was == is || !tallied.Covers(d.store, id) {
		return
	}
	change := tally.Of(id)
	if was {
		change = change.Negated()
	}
	tally.AddTo(d.store, idRanges.Key(idRanges.Of(id)), change)
}

func (d *directory) tallyMore() {
	tallied.Step(d.store, key(packTable, nil), func(id, record []byte) {
		p := new(Pack)
		if mustRead(p.UnmarshalVTUnsafe(record)); p.share().copyable {
			tally.AddTo(d.store, idRanges.Key(idRanges.Of(id)), tally.Of(id))
		}
	})
}

// Tallied reports whether the sums cover every record.
func Tallied(r rsm.Reader) bool { return tallied.Done(r) }

// IDDigests returns what the twin needs to tell which of IDs it need not read, if this site's records are summed.
func IDDigests(r rsm.Reader) (_ tally.Copy, ok bool) {
	return tally.Copy{Ranges: idRanges, State: r}, Tallied(r)
}
