// Package commit turns a candidate, which a gateway has checked, into a backup.
//
// Every backup's record is built here, in one place, and joins a group. A lone one waits for nobody. It is logged only once its chunks and its key are durable at both sites,
// or at this one if it is parked (R5, R24), and acknowledged only after the sites have confirmed that they can read them (R19).
package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/compare"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/node/objects"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/index"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Config is what a Committer needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	Clock  *clock.Wall
	Codec  *chunk.Codec

	Twin     *twin.Service
	Keys     *keys.Service
	Packs    *packs.Service
	Index    *index.Service
	Quotas   *quota.Service
	Names    *names.Finder
	Comparer *compare.Service
	// Objects judges the conditions on puts of objects.
	Objects *objects.Service
	// Claims asks both sites, and ClaimsAlone this one only.
	Claims, ClaimsAlone Claims
	// MarkAlone returns once the high-water marks cover all that is parked.
	MarkAlone func(context.Context) error
	// CutOff reports whether this node cannot reach most of its cell's voters.
	CutOff  func() bool
	Cleanup Cleanup
}

// Cleanup frees the space that interrupted backups hold, for a write that found none.
type Cleanup interface {
	MakeRoom(context.Context, vault.BackupID) bool
	MakingRoom(vault.BackupID) bool
}

// Committer commits or parks the backups that enter at one node.
type Committer struct {
	Config
	groups, loneGroups *groups
	waits              waits
	uploads            *queue // of stored candidates
	cutOffWatch        cutOffWatch
	demotions          pace.Broadcast
}

// New registers the calls that a commit makes to other nodes.
func New(config Config) *Committer {
	c := &Committer{Config: config, cutOffWatch: cutOffWatch{isCutOff: config.CutOff}}
	c.groups, c.loneGroups = newGroups(c, false), newGroups(c, true)
	c.uploads = newQueue(c, c.commitUploads)
	joinGroupCall.Handle(c.Server, c.groups.serveJoin)
	nameCall.Handle(c.Server, c.serveName)
	return c
}

// Expect says that a source has begun to read a backup, which will probably come as an unstored candidate.
// It reports whether so many are reading that groups wait for them.
func (c *Committer) Expect(source string, alone bool) (isRush bool) {
	return c.groupsIf(alone).arrivals.expect(source, time.Now())
}

// ExpectNoMore says that a source has opened an upload, so that no group waits for it.
func (c *Committer) ExpectNoMore(source string) {
	c.groups.arrivals.forget(source)
	c.loneGroups.arrivals.forget(source)
}

// Commit makes a candidate a backup at both sites, or parks it at this one. If it returns an error
// beside a reply, the backup is logged but must not be acknowledged.
func (c *Committer) Commit(ctx context.Context, b *Candidate) (*api.CommitReply, error) {
	if b.Unstored != nil {
		return c.commitUnstored(ctx, b)
	}
	return c.commitStored(ctx, b)
}
