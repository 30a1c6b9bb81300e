package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/compare"
	"github.com/lockvault/lockvault/internal/node/group"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// FitsAGroup reports whether an unstored candidate is small enough for one.
func (b *Candidate) FitsAGroup() bool { return b.weight() <= groupLimits.BatchWeight }

// weight is a member's share of whichever fills first: the pack's slots, its bytes, or half a log command.
func (b *Candidate) weight() int {
	const recordBytes, packBytes, slotBytes = 1 << 10, 24, 4 // the most that each adds to a record
	chunks, inherited := len(b.Unstored.Chunks), b.Summary.Refs
	record := recordBytes + b.Manifest.SizeVT() + (len(inherited)+chunks)*packBytes + (inherited.Len()+chunks)*slotBytes
	full := groupLimits.BatchWeight
	return max((chunks+1)*(full/vault.MaxSlots), b.Unstored.Bytes, record*(2*full/rsm.MaxCommandBytes))
}

// member is a candidate in its groups. It is a group.Content.
type member struct {
	group.Member
	committer  *Committer
	candidate  *Candidate
	sealedRoot []byte
}

// commitInGroup returns no reply unless a group has logged the candidate.
func (c *Committer) commitInGroup(ctx context.Context, b *Candidate) (*api.CommitReply, error) {
	m := &member{committer: c, candidate: b}
	m.Member = group.Member{
		ID: b.Upload.ID(), Source: b.Upload.Source, NoParent: b.Unstored.NoParent, CutOff: b.Unstored.CutOff, Ticket: b.Ticket(),
		Inherited: b.Summary.Refs, Chunks: b.Unstored.Chunks, Content: m,
	}
	copy(m.Parent[:], b.Upload.Parent)
	groups, weight := c.groupsIf(b.Alone), b.weight()
	var joined time.Time
	err := m.Save(
		func(*group.Member) error {
			joined = time.Now()
			return groups.join(ctx, &m.Member, weight)
		},
		func(refs refset.Set) refset.Set {
			return c.TryClaim(ctx, c.ClaimsIf(b.Alone), refs, groups.Epochs(), winnerPatience(time.Since(joined)))
		},
	)
	if err != nil {
		return nil, err
	}
	reply := &api.CommitReply{Backup: m.Backup.Listing(), SealedRoot: m.sealedRoot, RootKey: b.Root.Key[:], Known: m.Known}
	if b.Alone {
		answer, err := c.answerParked(ctx, b.From, m.Backup)
		reply.Backup = answer.GetBackup()
		return reply, err
	}
	return reply, c.confirmAgain(ctx, m.ID, joined)
}

// winnerPatience returns how long a member waits for the pack that has won a race, after its own group has taken so long.
// That pack was on its way meanwhile, so the least wait runs beside the group. Where disks are slow, it may need as long again.
func winnerPatience(took time.Duration) time.Duration {
	return min(max(LeastPatience-took, took), MostPatience)
}

// Root implements group.Content.
func (m *member) Root(refs []vault.Ref) []byte {
	if b, codec := m.candidate, m.committer.Codec; b.Unstored.Draft != nil {
		plain := b.Unstored.Draft.Complete(refs)
		b.Root = vault.Pointer{Key: codec.Key(plain), Size: uint32(len(plain))}
		m.sealedRoot = codec.SealRoot(&b.Root.Key, plain)
	}
	return m.sealedRoot
}

// Commit implements group.Content.
func (m *member) Commit(ctx context.Context, root vault.Ref, refs refset.Set, key *vault.BackupKey, date int64) (*catalog.Commit, error) {
	b, c := m.candidate, m.committer
	if b.Unstored.Draft != nil {
		b.Root.Ref = root
		compare.Recount(&b.compared, b.Unstored.Draft)
	}
	chargeFor := c.Quotas.Charge
	var parking *catalog.Parking
	if b.Alone {
		chargeFor = c.Quotas.ChargeParked
		parking = &catalog.Parking{Caller: api.CallerOf(b.From), Keep: b.Upload.Keep, Lock: b.Upload.Lock}
	}
	charged := b.charged()
	charged.Group, charged.Refs = m.Group, refs
	charge, err := chargeFor(ctx, charged)
	if err != nil {
		return nil, err
	}
	b.identity = c.identify(b, time.UnixMilli(date))
	if b.compared.Series != b.identity.Series { // this node's clock is wrong by days
		b.compared = catalog.Comparison{}
	}
	record, err := c.describe(b, key)
	if err != nil {
		return nil, err
	}
	record.Charge, record.Terms, record.Caller, record.Parking = charge, b.Terms, b.From, parking
	record.Waived = catalog.AnyName | catalog.QuotaWaiver(charge) // a name that is saved once takes an upload
	return c.Twin.Record(ctx, b.Upload, date, &record)
}
