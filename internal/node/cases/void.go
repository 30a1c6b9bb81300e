package cases

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// An opening or a closing is tentative at the first site until that has heard that the second has it, which comes before
// the client does. If the first site runs without it meanwhile it is void, and disks that return with it take it back (R18).

// nameOf is a deposit's name for an opening or a closing.
func nameOf(change *api.Case) []byte {
	raw, _ := (&api.Case{Reference: change.Reference, Nonce: change.Nonce, Closed: change.Closed}).MarshalVT() // no field can fail
	return raw
}

func namedIn(d *escrow.Deposit) *api.Case {
	c := new(api.Case)
	_ = c.UnmarshalVT(d.Name) // nameOf wrote it
	return c
}

// Made reports whether the log has a deposit's change.
func Made(r rsm.Reader, d *escrow.Deposit) bool {
	change := namedIn(d)
	c, err := get(r, change.Reference)
	return err == nil && includes(c, change) && (change.Closed == 0 || c.Closed != 0 && c.Closed == change.Closed)
}

// takeBack undoes a case's tentative change if that has the key, and forwards nothing that has.
func takeBack(store rsm.Writer, reference string, key uint64) {
	var doomed [][]byte
	for entry, raw := range rsm.ScanPrefix(store, outboxPrefix) {
		if change, err := decode(raw); err == nil && change.Tentative == key {
			doomed = append(doomed, bytes.Clone(entry))
		}
	}
	switch c, err := get(store, reference); {
	case err != nil || c.Tentative != key:
	case c.Closed != 0:
		c.Closed, c.ClosedBy, c.Tentative = 0, "", 0
		raw, _ := encode(c) // no field can fail
		store.Set(caseKey(reference), raw)
	default:
		doomed = append(doomed, caseKey(reference))
		for _, prefix := range [][]byte{namesPrefix(reference), reservePrefix(reference), backupsPrefix(reference)} {
			for entry := range rsm.ScanPrefix(store, prefix) {
				doomed = append(doomed, bytes.Clone(entry))
			}
		}
	}
	for _, entry := range doomed {
		store.Delete(entry)
	}
}
