package revocations_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR8_ACellThatStartsLogsOnlyTheCredentialsThatItLacks(t *testing.T) {
	for _, level := range []vault.Level{vault.LineLevel - 1, vault.LineLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { restartWithManyCredentials(t, level) })
	}
}

func restartWithManyCredentials(t *testing.T, level vault.Level) {
	const machines = 4000 // which take more than one page
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = uint32(level) }, func(t *testing.T, s *nodetest.Steered) {
		c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
		var grants []client.Grant
		for i := range machines {
			grants = append(grants, client.Grant{Name: fmt.Sprintf("%060d", i), Roles: client.RoleSource})
		}
		c.Must(c.Client("").Issue(c.Ctx, grants))
		c.Issue("laptop", client.RoleSource)
		time.Sleep(nodetest.SettleTime)
		rollBack := c.Snapshot(c.At(nodetest.West))
		c.Issue("desktop", client.RoleSource)
		require.NoError(t, c.Revoke(""))

		rollBack()
		c.Halt(c.At(nodetest.East))
		var logged atomic.Int64
		c.BeforeProposals(func(p *nodetest.Proposal) {
			if p.Machine == rsm.Enrol {
				logged.Add(1)
			}
		})
		var skipped atomic.Bool
		c.Steer(func(call *nodetest.HeldCall) error {
			if request, ok := call.Request.(*rebuild.RegistryRequest); ok && rsm.Machine(request.Machine) == rsm.Enrol {
				skipped.CompareAndSwap(false, request.Skip > 0)
				assert.True(t, request.From == "" || level >= vault.LineLevel, "a node of 0.7.0 would refuse it")
			}
			return call.Send()
		})
		c.Boot(c.Machines)
		c.Healthy()
		require.Equal(t, level < vault.LineLevel, skipped.Load(), "no page has the twin read the earlier ones again")
		require.Less(t, logged.Load(), int64(machines/10))

		// Administrators are left out, since each of the test's clients adds one.
		registryAt := func(m *nodetest.Machine) (all []string) {
			c.ViewCurrent(m, func(r rsm.Reader) {
				for command := range enrol.Copies(r) {
					if !bytes.Contains(command, []byte("tester")) {
						all = append(all, string(command))
					}
				}
			})
			return all
		}
		east := registryAt(c.At(nodetest.East)[0])
		require.Equal(t, machines+2, len(east))
		require.True(t, slices.Equal(east, registryAt(c.At(nodetest.West)[0])))

		c.Halt(c.At(nodetest.West))
		c.SwapData(c.At(nodetest.West), nil)
		c.StartSite(nodetest.West)
		require.True(t, slices.Equal(east, registryAt(c.At(nodetest.West)[0])), "no page leaves any out")
	})
}
