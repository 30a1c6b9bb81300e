package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/group"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A group is full at groupBytes, at groupSlots, or when its records fill a command of the log.
const groupBytes, groupSlots = 2 * group.PackBytes, 4 * vault.MaxSlots

// FitsAGroup reports whether an unstored candidate is small enough for one.
func (b *Candidate) FitsAGroup() bool { return b.weight() <= groupBytes }

// weight is a member's share of whichever fills first, in bytes. The size of its record is an estimate, which the group checks.
func (b *Candidate) weight() int {
	const recordBytes, refBytes = 448 + group.RecordGrowth, 8
	slots, inherited := len(b.Unstored.Chunks)+b.Unstored.nodes(), len(b.Summary.Refs.Encode())
	if b.Unstored.nodes() > 1 || b.Summary.Repeats != nil {
		inherited += inherited / 2
	}
	record := recordBytes + 2*len(b.Upload.Source) + b.Manifest.SizeVT() + inherited + slots*refBytes
	return max(slots*(groupBytes/groupSlots), b.Unstored.Bytes, record*(1+groupBytes/group.RecordBytes))
}

func (u *Unstored) nodes() int {
	if u.Tree == nil {
		return 0
	}
	return u.Tree.Len()
}

// treeBytes returns about what its tree's nodes take once they are sealed.
func (u *Unstored) treeBytes() int {
	bytes := u.Bytes
	for i := range u.Chunks {
		bytes -= len(u.Chunks[i].Sealed)
	}
	return max(bytes, 0)
}

// member is a candidate in its groups. It is a group.Content.
type member struct {
	group.Member
	committer *Committer
	candidate *Candidate
	// command is set for a stored candidate.
	command *catalog.Command
	// asked is a time before the sites were first asked about it, and reconfirmed says that its group has asked again (R19).
	asked       time.Time
	reconfirmed bool
}

// commitUnstored returns no reply unless a group has logged the candidate.
func (c *Committer) commitUnstored(ctx context.Context, b *Candidate) (*api.CommitReply, error) {
	m := &member{committer: c, candidate: b}
	m.Member = group.Member{
		ID: b.Upload.ID(), Source: b.Upload.Source, NoParent: b.Unstored.NoParent, CutOff: b.Unstored.CutOff, Ticket: b.Ticket(),
		Inherited: b.Summary.Refs, Chunks: b.Unstored.Chunks, TreeNodes: b.Unstored.nodes(), TreeBytes: b.Unstored.treeBytes(), Content: m,
	}
	copy(m.Parent[:], b.Upload.Parent)
	if cluster := c.Peers.Map(); cluster.Level() >= vault.LineLevel {
		m.Base = b.Base
		m.Base.Eager = cluster.Settings.GetEagerUpkeep()
	}
	groups, weight := c.groupsIf(b.Alone), b.weight()
	var joined time.Time
	err := m.Save(
		func(*group.Member) error {
			joined = time.Now()
			return groups.join(ctx, m, weight)
		},
		func(ids []vault.ChunkID, refs []vault.Ref) refset.Set {
			loser := Loser{Sites: c.ClaimsIf(b.Alone), Epochs: groups.Epochs(), Since: joined, Patience: winnerPatience(time.Since(joined))}
			return c.ClaimWinners(ctx, loser, ids, refs)
		},
	)
	if err != nil {
		return nil, err
	}
	reply := &api.CommitReply{Backup: m.Backup.Listing(), Known: m.Known}
	if b.Alone {
		answer, err := c.answerParked(ctx, b.From, m.Backup)
		reply.Backup = answer.GetBackup()
		return reply, err
	}
	return reply, m.confirm(ctx)
}

// winnerPatience returns how long a member waits for the pack that has won a race, after its own group has taken so long.
// That pack was on its way meanwhile, so the least wait runs beside the group. Where disks are slow, it may need as long again.
func winnerPatience(took time.Duration) time.Duration {
	return min(max(LeastPatience-took, took), MostPatience)
}

// Tree implements group.Content.
func (m *member) Tree(chunks, nodes []vault.Ref) ([]pack.Chunk, error) {
	b := m.candidate
	completed, err := b.Unstored.Tree.Complete(chunks, nodes)
	if err != nil {
		return nil, err
	}
	b.Root, b.Summary.Repeats = completed.Root, completed.Repeats
	return completed.Nodes, nil
}

// Commit implements group.Content.
func (m *member) Commit(ctx context.Context, refs refset.Set, key *vault.BackupKey, date int64) (*catalog.Commit, error) {
	b, c := m.candidate, m.committer
	if b.compared.Recount != nil {
		b.compared.New = b.compared.Recount()
	}
	b.identity = c.identify(b, time.UnixMilli(date))
	if b.compared.Series != b.identity.Series { // this node's clock is wrong by days
		b.compared = catalog.Comparison{}
	}
	record, err := c.describe(b, key)
	if err != nil {
		return nil, err
	}
	charged := b.charged()
	charged.Group, charged.Refs = m.Group, refs
	if err := c.setConditions(ctx, b, charged, &record); err != nil {
		return nil, err
	}
	commit, err := c.Twin.Record(ctx, b.Upload, date, &record)
	if err != nil {
		return nil, err
	}
	parts := [][]byte{refs.Encode()}
	if b.Summary.Repeats != nil && c.Peers.Map().Level() >= vault.LineLevel {
		parts = append(parts, b.Summary.Repeats.EncodeParts(catalog.PartBytes)...)
	}
	commit.Refs = catalog.Inline(parts)
	return commit, nil
}
