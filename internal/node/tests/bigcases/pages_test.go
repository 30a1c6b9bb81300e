//go:build unix

package bigcases_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestARestoreHearsOfItsCaseAmongMoreThanFitInAMessage(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		for n := range 140 {
			paths := make([]string, 120)
			for i := range paths {
				paths[i] = fmt.Sprintf("%d/%01000d", n, i)
			}
			o.Opened(fmt.Sprint("A-", n), paths...)
		}
		id := o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "s"})
		o.Opened("Z", "chart")
		references, err := o.OpenCasesIn(o.Ctx, id)
		require.NoError(o, err)
		require.Equal(o, []string{"Z"}, references)
	})
}

func TestPagesOfFindingsAndOfEffectsEndByTheirBytes(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const backups, holds, mostBytes = 120, 18, 2<<20 + 64<<10
		var holding errgroup.Group
		for range backups {
			id := o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "s"})
			holding.Go(func() (err error) {
				for n := 0; n < holds && err == nil; n++ {
					_, err = o.Hold(o.Ctx, id, fmt.Sprintf("%0250d", n), strings.Repeat("r", 1000))
				}
				return err
			})
		}
		require.NoError(o, holding.Wait())
		time.Sleep(time.Second)
		h, done := o.ByHand(vault.Identity{Name: "ann", Roles: vault.RoleCompliance})
		defer done()

		seen := map[string]bool{}
		once := func(b *api.Backup) {
			require.False(o, seen[string(b.Id)])
			seen[string(b.Id)] = true
		}
		for request, more := (&api.SearchRequest{Paths: [][]byte{[]byte("chart")}, Sources: []string{"*"}}), true; more; {
			page, err := api.Search.Call(o.Ctx, h.Route, request)
			require.NoError(o, err)
			require.Less(o, page.SizeVT(), mostBytes)
			for _, found := range page.Findings {
				once(found.Backup)
			}
			request.After, more = page.Next, len(page.Next) > 0
		}
		require.Len(o, seen, backups)

		clear(seen)
		rules := &policy.Rules{Sources: []string{"s"}, Zone: "UTC", Within: int64(time.Second), Tiers: []*policy.Tier{{Keep: 1}, {}, {}, {}}}
		for request, more := (&api.PreviewRequest{Rules: []*policy.Rules{rules}}), true; more; {
			page, err := api.PreviewPolicy.Call(o.Ctx, h.Route, request)
			require.NoError(o, err)
			require.Less(o, page.SizeVT(), mostBytes)
			for _, effect := range page.Effects {
				once(effect.Backup)
			}
			request.After, more = page.Next, page.Next != ""
		}
		require.GreaterOrEqual(o, len(seen), backups-2, "all but the day's first and the newest")
	})
}
