package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// RecordRehearsal tells one site's cell 0 the result of a rehearsal. It may be repeated.
var RecordRehearsal = wire.NewMethod[Rehearsal, Empty]("rehearsal.record", vault.RoleRestore, wire.Ordinary)

// Passed reports whether every source was read whole, and those that the deadline covers in time.
func (r *Rehearsal) Passed() bool { return r.Failed == 0 && r.DueTook <= r.Deadline }

// Failures returns the failures that stand at a site whose last result is r, newest first. r may be nil.
func (r *Rehearsal) Failures() []*Rehearsal {
	if r == nil || r.Passed() {
		return r.GetStanding()
	}
	return append([]*Rehearsal{r}, r.Standing...)
}
