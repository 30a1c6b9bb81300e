// Package keyed_test tries the keyed records on whole nodes.
package keyed_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

// atCell0 is a kind that nodes do not keep.
const atCell0 record.Kind = 200

// images copies the disks of machines that go on running.
func images(machines []*nodetest.Machine) (all []*disktest.Disk) {
	for _, m := range machines {
		all = append(all, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return all
}

func empty(machines []*nodetest.Machine) (all []*disktest.Disk) {
	for range machines {
		all = append(all, disktest.New())
	}
	return all
}

func put(s *nodetest.Steered, key string) error {
	request := requests.Own(&audit.Event{Action: "bucket", Detail: key})
	return s.Records(s.Site(1)[0]).Change(s.T.Context(), request, func(tx *records.Tx) error {
		tx.Put(atCell0, []byte(key), []byte("value"))
		return nil
	})
}

func requireKeys(s *nodetest.Steered, want ...string) {
	s.T.Helper()
	for at, name := range nodetest.SiteNames {
		var keys []string
		require.NoError(s.T, s.Records(s.Site(at)[0]).Read(s.T.Context(), func(state rsm.Reader) error {
			for r := range records.List(state, atCell0, nil) {
				keys = append(keys, string(r.Key))
			}
			return nil
		}))
		require.Equal(s.T, want, keys, name)
		require.Equal(s.T, len(want), s.Recorded(name, "bucket"), "the trail at %s", name)
	}
}

func requireQuotas(s *nodetest.Steered, want ...client.Quota) {
	s.T.Helper()
	for _, name := range nodetest.SiteNames {
		quotas, err := s.Client(name).Quotas(s.T.Context())
		require.NoError(s.T, err)
		require.ElementsMatch(s.T, want, quotas, name)
	}
}

// cutAfterDecision has the link fail between the twin's decision and its answer.
// No other call carries the decision across meanwhile.
func cutAfterDecision(s *nodetest.Steered) {
	var deciding atomic.Bool
	s.Steer(func(h *nodetest.HeldCall) error {
		decide, ok := h.Request.(*records.Decide)
		decides := ok && decide.Fence == fenceOf(s)
		if decides {
			deciding.Store(true)
		}
		if _, offers := h.Request.(*settings.Offer); offers && deciding.Load() { // an offer has the records in its request
			return vault.Errorf(vault.Unavailable, "the call was lost")
		}
		err := h.Send()
		if decides && err != nil {
			deciding.Store(false)
		}
		if decides && err == nil {
			nodetest.Split(s.Site(0), s.Site(1))
		}
		if err == nil && deciding.Load() && strings.HasPrefix(h.Method, "records.") {
			return vault.Errorf(vault.Unknown, "the connection broke")
		}
		return err
	})
}

func fenceOf(s *nodetest.Steered) (fence uint64) {
	s.ViewCurrent(s.Site(1)[0], func(r rsm.Reader) { fence = catalog.Fence(r) })
	return fence
}

func vectorAt(s *nodetest.Steered, at int) (vector *record.Vector) {
	s.ViewCurrent(s.Site(at)[0], func(r rsm.Reader) { vector = records.VectorOf(r) })
	return vector
}

func TestR16_ASiteThatHasForgottenARecordWaitsForItsTwin(t *testing.T) {
	for at, name := range nodetest.SiteNames {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			id := s.Save("east", "ward")
			rollBack := s.Snapshot(s.Site(at))
			require.NoError(t, put(s, "one"))
			s.Halt(s.Site(1 - at))
			rollBack()
			s.BootAndSettle(s.Site(at))
			require.ErrorIs(t, s.ReadAt(name, id), client.Unavailable)
			s.Boot(s.Site(1 - at))
			s.Healthy()
			requireKeys(s, "one")
		})
	}
}

func TestR8_RecordsOutlastEmptyDisksAtEachSiteInTurnAndAReplacedSite(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		quota := client.Quota{Sources: "*", Bytes: 1 << 30}
		require.NoError(t, s.Client("").SetQuota(t.Context(), quota))
		for at := range vault.Sites {
			require.NoError(t, put(s, fmt.Sprint(at)))
			s.PutBack(s.Site(at), empty(s.Site(at)))
			s.Boot(s.Site(at))
			s.Healthy()
		}
		s.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true})
		s.Halt(s.Site(0)) // to steer the new machines
		s.Boot(s.Site(0))
		s.Healthy()
		require.NoError(t, put(s, "2"))
		requireKeys(s, "0", "1", "2")
		requireQuotas(s, quota)
	})
}

func TestR23_AHomeThatIsLostAfterTheDecisionGetsTheRecordAndItsAuditEntry(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		cutAfterDecision(s)
		require.ErrorIs(t, put(s, "one"), vault.Unknown)
		s.Steer(nil)
		s.PutBack(s.Site(0), empty(s.Site(0)))
		s.Boot(s.Site(0))
		nodetest.Join(s.Site(0), s.Site(1))
		s.Healthy()
		time.Sleep(nodetest.SettleTime)
		requireKeys(s, "one")
	})
}

