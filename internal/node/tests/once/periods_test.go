//go:build unix

package once_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestQ1_ARepeatExtendsItsLockAndKeepUnderSlowClocks(t *testing.T) {
	for _, level := range []vault.Level{vault.WideLevel, vault.GuardLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = uint32(level) }, func(t *testing.T, s *nodetest.Steered) {
				a := archive{s}
				lockedFor := func(lock time.Duration) client.BackupOptions {
					return client.BackupOptions{Once: true, Lock: client.Span{Duration: lock}}
				}
				locked := a.mustSave("east", "locked", segment(1), lockedFor(15*time.Second)).ID
				kept := a.mustSave("east", "kept", segment(1), keptFor(15*time.Second)).ID
				a.Skew(a.Site(1), -48*time.Hour)
				time.Sleep(3 * time.Second)
				require.Equal(t, locked, a.mustSave("east", "locked", segment(1), lockedFor(24*time.Hour)).ID)
				require.Equal(t, kept, a.mustSave("west", "kept", segment(1), keptFor(24*time.Hour)).ID)
				a.Skew(a.Site(1), 0)

				time.Sleep(4 * time.Minute)
				_, err := a.Client("").Erase(t.Context(), locked)
				require.ErrorIs(t, err, client.Locked)
				a.requireListed(locked, kept)
			})
		})
	}
}

// Under fast clocks the repeat's lock ends later by its date, and sooner by its countdown.
func TestQ1_ARepeatIsNotRefusedForAShorterCountdown(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		first := a.mustSave("east", "7", segment(1), client.BackupOptions{Once: true, Lock: client.Span{Duration: 2 * time.Hour}})
		a.Skew(a.Machines, 5*time.Hour)
		time.Sleep(3 * time.Second)
		again := a.mustSave("east", "7", segment(1), client.BackupOptions{Once: true, Lock: client.Span{Duration: time.Hour}})
		require.True(t, again.LockedUntil.After(first.LockedUntil))
		_, err := a.Client("").Lock(t.Context(), first.ID, client.Span{Duration: time.Hour + time.Minute})
		require.ErrorIs(t, err, client.Locked, "the longer countdown stands")
	})
}

func TestQ2_NoPolicyExpiresANameThatWasSavedOnce(t *testing.T) {
	park := func(a archive, name string) client.BackupID {
		nodetest.Split(a.Site(0), a.Site(1))
		time.Sleep(nodetest.SettleTime)
		parked, err := a.save("east", name, segment(1), client.BackupOptions{Once: true, Park: true})
		require.ErrorIs(a.T, err, client.OneSite)
		nodetest.Join(a.Site(0), a.Site(1))
		a.Healthy()
		return parked.ID
	}
	repeat := func(first client.BackupOptions) func(archive, string) client.BackupID {
		return func(a archive, name string) client.BackupID {
			a.mustSave("east", name, segment(1), first)
			return a.mustSave("west", name, segment(1), once).ID
		}
	}
	for how, save := range map[string]func(archive, string) client.BackupID{
		"parked": park,
		"parked by 0.6.0": func(a archive, name string) client.BackupID {
			a.BeforeProposals(func(p *nodetest.Proposal) {
				var c catalog.Command
				if p.Machine == rsm.Catalog && c.UnmarshalVT(p.Command[1:]) == nil && c.GetPark() != nil {
					c.GetPark().Once, c.GetPark().Backup.Independent, c.GetPark().Backup.Tracked = nil, false, false
					p.Command = c.Encode()
				}
			})
			return park(a, name)
		},
		"first saved plainly":     repeat(client.BackupOptions{}),
		"first saved with a keep": repeat(client.BackupOptions{Keep: client.Span{Duration: time.Minute}}),
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			withArchive(t, func(_ *testing.T, a archive) {
				id := save(a, "1.log")
				a.mustSave("east", "1.log", segment(1), client.BackupOptions{})
				newest := a.mustSave("east", "1.log", segment(1), client.BackupOptions{})
				a.SetPolicy(time.Minute, 0)
				time.Sleep(6 * time.Minute)
				a.requireListed(id, newest.ID)
			})
		})
	}
}
