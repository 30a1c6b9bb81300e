package catalog

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// sourceHoldRecheck is how long an expiry that a source's hold has refused waits to be tried again.
const sourceHoldRecheck = time.Minute

// GetSourceHolds returns this cell's copy of the holds on whole sources, or nil if there never was one.
func GetSourceHolds(r rsm.Reader) *SourceHolds { return decode[SourceHolds](r.Get(holdsTable.key())) }

func (m *machine) setSourceHolds(holds *SourceHolds) {
	before := GetSourceHolds(m)
	if holds.GetRevision() <= before.GetRevision() {
		return
	}
	known := map[uint64]bool{}
	for _, hold := range before.GetHolds() {
		known[holdDigest(hold)] = true
	}
	next := &SourceHolds{Revision: holds.Revision, Holds: holds.Holds, TakenOver: holds.TakenOver}
	for _, hold := range holds.Holds {
		digest := holdDigest(hold)
		if holds.CatchingUp && !known[digest] || slices.Contains(before.GetLate(), digest) {
			next.Late = append(next.Late, digest)
		}
	}
	m.Set(holdsTable.key(), encode(next))
	m.at.Emit(timerEvent) // a release may have made backups due
}

// ToSetSourceHolds returns the command that logs a revision of the holds on sources. A cell that is catching up
// may still list backups that were lawfully removed before a new hold was placed, so the guard passes over that hold.
func ToSetSourceHolds(revision uint64, holds []*api.Hold, catchingUp bool) *Command {
	set := &SourceHolds{Revision: revision, Holds: holds, CatchingUp: catchingUp}
	return &Command{Op: &Command_SourceHolds{SourceHolds: set}}
}

// noteCaughtUp lets the guard go by all the holds on sources, once the cell has all of its twin's removals.
func (m *machine) noteCaughtUp() {
	if holds := GetSourceHolds(m); len(holds.GetLate()) > 0 {
		holds.Late = nil
		m.Set(holdsTable.key(), encode(holds))
	}
}

// On returns the holds that cover a source.
func (h *SourceHolds) On(source string) (holds []*api.Hold) {
	for _, hold := range h.GetHolds() {
		if policy.Matches([]string{hold.Sources}, source) {
			holds = append(holds, hold)
		}
	}
	return holds
}

// checkOtherHolds judges a removal by the holds that are not in the backup's record.
func checkOtherHolds(r rsm.Reader, b *Backup, in *Intent) (refusal *Refusal) {
	all := GetHolds(r)
	if lone := all.lone[b.ID()]; len(lone) > 0 {
		refusal = Refused(vault.Locked, "backup %s is under the legal hold %q", b.ID(), lone[0].Name)
		refusal.Wait = int64(sourceHoldRecheck)
	} else if holds := all.On(b.Source); len(holds) > 0 {
		refusal = Refused(vault.Locked, "backup %s is under the legal hold %q, which covers its whole source", b.ID(), holds[0].Name)
		refusal.Wait = int64(sourceHoldRecheck)
	} else if all.GetRevision() < in.HoldsRevision {
		refusal = Refused(vault.Unavailable, "backup %s was not changed: its cell has yet to learn of a change to the holds on sources", b.ID())
		refusal.Wait = int64(time.Second)
	}
	return refusal
}
