package rotation

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// inACopy rotates the secret, and then lets a thief act on images of all machines from before, with the secrets of
// then.
// It leaves the true cluster running, and returns the thief's disks.
func (h *hospital) inACopy(act func(old *config.Cluster)) (fed []*disktest.Disk) {
	old, images := h.copyFile(), h.CopyDisks(h.Machines)
	require.NoError(h.T, h.rotate(h.Ctx, client.RotateOptions{}))
	current, disks := h.Secrets, h.CopyDisks(h.Machines)

	h.PutBack(h.Machines, images)
	h.Secrets = old
	h.Boot(h.Machines)
	h.Healthy()
	act(old)
	time.Sleep(nodetest.SettleTime)
	fed = h.CopyDisks(h.Machines)

	h.PutBack(h.Machines, disks)
	h.Secrets = current
	h.Boot(h.Machines)
	h.Healthy()
	return fed
}

// bring starts one machine on another disk.
func (h *hospital) bring(index int, disk *disktest.Disk) {
	one := h.Machines[index : index+1]
	h.PutBack(one, []*disktest.Disk{disk})
	h.Boot(one)
	time.Sleep(2 * time.Minute)
}

func TestAR4_AnOldImageCarriesNothingPastARotation(t *testing.T) {
	inHospital(t, 2, func(t *testing.T, h *hospital) {
		pc := h.enrolled(h.admin, machine("pc"))
		h.backUp(pc, "pc", 1)
		h.Must(h.Client("").HoldSources(h.Ctx, "pc", "court", "an order"))
		fed := h.inACopy(func(*config.Cluster) {
			thief := h.Client("")
			h.SetPolicy(time.Hour, 0)
			require.NoError(t, thief.SetQuota(h.Ctx, client.Quota{Sources: "*", Bytes: 1}))
			h.Must(thief.ReleaseSources(h.Ctx, "pc", "court", "a lie"))
			h.Must(thief.Revoke(h.Ctx, "pc"))
			for id := range h.saved {
				require.NoError(t, h.Erase(id))
			}
			for i := range 20 { // its version passes the true one
				h.Must(thief.HoldSources(h.Ctx, "*", fmt.Sprint("spite-", i), "a lie"))
			}
		})

		// The first node of each cell at each site.
		for index := 0; index < len(h.Machines); index += config.MinCellNodes {
			h.bring(index, fed[index])
			h.Healthy()
		}
		h.Halt(h.Machines)
		h.Boot(h.Machines)
		h.Healthy()
		for _, name := range nodetest.SiteNames {
			officer := h.Client(name)
			policies, err := officer.Policies(h.Ctx)
			require.NoError(t, err)
			require.Empty(t, policies.GetPolicies())
			quotas, err := officer.Quotas(h.Ctx)
			require.NoError(t, err)
			require.Empty(t, quotas)
			holds, err := officer.SourceHolds(h.Ctx)
			require.NoError(t, err)
			require.Len(t, holds, 21, "a hold stands whoever has placed it")
			require.True(t, slices.ContainsFunc(holds, func(hold client.Hold) bool { return hold.Name == "court" }))
		}
		h.backUp(pc, "pc", 2)
		h.restoresFromEachSiteAlone()
	})
}

func TestAR4_ARotationInACopyDoesNotPassTheTrueOne(t *testing.T) {
	for _, rotations := range []int{1, 2} {
		t.Run(fmt.Sprint(rotations), func(t *testing.T) {
			inHospital(t, 1, func(t *testing.T, h *hospital) {
				var stolen *config.Cluster
				fed := h.inACopy(func(old *config.Cluster) {
					file := filepath.Join(t.TempDir(), "stolen.json")
					require.NoError(t, old.Save(file))
					h.SetPolicy(time.Hour, 0)
					require.NoError(t, h.Client("").SetQuota(h.Ctx, client.Quota{Sources: "*", Bytes: 1}))
					for range rotations {
						thief := h.forge(h.Secrets, vault.Identity{Name: "thief", Roles: vault.RoleAdmin})
						h.Must(thief.RotateSecret(h.Ctx, file, client.RotateOptions{}))
						var err error
						stolen, err = config.LoadCluster(file)
						require.NoError(t, err)
						h.Secrets = stolen
					}
				})
				h.bring(3, fed[3])
				h.Halt(h.Machines[3:4])

				officer := h.Client("")
				m, err := officer.Shape(h.Ctx)
				require.NoError(t, err)
				require.Equal(t, []byte(h.Secrets.RootKey.Root()), m.Generation().Root)
				require.Empty(t, m.Policies.GetPolicies())
				quotas, err := officer.Quotas(h.Ctx)
				require.NoError(t, err)
				require.Empty(t, quotas)
				h.backUp(officer, "pc", 1)
			})
		})
	}
}

