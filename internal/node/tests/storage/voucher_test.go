package storage_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// greeting is a Hello of a source that has a backup.
type greeting struct {
	*nodetest.ByHand
	*api.BeginReply
	request *api.BeginRequest
}

func sayHello(t *testing.T, s *nodetest.Steered) (_ greeting, done func()) {
	time.Sleep(time.Second) // for every replica to know of the last backup
	h, done := nodetest.Office{T: t, Client: s.Client(""), Cluster: s.Cluster, Ctx: t.Context()}.ByHand(nodetest.MachineNamed("ward"))
	request := &api.BeginRequest{Source: "ward"}
	reply, err := api.Hello.Call(h.Ctx, h.Route, request)
	require.NoError(t, err)
	require.NotEmpty(t, reply.Parent)
	return greeting{h, reply, request}, done
}

// saveUnchanged keeps the parent's tree.
func (g greeting) saveUnchanged() (client.BackupID, error) {
	manifest := g.ParentManifest.CloneVT()
	manifest.Root = nil
	reply, err := api.Save.Call(g.Ctx, g.Route, &api.SaveRequest{
		Begin: g.request, CutOff: g.CutOff, Parent: g.Parent, RootVoucher: g.RootVoucher, Manifest: manifest, Ticket: g.Ticket,
	})
	if err != nil {
		return client.BackupID{}, err
	}
	return client.BackupID(reply.Backup.Id), nil
}

// A client hands the voucher to whichever node takes its Save, and one of 0.7.0 would refuse it.
func TestNoVoucherIsGivenUntilEveryNodeKnowsThem(t *testing.T) {
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.LineLevel - 1) }, func(t *testing.T, s *nodetest.Steered) {
		s.SaveVictim("ward")
		for _, finished := range []bool{false, true} {
			if finished {
				_, err := s.Client("").FinishUpgrade(t.Context())
				require.NoError(t, err)
			}
			hello, done := sayHello(t, s)
			defer done()
			require.Equal(t, finished, len(hello.RootVoucher) > 0)
			id, err := hello.saveUnchanged()
			require.NoError(t, err)
			s.RestoresVictim("", id)
		}
	})
}

func TestR19_AVoucherSavesNoBackupOverARootThatWasLostSinceItsHello(t *testing.T) {
	for name, sites := range map[string][]int{"nowhere": nil, "at its home": {nodetest.East}, "at the twin": {nodetest.West}, "at both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				s.SaveVictim("ward")
				hello, done := sayHello(t, s)
				defer done()
				require.NotEmpty(t, hello.RootVoucher)
				for _, at := range sites {
					loseSegments(t, s.Site(at))
				}
				id, err := hello.saveUnchanged()
				if len(sites) > 0 {
					require.ErrorIs(t, err, vault.Stale, "the client must start again with an upload")
					id = s.SaveVictim("ward").ID
				} else {
					require.NoError(t, err)
				}
				s.Halt(s.Site(nodetest.East))
				s.RestoresVictim("west", id)
				s.BootAndSettle(s.Site(nodetest.East))
				s.Halt(s.Site(nodetest.West))
				s.RestoresVictim("east", id)
			})
		})
	}
}

func loseSegments(t *testing.T, machines []*nodetest.Machine) {
	for _, m := range machines {
		names, err := m.Disk.List(nodetest.ShardDir)
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".seg") {
				require.NoError(t, m.Disk.Remove(nodetest.ShardDir+"/"+name))
			}
		}
	}
}
