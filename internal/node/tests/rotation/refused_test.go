package rotation

import (
	"context"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func (h *hospital) readFile() string {
	text, err := os.ReadFile(h.file)
	require.NoError(h.T, err)
	return string(text)
}

func TestAR12_ARefusedRotationLeavesNoSecretAndItsApprovalServesTheNext(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		officer := h.forge(h.Secrets, vault.Identity{Name: "olga", Roles: vault.RoleCompliance})
		require.NoError(t, officer.Register(h.Ctx))
		before := h.readFile()
		refusal := h.rotate(h.Ctx, client.RotateOptions{})
		require.ErrorIs(t, refusal, client.Denied)
		require.Equal(t, before, h.readFile())
		h.Must(officer.Approve(h.Ctx, regexp.MustCompile(`approval grant (\w+)`).FindStringSubmatch(refusal.Error())[1]))

		down := h.At(nodetest.West)[7:]
		h.Halt(down)
		require.ErrorIs(t, h.rotate(h.Ctx, client.RotateOptions{}), client.Unavailable)
		require.Equal(t, before, h.readFile())
		h.Boot(down)
		h.Healthy()

		copied := h.copyFile()
		done, err := h.admin.RotateSecret(h.Ctx, h.file, client.RotateOptions{})
		require.NoError(t, err)
		require.False(t, done.Resumed)
		h.opensNoDoor(copied)
	})
}

// A killed run leaves its secret in the file, and so did each refused one of 0.8.0.
func TestAR12_ASecretThatLayInTheFileIsNeverAskedForAgain(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		copied := h.copyFile()
		require.NoError(t, copied.DrawNext())
		require.NoError(t, copied.Save(h.file))
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		h.opensNoDoor(copied)
		require.Empty(t, h.Secrets.Abandoned)
	})
}

// The file has given a secret up for another, and its request then turns out to have acted.
func TestAR12_AnAbandonedSecretThatTheClusterHasTakenIsNotLost(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		h.backUp(h.Client(""), "pc", 1)
		ctx, kill := context.WithCancel(h.Ctx)
		var killed atomic.Bool
		h.Steer(func(call *nodetest.HeldCall) error {
			err := call.Send()
			if logging(1, (*site.Generation).Changing)(call) && !killed.Swap(true) {
				kill()
			}
			return err
		})
		require.ErrorIs(t, h.rotate(ctx, client.RotateOptions{}), client.Unknown)
		taken := h.Secrets.Next.MasterSecret
		require.NoError(t, h.Secrets.DrawNext())
		require.NoError(t, h.Secrets.Save(h.file))

		done, err := h.admin.RotateSecret(h.Ctx, h.file, client.RotateOptions{})
		require.NoError(t, err)
		require.True(t, done.Resumed)
		h.Secrets = h.copyFile()
		require.Equal(t, taken, h.Secrets.MasterSecret)
		h.restoresFromEachSiteAlone()
	})
}

// The rig's administrator stands for the thief's here. It has the first one's name and role, and is met before it.
func TestAR12_OnlyTheCredentialThatInitMadeIsTheFirstAdministrators(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		ends := pki.Expiry(time.Now().Unix())
		cfg, err := h.Secrets.Client(vault.Identity{Name: "admin", Roles: vault.RoleAdmin, Expires: ends})
		require.NoError(t, err)
		id, err := cfg.Identity()
		require.NoError(t, err)
		h.Secrets.NoteFounder(id)
		h.Halt(h.Machines)
		for _, m := range h.Machines {
			m.Config, err = h.Secrets.Node(m.Config.ID, "/data")
			require.NoError(t, err)
		}
		h.Boot(h.Machines)
		h.Healthy()

		mole := h.enrolled(h.admin, machine("mole"))
		require.Regexp(t, `"admin" was made from secrets`, h.Status().Warnings)
		founder := h.open(cfg, client.Options{})
		require.NoError(t, founder.Register(h.Ctx))
		pc := h.enrolled(founder, machine("pc"))

		h.admin = h.forge(h.Secrets, vault.Identity{Name: "ops", Roles: vault.RoleAdmin})
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
		require.NoError(t, h.ListAs(pc))
		require.ErrorIs(t, h.ListAs(mole), client.Denied)
	})
}
