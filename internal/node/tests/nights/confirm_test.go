package nights_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// sourcesCommittedBy returns the sources of the backups that a proposal commits at their home.
func sourcesCommittedBy(p *nodetest.Proposal) (sources []string) {
	var command catalog.Command
	if p.Machine != rsm.Catalog || command.UnmarshalVT(p.Command[1:]) != nil {
		return nil
	}
	for _, c := range append(command.GetBatch().GetCommands(), &command) {
		if commit := c.GetCommit(); commit != nil {
			sources = append(sources, commit.Backup.Source)
		}
		for _, member := range c.GetCommitGroup().GetMembers() {
			sources = append(sources, member.Commit.Backup.Source)
		}
	}
	return sources
}

// heldGroup is the first group of several backups, whose commit takes so long that the sites must be asked again.
type heldGroup struct {
	sources atomic.Pointer[[]string]
	resumed atomic.Bool
	asked   atomic.Int32 // about chunks, since then
}

// holdAGroup makes the log slow, so that backups gather. Once the group goes on, east's calls of one method fail.
func holdAGroup(s *nodetest.Steered, failing string) *heldGroup {
	g := new(heldGroup)
	s.BeforeProposals(func(p *nodetest.Proposal) {
		switch sources := sourcesCommittedBy(p); {
		case len(sources) > 1 && g.sources.CompareAndSwap(nil, &sources):
			time.Sleep(2500 * time.Millisecond)
			g.resumed.Store(true)
		case p.Machine == rsm.Catalog && !g.resumed.Load():
			time.Sleep(100 * time.Millisecond)
		}
	})
	s.Steer(func(h *nodetest.HeldCall) error {
		if !g.resumed.Load() || !h.FromSite(0) {
			return h.Send()
		}
		if h.Method == "claim.claim" {
			g.asked.Add(1)
		}
		if h.Method == failing {
			return vault.Errorf(vault.Unavailable, "nobody answers")
		}
		return h.Send()
	})
	return g
}

func TestR19_AGroupThatWasHeldUpAsksAgainOnceForAllItsMembers(t *testing.T) {
	const backups = 6
	for kind, options := range map[string]client.BackupOptions{"saves": {}, "uploads": {BytesPerSecond: 1 << 30}} {
		for _, failing := range []string{"nothing", "claim.claim", "keys.fetch"} {
			t.Run(kind+" while "+failing+" fails", func(t *testing.T) {
				t.Parallel()
				nodetest.WithSteeredMap(t, 1, oneHostASite, func(t *testing.T, s *nodetest.Steered) {
					laptop, held := s.Client("east"), holdAGroup(s, failing)
					ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
					defer cancel()
					var outcomes sync.Map
					backUp := func(number int) {
						own := options
						own.Source = fmt.Sprint("laptop", number)
						_, err := laptop.Backup(ctx, client.FromFS(nodetest.Archive{Files: 1, FileBytes: 10 + number}), own)
						outcomes.Store(own.Source, err)
					}
					backUp(backups)
					var all sync.WaitGroup
					for number := range backups {
						all.Go(func() {
							time.Sleep(time.Duration(number) * 10 * time.Millisecond)
							backUp(number)
						})
					}
					all.Wait()

					require.NotNil(t, held.sources.Load(), "no backups shared a commit")
					for _, source := range *held.sources.Load() {
						outcome, _ := outcomes.Load(source)
						if err, _ := outcome.(error); failing == "nothing" {
							assert.NoError(t, err)
						} else {
							assert.ErrorIs(t, err, vault.Unknown)
						}
					}
					if failing == "nothing" {
						assert.EqualValues(t, vault.Sites, held.asked.Load())
					}
				})
			})
		}
	}
}
