package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/compare"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Candidate is a backup whose chunks and tree a gateway has checked (R1, R2, R4). It has exactly one of Stored and Unstored.
type Candidate struct {
	From *vault.Identity
	// Upload is as it is logged, or as it would be if the candidate had one.
	Upload *catalog.Upload
	// Alone means that it is to be parked.
	Alone bool
	// Ticket returns the newest ticket of its request (R18).
	Ticket func() *api.Ticket
	// Terms is nil unless it is an object.
	Terms *twin.Terms

	// These are as in a CommitRequest.
	Manifest                     *api.Manifest
	Deserted                     [][]byte
	Incomplete, AllowEmpty, Once bool
	Past                         *api.Past

	Root vault.Pointer
	// Summary is of its tree. While that is unstored, Refs has only what it inherits.
	Summary    tree.Summary
	ParentRefs refset.Set
	// Base is ParentRefs as the catalog has them. Only a group needs it.
	Base catalog.Base
	// ParentRoot is zero unless it is known without opening the parent's key.
	ParentRoot vault.Pointer

	Stored   *Stored
	Unstored *Unstored

	identity *catalog.Identity
	filters  policy.Omissions
	compared catalog.Comparison
}

// Stored describes a candidate whose chunks and key its own upload has made durable.
type Stored struct {
	Key   vault.BackupKey
	Wraps [vault.Sites]*catalog.Wrap
	// Began is a time before the sites confirmed that they can read it.
	Began time.Time
}

// Unstored is what a group has yet to make durable for a candidate.
type Unstored struct {
	Chunks []pack.Chunk
	// Tree is nil if it keeps its parent's.
	Tree Drafts
	// Bytes is the size of both, as they were sent.
	Bytes int
	// These are as in a group.Member.
	NoParent bool
	CutOff   uint64
}

// Drafts are the new nodes of a tree, in which the new chunks and nodes have no refs yet.
type Drafts interface {
	// Len counts the nodes. The root is the last.
	Len() int
	// Complete fills the refs in. It may be called again with others.
	Complete(chunks, nodes []vault.Ref) (Completed, error)
}

// Completed is a tree whose new nodes are ready to be stored.
type Completed struct {
	Nodes []pack.Chunk
	Root  vault.Pointer
	// Repeats is nil if they are not to be stored.
	Repeats refset.Repeats
}

// Compare finds the candidate's line, and holds its tree against the earlier backups there (R17, R30). It comes before Commit.
func (c *Committer) Compare(ctx context.Context, b *Candidate, sound tree.Surveyed) (err error) {
	source, now := b.Upload.Source, c.Clock.Now()
	if b.Past != nil {
		now = time.UnixMilli(b.Past.Created)
	}
	b.identity = c.identify(b, now)
	b.filters = c.Keys.Filters(source, b.Manifest, now)
	if b.Once || b.Manifest.Object != nil {
		return nil
	}
	if b.Past == nil {
		b.filters = c.Comparer.JoinedFilters(ctx, source, b.identity.Line(b.filters), b.Manifest, b.AllowEmpty)
	}
	newcomer := compare.Newcomer{
		Surveyed: sound, Source: source, Line: b.identity.Line(b.filters), Manifest: b.Manifest,
		Deserted: b.Deserted, Incomplete: b.Incomplete, Size: catalog.Amount{Bytes: b.Summary.LogicalBytes, Files: b.Summary.Files},
		Parent: compare.Parent{ID: b.Upload.Parent, Refs: b.ParentRefs, Root: b.ParentRoot},
	}
	if b.Past != nil {
		c.Comparer.Retag(ctx, newcomer, b.Past)
		return nil
	}
	b.compared, err = c.Comparer.Compare(ctx, newcomer)
	return err
}

func (c *Committer) identify(b *Candidate, now time.Time) *catalog.Identity {
	if b.Once || b.Past != nil {
		return c.Keys.Identify(b.Upload.Source, b.Manifest, now)
	}
	return c.Keys.IdentifyNext(b.Upload.Source, b.Manifest, now)
}

// Describe returns what the record of a stored candidate says of its contents. It completes the manifest's root.
func (c *Committer) Describe(b *Candidate) (twin.Commit, error) {
	record, err := c.describe(b, &b.Stored.Key)
	record.Refs, record.Repeats, record.Wraps = b.Summary.Refs, b.Summary.Repeats, b.Stored.Wraps
	return record, err
}

// describe is Describe without the refs and the wraps, which a group adds by itself.
func (c *Committer) describe(b *Candidate, key *vault.BackupKey) (twin.Commit, error) {
	manifest := b.Manifest
	manifest.Root = b.Root.Append(nil)
	plain, err := manifest.MarshalVT()
	return twin.Commit{
		Identity: b.identity, Filters: b.filters, HasMounts: compare.HasMounts(manifest), Compared: b.compared,
		LogicalBytes: b.Summary.LogicalBytes, Files: b.Summary.Files,
		SealedManifest: keys.Seal(key, b.Upload.ID(), plain), NameHash: c.Keys.StreamHash(b.Upload.Source, manifest),
		Incomplete: b.Incomplete, AllowEmpty: b.AllowEmpty, Stream: manifest.IsStream(), Scan: twin.ScanOf(manifest),
		Object: manifest.Object, Past: b.Past,
	}, err
}

// charged returns the candidate as its source's quota sees it.
func (b *Candidate) charged() quota.Backup {
	locked := b.Upload.Lock != nil || b.Terms != nil && b.Terms.Lock != nil || b.Past.GetLockedUntil() != 0
	return quota.Backup{
		Upload: b.Upload, Refs: b.Summary.Refs, ParentRefs: b.ParentRefs, ManifestBytes: b.Manifest.SizeVT(), Locked: locked,
		Completes: b.Manifest.Object.Completes(),
	}
}

// setConditions charges a candidate, and puts in its record all that the log is to hold it against, but for its name.
func (c *Committer) setConditions(ctx context.Context, b *Candidate, charged quota.Backup, record *twin.Commit) (err error) {
	charge := c.Quotas.Charge
	if b.Alone {
		charge = c.Quotas.ChargeParked
		record.Parking = &catalog.Parking{Once: b.Once, Caller: api.CallerOf(b.From), Keep: b.Upload.Keep, Lock: b.Upload.Lock}
	}
	if record.Charge, err = charge(ctx, charged); err != nil {
		return err
	}
	record.Waived, record.Caller, record.Terms = catalog.QuotaWaiver(record.Charge), b.From, b.Terms
	if !b.Once && !b.HasRivals() {
		record.Waived |= catalog.AnyName
	}
	return nil
}

// HasRivals reports whether the candidate is an object whose commit depends on the other versions of its key.
// An imported one that is not versioned could overwrite the cluster's own (R31).
func (b *Candidate) HasRivals() bool {
	object := b.Manifest.Object
	return object.HasRivals() || object != nil && b.Past != nil && !object.Versioned
}