func TestR18_AQuotaThatTheTwinDecidedAndLostNeverActs(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, west := t.Context(), s.Client("east"), s.Site(1)
		standing := client.Quota{Sources: "ward", Bytes: 1 << 20}
		require.NoError(t, admin.SetQuota(ctx, standing))
		before := images(west)
		cutAfterDecision(s)
		require.ErrorIs(t, admin.SetQuota(ctx, client.Quota{Sources: "ward", Bytes: 1 << 40}), client.Unknown)
		s.Steer(nil)
		time.Sleep(3 * time.Minute)
		require.False(t, vectorAt(s, 0).Covers(vectorAt(s, 1)), "the premise fails: east has heard of the decision")
		lost := images(west)
		for _, disks := range [][]*disktest.Disk{before, lost} {
			s.PutBack(west, disks)
			s.Boot(west)
			nodetest.Join(s.Site(0), west)
			s.Healthy()
			time.Sleep(30 * time.Second)
			requireQuotas(s, standing)
			require.Equal(t, 1, s.Recorded("west", "quota"))
		}
	})
}

func TestR16_AQuotaOutlastsOldDataDisksAtBothSites(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, quota := t.Context(), client.Quota{Sources: "ward", Bytes: 20 << 10}
		rollBack := s.Snapshot(s.Machines)
		require.NoError(t, s.Client("").SetQuota(ctx, quota))
		rollBack()
		s.BootAndSettle(s.Site(1))
		listed, err := s.Client("west").Quotas(ctx)
		require.NoError(t, err)
		require.Equal(t, []client.Quota{quota}, listed, "alone")
		s.Boot(s.Site(0))
		s.Healthy()
		_, err = s.Client("").Backup(ctx, nodetest.Noise(1, 100<<10), client.BackupOptions{Source: "ward"})
		require.ErrorContains(t, err, "quota")
		require.NoError(t, s.Client("").RemoveQuota(ctx, "ward"))
		requireQuotas(s)
	})
}

func TestR23_WhatOneSiteAddsDuringACutOutlastsItsOldDataDisksAndCrosses(t *testing.T) {
	for at, name := range nodetest.SiteNames {
		nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
			ctx, quota := t.Context(), client.Quota{Sources: "ward", Bytes: 1}
			rollBack := s.Snapshot(s.Site(at))
			nodetest.Split(s.Site(0), s.Site(1))
			time.Sleep(nodetest.SettleTime)
			require.ErrorIs(t, s.Client(name).SetQuota(ctx, quota), client.Unavailable)
			require.NoError(t, s.Records(s.Site(at)[0]).Add(ctx, nil, func(tx *records.Tx) error {
				tx.Put(record.Quota, []byte("ward"), []byte{7: 1})
				return nil
			}))
			rollBack()
			s.Boot(s.Site(at))
			nodetest.Join(s.Site(0), s.Site(1))
			s.Healthy()
			other := client.Quota{Sources: "other", Bytes: 2}
			require.NoError(t, s.Client("").SetQuota(ctx, other))
			requireQuotas(s, quota, other)
			status, err := s.Client("").Status(ctx)
			require.NoError(t, err)
			require.Empty(t, strings.Join(status.Problems, "\n"))
		})
	}
}

func TestManyQuotasAreSetAtOnce(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		var all sync.WaitGroup
		var want []client.Quota
		for i := range 40 {
			quota, admin := client.Quota{Sources: fmt.Sprint("ward-", i), Bytes: 1 << 30}, s.Client(nodetest.SiteNames[i%2])
			want = append(want, quota)
			all.Go(func() { assert.NoError(t, admin.SetQuota(t.Context(), quota)) })
		}
		all.Wait()
		requireQuotas(s, want...)
		require.Equal(t, len(want), s.Recorded("west", "quota"))
	})
}

// storeMaps stops the cluster, and leaves its maps as 0.5.0 would have.
func storeMaps(s *nodetest.Steered, edit func(*site.Map)) {
	s.Halt(s.Machines)
	for _, m := range s.Machines {
		old, err := settings.Cached(m.Disk, "/data/settings", m.Config.Map)
		require.NoError(s.T, err)
		old = old.CloneVT()
		old.Version = 9
		edit(old)
		require.NoError(s.T, settings.Cache(m.Disk, "/data/settings", old))
	}
}

