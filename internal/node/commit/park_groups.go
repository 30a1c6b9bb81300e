package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/group"
)

// loneCluster is the group.Cluster in which small backups are parked (R24). A group takes its usual steps, and those
// for the twin do nothing. Its commit parks the members, so they share one pack and two entries of the log.
type loneCluster struct{ oneGroup }

func (s *groups) cluster() group.Cluster {
	one := oneGroup{s, time.Now()}
	if s.alone {
		return loneCluster{one}
	}
	return one
}

func (c *Committer) groupsIf(alone bool) *groups {
	if alone {
		return c.loneGroups
	}
	return c.groups
}

func (c loneCluster) Today(ctx context.Context) (int64, error) { return c.Twin.TodayAlone(ctx) }

func (c loneCluster) Propose(ctx context.Context, command *catalog.Command) ([]byte, error) {
	if open := command.GetOpenGroup(); open != nil {
		open.Alone = true
	}
	return c.groups.Propose(ctx, command)
}

func (c loneCluster) NewPack(sources []string) vault.PackID { return c.groups.NewPack(sources).Lone() }

// Join answers as a twin would that pins what the home does, and holds no key.
func (c loneCluster) Join(_ context.Context, open *catalog.Command, keys []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	pinned, wraps := new(catalog.Group), make([]*catalog.Wrap, len(keys))
	for i, member := range open.GetOpenGroup().Members {
		var parent vault.BackupID
		copy(parent[:], member.Parent)
		pinned.Parents, wraps[i] = append(pinned.Parents, parent[:]...), new(catalog.Wrap)
	}
	return &catalog.Upload{Group: pinned}, wraps, nil
}

// Decide has nothing to do. Each member's answer waits for the marks.
func (loneCluster) Decide(context.Context, vault.BackupID, []vault.BackupID) error { return nil }
