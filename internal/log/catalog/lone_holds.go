package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// One site may take a legal hold alone (R26). That is safe, since every removal needs both sites, and each judges it
// by its own holds. Such a lone hold is a row beside the ordinary ones, which only moves forward:
//
//	UNCOPIED --the twin logs it--> COPIED --an ordinary hold has taken its place--> ENDED
//
// For example, west holds backup X while the link is cut. When it is mended, west sends the row to east, X's home.
// East's leader places the same hold by the steps of R5, and each site ends its row as it enacts that.
// A release then works as for any hold. An ended row is remembered for good, so that no late copy brings the hold back.

const loneHoldTable table = 'G'

// MaxLoneHolds bounds those that one cell takes, so that all fit in a few commands.
const MaxLoneHolds = 4096

// HoldsPerCommand keeps a command, with the longest reasons, within an entry of the log.
const HoldsPerCommand = 64

// The first byte of a key in the table.
const inForce, ended, seenByRelease = 'f', 'e', 'r'

// Digest tells the hold from any other.
func (h *LoneHold) Digest() uint64 { return holdDigest(h.Hold) }

func (h *LoneHold) key(part byte) key {
	return append(append(loneHoldTable.key(), part), h.Backup...).u64(h.Digest())
}

// GetLoneHolds returns those that have not ended.
func GetLoneHolds(r rsm.Reader) (holds []*LoneHold) {
	if GetAloneTotals(r).Holds == 0 {
		return nil
	}
	for _, raw := range values(r, append(loneHoldTable.key(), inForce)) {
		holds = append(holds, decode[LoneHold](raw))
	}
	slices.SortStableFunc(holds, func(a, b *LoneHold) int { return cmp.Compare(a.Hold.Placed, b.Hold.Placed) })
	return holds
}

// Holds is all the holds of a cell that are not in its backups' records.
type Holds struct {
	// SourceHolds has the lone ones too.
	*SourceHolds
	lone map[vault.BackupID][]*api.Hold
}

// GetHolds reads them.
func GetHolds(r rsm.Reader) *Holds {
	return withLoneHolds(r, cmp.Or(GetSourceHolds(r), new(SourceHolds)))
}

func withLoneHolds(r rsm.Reader, onSources *SourceHolds) *Holds {
	all := &Holds{onSources, map[vault.BackupID][]*api.Hold{}}
	for _, h := range GetLoneHolds(r) {
		for id := range idsIn(h.Backup) {
			all.lone[id] = append(all.lone[id], h.Hold)
		}
		if len(h.Backup) == 0 && !slices.Contains(onSources.TakenOver, h.Digest()) {
			onSources.Holds = append(onSources.Holds, h.Hold)
		}
	}
	return all
}

// Of returns every hold that covers a backup.
func (h *Holds) Of(b *Backup) []*api.Hold {
	return slices.Concat(b.Holds, h.lone[b.ID()], h.On(b.Source))
}

// Listing is the backup's, with all of those.
func (h *Holds) Listing(b *Backup) *api.Backup {
	listing := b.Listing()
	listing.Holds = h.Of(b)
	return listing
}

// MayCover reports whether Of may give more for one of a source's backups than its record has.
func (h *Holds) MayCover(source string) bool { return len(h.lone) > 0 || len(h.On(source)) > 0 }

// HasLone reports whether a backup has a lone hold of a name.
func (h *Holds) HasLone(id vault.BackupID, name string) bool {
	return slices.ContainsFunc(h.lone[id], func(hold *api.Hold) bool { return hold.Name == name })
}

// heldAlone reports whether a lone hold covers a backup, which may be nil.
func heldAlone(r rsm.Reader, b *Backup) bool {
	if b == nil || GetAloneTotals(r).Holds == 0 {
		return false
	}
	lone := withLoneHolds(r, &SourceHolds{TakenOver: GetSourceHolds(r).GetTakenOver()})
	return len(lone.lone[b.ID()])+len(lone.On(b.Source)) > 0
}

// RemovalsUnderWay returns the backups that a hold covers, and whose removals one site has logged and the other may have.
func RemovalsUnderWay(r rsm.Reader, h *LoneHold) (ids [][]byte) {
	covers := func(id vault.BackupID, source string) bool {
		if len(h.Backup) > 0 {
			return bytes.Equal(id[:], h.Backup)
		}
		return source == "" || policy.Matches([]string{h.Hold.Sources}, source) // some tombstones name no source
	}
	for _, o := range Intents(r, math.MaxInt) {
		if o.Intent.Action.removes() && !o.Intent.Decided && covers(o.ID, changeable(r, o.ID).GetSource()) {
			ids = append(ids, o.ID[:])
		}
	}
	for id := range idsIn(Doubts(r, math.MaxInt/idSize)) {
		if doubt := doubtOf(r, id); bytes.HasPrefix(doubt, removalInDoubt) && covers(id, leavingRow(doubt).GetSource()) {
			ids = append(ids, id[:])
		}
	}
	return ids
}