func TestAR4_ANodeOfAReplacedSecretCannotOfferAnEditedMap(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		old, images := h.copyFile(), h.CopyDisks(h.Machines[:1])
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		edited, err := h.admin.Shape(h.Ctx)
		require.NoError(t, err)
		h.Halt(h.Machines[1:])
		h.bring(0, images[0])
		answers := h.callAsNode(old, "leaderless.map", &settings.Offer{Map: edited})()
		require.ErrorContains(t, answers[0], "does not admit")
	})
}

// Each cut falls when east alone has logged a step, so west has heard of less of the rotation.
func TestAR4_WhatOneSiteTookAloneDuringARotationSurvives(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		moments := []moment{
			logging(1, (*site.Generation).Changing), logging(1, inForce), logging(1, (*site.Generation).GetComplete),
		}
		var machines []*client.Config
		for step := range moments {
			cfg, _ := h.enrol(h.admin, machine(fmt.Sprint("pc-", step)))
			machines = append(machines, cfg)
		}
		officer, _ := h.enrol(h.admin, client.Grant{Name: "ada", Roles: client.RoleAdmin})
		atWest := h.open(officer, client.Options{Site: "west"})
		reached, resume := make(chan struct{}), make(chan struct{})
		var next atomic.Int32
		h.Steer(func(call *nodetest.HeldCall) error {
			step := next.Load()
			if int(step) == len(moments) || !moments[step](call) || !next.CompareAndSwap(step, step+1) {
				return call.Send()
			}
			err := call.Send()
			reached <- struct{}{}
			<-resume
			return err
		})
		done := make(chan struct{})
		go func() {
			defer close(done)
			h.rotateUntilDone(1)
		}()
		for step := range moments {
			<-reached
			h.Cut()
			assert.ErrorIs(t, errOf(atWest.Revoke(h.Ctx, fmt.Sprint("pc-", step))), client.OneSite, "step %d", step)
			nodetest.Join(h.At(nodetest.East), h.At(nodetest.West))
			resume <- struct{}{}
		}
		<-done
		h.Secrets = h.copyFile()
		h.Healthy()
		for _, name := range nodetest.SiteNames {
			for step, cfg := range machines {
				refusal := h.ListAs(h.open(cfg, client.Options{Site: name}))
				require.ErrorIs(t, refusal, client.Denied, "step %d", step)
				require.NotContains(t, refusal.Error(), "master secret", "it is the revocation that ends it")
			}
		}
	})
}

func TestAR11_TheClusterConfirmsOnlyItsOwnReceipts(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		early, live, both := h.Save("east", "early"), h.Save("east", "live"), h.Save("west", "both")
		erase := func(id client.BackupID) *client.Receipt {
			r, err := h.Client("").Erase(h.Ctx, id)
			require.NoError(t, err)
			return r
		}
		old := erase(early)
		var forged, another *client.Receipt
		h.inACopy(func(*config.Cluster) { forged, another = erase(live), erase(both) })
		require.NoError(t, errOf(forged.Verify(h.Secrets.Trust)), "its signatures are as good as any")

		auditor := h.Client("")
		_, err := auditor.ConfirmReceipt(h.Ctx, forged)
		require.ErrorIs(t, err, client.Failed)
		for r, want := range map[*client.Receipt]bool{old: true, erase(both): true, another: false} {
			confirmed, err := auditor.ConfirmReceipt(h.Ctx, r)
			require.NoError(t, err)
			require.Equal(t, want, confirmed)
		}
	})
}