func TestAConversionThatIsCancelledLosesNothingOfTheMaps(t *testing.T) {
	quota := client.Quota{Sources: "ward*", Bytes: 20 << 10}
	for name, edit := range map[string]func(*site.Map){
		"quotas": func(m *site.Map) { m.Quotas = []*site.Quota{{Sources: quota.Sources, Bytes: quota.Bytes}} },
		"revocations": func(m *site.Map) {
			m.Credentials.Revoked = []*site.Revocation{{Serial: site.NameKey("leaver"), Before: 1}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				storeMaps(s, edit)
				var intended, cancelled atomic.Bool
				s.Steer(func(h *nodetest.HeldCall) error {
					decide, ok := h.Request.(*records.Decide)
					if ok && decide.Intent.Undo != nil {
						cancelled.Store(true)
					} else if ok && !cancelled.Load() {
						intended.Store(true)
						return vault.Unavailable
					}
					return h.Send()
				})
				s.Boot(s.Machines)
				s.Await("the conversion has its intent", intended.Load)
				s.Halt(s.Site(0))
				s.Boot(s.Site(0))
				s.Await("it is cancelled", cancelled.Load)
				s.Healthy()
				for range 10 {
					if name == "quotas" {
						requireQuotas(s, quota)
					} else {
						made, err := s.Client("").LeastMade(t.Context(), "leaver")
						require.NoError(t, err)
						require.EqualValues(t, 2, made)
					}
					time.Sleep(3 * time.Second)
				}
				kept, err := settings.Cached(s.Machines[0].Disk, "/data/settings", s.Machines[0].Config.Map)
				require.NoError(t, err)
				require.Zero(t, len(kept.Quotas)+len(kept.Credentials.Revoked), "a later conversion is made")
			})
		})
	}
}

func TestTheMapsQuotasHoldUntilTheyAreRecords(t *testing.T) {
	stored, removed := client.Quota{Sources: "ward*", Bytes: 20 << 10}, client.Quota{Sources: "removed", Bytes: 1}
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		storeMaps(s, func(m *site.Map) {
			m.Quotas = []*site.Quota{{Sources: removed.Sources, Bytes: 1}, {Sources: stored.Sources, Bytes: stored.Bytes}}
		})
		s.BootAndSettle(s.Site(1))
		listed, err := s.Client("west").Quotas(ctx)
		require.NoError(t, err)
		require.Equal(t, []client.Quota{removed, stored}, listed, "one site alone cannot convert them")

		s.Boot(s.Site(0))
		s.Healthy()
		require.NoError(t, s.Client("").RemoveQuota(ctx, removed.Sources))
		for range 2 { // before and after the map is emptied
			requireQuotas(s, stored)
			_, err = s.Client("").Backup(ctx, nodetest.Noise(1, 100<<10), client.BackupOptions{Source: "ward-1"})
			require.ErrorContains(t, err, "quota")
			time.Sleep(time.Minute)
		}
		for _, m := range s.Machines {
			kept, err := settings.Cached(m.Disk, "/data/settings", m.Config.Map)
			require.NoError(t, err)
			require.Empty(t, kept.Quotas)
		}
	})
}

func TestTheMapsRevocationsHoldBeforeAndAfterTheyAreRecords(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "ward")
		revoked := []*site.Revocation{{Serial: site.NameKey("leaver"), Before: 1000}}
		for i := range 19_000 {
			revoked = append(revoked, &site.Revocation{Serial: fmt.Sprintf("z%023d", i), Until: 1 << 40})
		}
		storeMaps(s, func(m *site.Map) { m.Credentials.Revoked = revoked })
		requireRevoked := func(at string) {
			for made, want := range map[int64]error{1000: client.Denied, 1001: nil} {
				cfg, err := s.Secrets.Client(vault.Identity{Name: "leaver", Roles: vault.RoleRestore, Made: made})
				require.NoError(t, err)
				c, err := client.New(cfg, client.Options{Site: at, Cache: client.NoCache{}, Network: &s.Network})
				require.NoError(t, err)
				_, err = c.Describe(ctx, id)
				c.Close()
				require.ErrorIs(t, err, want, "made at %d, at %s", made, at)
			}
			made, err := s.Client(at).LeastMade(ctx, "leaver")
			require.NoError(t, err)
			require.EqualValues(t, 1001, made)
		}
		s.BootAndSettle(s.Site(1))
		requireRevoked("west")
		s.Boot(s.Site(0))
		s.Healthy()
		time.Sleep(time.Minute)
		for _, m := range s.Machines {
			kept, err := settings.Cached(m.Disk, "/data/settings", m.Config.Map)
			require.NoError(t, err)
			require.Empty(t, kept.Credentials.Revoked)
		}
		requireRevoked("west")
		s.PutBack(s.Site(0), empty(s.Site(0)))
		s.Boot(s.Site(0))
		s.Healthy()
		s.Halt(s.Site(1))
		requireRevoked("east")
	})
}

func TestR16_AClientRefusesOldImagesThatLackOnlyARevocation(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "ward")
		_, err := s.Client("").Issue(ctx, []client.Grant{{Name: "leaver", Roles: client.RoleRestore}})
		require.NoError(t, err)
		nodetest.RestartCutOff(s, func() {
			_, err := s.Client("").Revoke(ctx, "leaver")
			require.NoError(t, err)
		})
		_, err = s.Client("east").Describe(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)
	})
}