func (h *LoneHold) wellFormed() bool {
	return h.GetHold() != nil && (len(h.Backup) == idSize && h.Hold.Sources == "" || len(h.Backup) == 0 && h.Hold.Sources != "")
}

// beside returns the holds, lone or not, that stand on this one's backup. For a hold on sources, it returns all such.
func (h *LoneHold) beside(r rsm.Reader) []*api.Hold {
	all := GetHolds(r)
	for id := range idsIn(h.Backup) {
		return slices.Concat(lastingHolds(r, id, changeable(r, id)), all.lone[id])
	}
	return all.Holds
}

// Standing returns a hold that has this one's name and subject, lone or not, or nil. Of several, it is the same officer's last.
func (h *LoneHold) Standing(r rsm.Reader) (standing *api.Hold) {
	for _, hold := range Namesakes(h.beside(r), h.Hold) {
		if standing == nil || h.Hold.Distinct && hold.PlacedBy == h.Hold.PlacedBy {
			standing = hold
		}
	}
	return standing
}

// repeats reports whether the hold asks again for a lone one that stands, which may be nil.
// Another officer's is not the same, since she could release it with nobody's approval.
func (h *LoneHold) repeats(r rsm.Reader, standing *api.Hold) bool {
	if standing == nil || h.Hold.Distinct && standing.PlacedBy != h.Hold.PlacedBy {
		return false
	}
	return h.isLone(r, standing)
}

// renews reports whether the hold is a new placing even beside a lone one of its name.
// The other site may have taken over a hold on sources, and released it, while the row here is still in force.
// One on a backup cannot be released until both sites have ended their rows.
func (h *LoneHold) renews() bool { return len(h.Backup) == 0 && h.Hold.Distinct }

// endRenewed ends the same officer's earlier rows, whose place a new one takes. So repeats use up no room.
// A row that the twin is known to have stays, since that copy would outlast the loss of this site.
func (m *machine) endRenewed(h *LoneHold) {
	for _, old := range GetLoneHolds(m) {
		same := old.Hold.Sources == h.Hold.Sources && old.Hold.Name == h.Hold.Name && old.Hold.PlacedBy == h.Hold.PlacedBy
		if same && old.Hold.Placed < h.Hold.Placed && old.State == LoneState_UNCOPIED {
			old.State = LoneState_ENDED
			m.mergeHold(old)
		}
	}
}

// isLone reports whether a hold that stands beside this one is a lone one too.
func (h *LoneHold) isLone(r rsm.Reader, standing *api.Hold) bool {
	return r.Get((&LoneHold{Backup: h.Backup, Hold: standing}).key(inForce)) != nil
}

// check returns why the hold would be refused with both sites up, unless it repeats a lone one.
// A hold of its name is no reason if the other site may have released that.
func (h *LoneHold) check(r rsm.Reader) error {
	if h.repeats(r, h.Standing(r)) {
		return nil
	}
	beside := h.beside(r)
	for _, namesake := range Namesakes(beside, h.Hold) {
		if h.renews() || !h.isLone(r, namesake) {
			beside[slices.Index(beside, namesake)] = new(api.Hold) // it still takes room
		}
	}
	for id := range idsIn(h.Backup) {
		return checkNewHold(id, beside, h.Hold).Err()
	}
	return CheckNewSourceHold(beside, h.Hold)
}

// holdAlone takes a client's hold. A repeat of a lone one succeeds, so that it finishes a hold that had reached only some cells.
func (m *machine) holdAlone(t *api.Ticket, h *LoneHold) error {
	if !h.wellFormed() || t == nil {
		return malformed("hold")
	}
	q := &requests.Request{Ticket: t}
	if repeat, err := q.Used(m); repeat || err != nil {
		return err
	}
	if err := q.Admit(m, int64(m.meta.runTime)); err != nil {
		return err
	}
	source := h.Hold.Sources
	for id := range idsIn(h.Backup) {
		b := cmp.Or(changeable(m, id), leavingRow(doubtOf(m, id)))
		if b == nil {
			return absent(m, id).Err()
		}
		source = b.Source
	}
	if err := h.check(m); err != nil && h.Hold.Distinct {
		return err
	}
	switch standing := h.Standing(m); {
	case h.repeats(m, standing) && h.renews():
		h.Hold.Placed = max(h.Hold.Placed, standing.Placed+1)
	case h.repeats(m, standing):
		q.Use(m)
		return nil
	case standing != nil && !h.Hold.Distinct:
		return vault.Errorf(vault.Failed, "there is already a hold named %q on that", h.Hold.Name)
	case GetAloneTotals(m).Holds >= MaxLoneHolds:
		return vault.Errorf(vault.Failed, "one site takes up to %d holds alone: hold whole sources", MaxLoneHolds)
	}
	q.Use(m)
	m.mergeHold(h)
	m.record(&Event{
		Date: h.Hold.Placed, Action: "hold-alone", By: h.Hold.PlacedBy, Backup: h.Backup, Source: source,
		Detail: fmt.Sprintf("%q: %s", h.Hold.Name, h.Hold.Reason),
	})
	return nil
}

