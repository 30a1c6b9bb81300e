package catalog

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// These are the steps by which a parked backup is committed. See parked.go.

// expectNonce names the parts of a parked backup's refset at the twin.
const expectNonce = 1<<64 - 2

// ToExpect returns the commands that the twin must log, in order, before it takes a parked backup's packs and key.
// The last one's result is the twin's Upload. It fails as NotFound only if the twin has logged the upload's abort.
func ToExpect(b *Backup, parts [][]byte, level vault.Level) []*Command {
	ahead, refs := Staged(b.ID(), expectNonce, parts)
	if len(ahead) > 0 { // parts need an open upload. The batch hides a refusal, which the last command repeats
		ahead = slices.Insert(ahead, 0, BatchOf([]*Command{ToJoin(&Upload{Id: b.Id, Source: b.Source})}))
	}
	expect := &Expect{Source: b.Source, Refs: refs}
	if level >= vault.ProofLevel {
		expect.HighestOrder = b.highestOrder()
	}
	return append(ahead, &Command{Id: b.Id, Op: &Command_Expect{Expect: expect}})
}

// expect logs the refs as a last checkpoint. Those that are then claimed under its epoch stay for as long as the upload
// is open: the next cycle can only condemn them, and each later one marks them (R12).
func (m *machine) expect(id vault.BackupID, c *Expect) ([]byte, error) {
	if Ended(m, id) && FateOf(m, id) == NeverCommitted {
		return nil, NoSuchUpload(id)
	}
	if Ended(m, id) {
		return nil, vault.Errorf(vault.Unavailable, "the other site has committed or erased backup %s already", id)
	}
	u := cmp.Or(GetUpload(m, id), &Upload{Id: id[:], Source: c.GetSource()})
	if u.Expected {
		return encode(u), nil
	}
	parts, err := m.gather(id, c.GetRefs())
	if err != nil {
		return nil, err
	}
	u.Expected, m.meta.order = true, max(m.meta.order, c.GetHighestOrder())
	m.addCheckpoint(u, parts)
	return m.putUpload(u), nil
}

// ToUnpark returns the command that logs a parked backup's commit.
func ToUnpark(id vault.BackupID, c *Unpark) *Command {
	return &Command{Id: id[:], Op: &Command_Unpark{Unpark: c}}
}

func (m *machine) unpark(id vault.BackupID, c *Unpark) error {
	b := GetParked(m, id)
	switch {
	case c.GetTwinsWrap() == nil:
		return malformed("unpark")
	case b == nil:
		return nil // a repeat, or it has been erased
	case b.AwaitsOfficer() || GetIntent(m, id) != nil:
		return vault.Errorf(vault.Busy, "parked backup %s is being erased, or waits for an officer", id)
	}
	parts := b.EncodedRefs(m)
	commit := &Commit{Once: c.Once, Backup: b}
	if !b.Parking.Once {
		commit.Waived = uint32(AnyName)
	}
	if err := m.admission(&applicant{byUnparking, &Upload{Id: b.Id, Source: b.Source}, commit, parts}); err != nil {
		return err
	}
	b.Wraps[m.at.Site.Other()], b.Unparked, b.Clashes = c.TwinsWrap, c.Date, c.Clashes
	b.Keep, b.Lock = NewPeriod(c.Date, b.Parking.Keep), NewPeriod(c.Date, b.Parking.Lock)
	if c.Clocks != nil {
		m.place(b, c.Date, c.Clocks)
	} else {
		m.correctDate(b, c.Date)
	}
	m.add(id, b, parts)
	m.putIntent(id, &Intent{Action: Action_COMMIT, Sequence: FirstSequence})
	if b.Clashes {
		m.record(&Event{
			Date: c.Date, Action: "name-clash", By: b.Parking.Caller.GetName(), Backup: b.Id, Source: b.Source,
			Detail: "it was parked to be saved once, and another backup has other bytes under its name",
		})
	}
	return nil
}

// correctDate is what releases up to 0.6.0 did instead of place. Their commands must replay as they did.
func (m *machine) correctDate(b *Backup, today int64) {
	latest := today - Since(m, m.meta.now(), b.Made).Milliseconds()
	if b.Created <= latest+dateSlack {
		return
	}
	b.Created, b.Order = latest, uint64(max(latest, 0))*1000
	var after []byte
	for id := range idsIn(b.Parking.Follows) {
		if earlier := liveBackup(m, id); earlier != nil {
			after = earlier.Position()
		}
	}
	for next := range positions(m, b.Source, after) {
		b.Order = min(b.Order, numberIn(next)-1)
		break
	}
	b.Order = max(b.Order, numberIn(after)+1)
}