// ToMergeHolds returns the command that brings a log's lone holds at least as far as these.
func ToMergeHolds(holds []*LoneHold) *Command {
	return &Command{Op: &Command_MergeHolds{MergeHolds: &LoneHolds{Holds: holds}}}
}

func (m *machine) mergeHolds(c *LoneHolds) ([]byte, error) {
	if slices.ContainsFunc(c.GetHolds(), func(h *LoneHold) bool { return !h.wellFormed() }) {
		return nil, malformed("holds")
	}
	for _, h := range c.GetHolds() {
		m.mergeHold(h)
	}
	return encode(c), nil
}

// mergeHold stores a lone hold, and leaves in it the state that it then has here.
func (m *machine) mergeHold(h *LoneHold) {
	stored := decode[LoneHold](m.Get(h.key(inForce)))
	h.State = max(h.State, stored.GetState())
	if h.HasEnded(m) || h.Superseded(m) {
		h.State = LoneState_ENDED
	}
	if stored != nil && stored.State == h.State {
		return
	}
	m.changeTotals(func(t *AloneTotals) {
		t.count(stored, -1)
		t.count(h, 1)
		if h.State == LoneState_UNCOPIED {
			t.stamp(h.Hold.Placed)
		}
	})
	if h.State == LoneState_ENDED {
		m.Delete(h.key(inForce))
		m.Set(h.key(ended), present)
		return
	}
	m.Set(h.key(inForce), encode(h))
	if h.State == LoneState_UNCOPIED && h.renews() {
		m.endRenewed(h)
	}
	m.at.Emit(aloneEvent)
}

// count adds a hold, which may be nil, to the totals, or with a sign of -1 takes it off.
func (t *AloneTotals) count(h *LoneHold, sign int64) {
	if h == nil || h.State == LoneState_ENDED {
		return
	}
	t.Holds += uint64(sign) // it wraps round
	if h.State == LoneState_UNCOPIED {
		t.UncopiedHolds += uint64(sign)
	}
}

// Superseded reports whether a lone hold's backup is gone, has had this very hold, or has one to which it gives way.
func (h *LoneHold) Superseded(r rsm.Reader) bool {
	if len(h.Backup) == 0 {
		return false
	}
	id := vault.BackupID(h.Backup)
	b := storedBackup(r, id)
	switch {
	case b == nil:
		return false
	case b.Gone != nil:
		return b.Gone.HeldBack == nil && !InDoubt(r, id)
	case h.Hold.Distinct:
		return b.hasHad(h.Hold)
	}
	return StandsAmong(h.Hold, lastingHolds(r, id, b)) || slices.Contains(b.Released, h.Digest())
}

// HasEnded reports whether this site has ended the hold's row.
func (h *LoneHold) HasEnded(r rsm.Reader) bool { return r.Get(h.key(ended)) != nil }

// Lost reports whether a log has no trace of a hold, although it has what the hold is on.
func (h *LoneHold) Lost(r rsm.Reader) bool {
	if h.HasEnded(r) || r.Get(h.key(inForce)) != nil {
		return false
	}
	for id := range idsIn(h.Backup) {
		return Kept(r, id) != nil && !h.Superseded(r)
	}
	return !slices.Contains(GetSourceHolds(r).GetTakenOver(), h.Digest())
}

// AwaitsOwnRecord reports whether a site must not end the hold on its twin's word. The twin ends its row when it decides
// the ordinary hold, and may lose that decision with its disks before the home has settled it. So the home goes by its own record.
// Only a release can have taken from that record the sign that the hold has ended.
func (h *LoneHold) AwaitsOwnRecord(r rsm.Reader, at vault.Site) bool {
	if len(h.Backup) != idSize || h.Superseded(r) {
		return false
	}
	id := vault.BackupID(h.Backup)
	b := liveBackup(r, id)
	return id.Home() == at && b != nil && (GetIntent(r, id) != nil || len(b.Released) == 0)
}

// lastingHolds returns the holds in a record, which may be nil, but for one whose release the twin may have decided.
func lastingHolds(r rsm.Reader, id vault.BackupID, b *Backup) []*api.Hold {
	return slices.DeleteFunc(slices.Clone(b.GetHolds()), GetIntent(r, id).releases)
}

// endSuperseded follows a change to a backup's holds.
func (m *machine) endSuperseded(id vault.BackupID) {
	for _, raw := range values(m, append(loneHoldTable.key(), inForce).id(id)) {
		m.mergeHold(decode[LoneHold](raw))
	}
}
