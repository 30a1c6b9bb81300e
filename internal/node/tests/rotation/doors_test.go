package rotation

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withShape gives old secrets the present nodes, which are no secret.
func (h *hospital) withShape(old *config.Cluster) *config.Cluster {
	old.Map = h.Secrets.Map.CloneVT()
	old.Map.Credentials.Generation = nil
	return old
}

// renew returns a config with a new key.
func (h *hospital) renew(cfg *client.Config) *client.Config {
	pool := wire.NewPool(wire.PoolConfig{Network: &h.Network, TLS: cfg.ClientTLS(), Identify: pki.Identify})
	defer pool.Close()
	key, renewed := pki.NewKey(), *cfg
	reply, err := api.RenewCredential.Call(h.Ctx, pool.At(h.Machines[0].Config.Self().Address, 0), &api.CertifyRequest{PublicKey: pki.PublicKey(key)})
	require.NoError(h.T, err)
	renewed.Credential = &pki.Credential{Certificate: reply.Certificate, Key: key}
	return &renewed
}

func names(fates []client.Fate) (all []string) {
	for _, fate := range fates {
		all = append(all, fate.Name)
	}
	return all
}

func TestR32_AllThatAThiefHasMadeEndsAndAllThatIsEnrolledGoesOn(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		old := h.copyFile()
		open := func(cfg *client.Config) *client.Client {
			return h.open(cfg, client.Options{Cache: new(nodetest.MapCache)})
		}
		pc, _ := h.enrol(h.admin, machine("pc"))
		laptop, _ := h.enrol(h.admin, machine("laptop"))
		bo := h.enrolled(h.admin, client.Grant{Name: "bo", Roles: client.RoleAdmin})
		second := h.forge(old, vault.Identity{Name: "second", Roles: vault.RoleAdmin})
		honest := map[string]*client.Client{
			"enrolled": open(pc), "renewed twice": open(h.renew(h.renew(laptop))), "bo": bo, "enrolled by bo": h.enrolled(bo, machine("desk")),
			"kept": second, "enrolled by the kept": h.enrolled(second, machine("lab")),
		}

		thief := h.forge(old, vault.Identity{Name: "thief", Roles: vault.RoleAdmin})
		twinOf := func(honest *client.Config) *client.Config {
			id, err := honest.Identity()
			require.NoError(t, err)
			twin, err := old.Client(*id)
			require.NoError(t, err)
			return twin
		}
		accomplice, _ := h.enrol(bo, client.Grant{Name: "cy", Roles: client.RoleAdmin})
		recovery, err := thief.Issue(h.Ctx, []client.Grant{{Name: "pc", Roles: client.RoleSource, Source: "pc", Recovery: time.Hour}})
		require.NoError(t, err)
		stolen := map[string]*client.Client{
			"from the file": thief, "the first administrator": h.admin, "never used": h.forge(old, vault.Identity{Name: "x", Roles: vault.RoleSource, Source: "x"}),
			"a machine's twin": open(twinOf(pc)), "its twin, renewed": open(h.renew(h.renew(twinOf(pc)))), "recovery": open(recovery[0]),
			"enrolled by the thief":       h.enrolled(h.enrolled(thief, client.Grant{Name: "deputy", Roles: client.RoleAdmin}), machine("mole")),
			"enrolled by a person's twin": h.enrolled(open(twinOf(accomplice)), machine("rat")),
		}
		tokens, err := thief.Invite(h.Ctx, []client.Grant{machine("sleeper")}, time.Hour)
		require.NoError(t, err)
		h.Must(thief.IssueS3Key(h.Ctx, "leak", "db-*"))
		use := func(c *client.Client) error { return errOf(c.Shape(h.Ctx)) }
		for name, c := range stolen {
			if name != "never used" && name != "recovery" {
				require.NoError(t, use(c), name)
			}
		}
		require.NoError(t, h.ListAs(stolen["recovery"]))

		officer := h.enrolled(h.admin, client.Grant{Name: "alice", Roles: client.RoleCompliance})
		honest["alice"], h.admin = officer, bo
		var plan *client.RotationPlan
		options := client.RotateOptions{Keep: []string{"second"}, NoWait: true, Planned: func(p *client.RotationPlan) error { plan = p; return nil }}
		refusal := h.rotate(h.Ctx, options)
		require.ErrorIs(t, refusal, client.Denied)
		require.Nil(t, h.Status().MasterSecret)
		require.Subset(t, names(plan.Ending), []string{"admin", "thief", "deputy", "mole", "rat", "sleeper", "pc"})
		require.Equal(t, []string{"pc"}, names(plan.Doubtful))
		require.Equal(t, []string{"alice", "bo", "cy", "second"}, names(plan.Staying))
		require.Equal(t, []string{"leak"}, plan.S3Keys)
		h.Must(officer.Approve(h.Ctx, regexp.MustCompile(`approval grant (\w+)`).FindStringSubmatch(refusal.Error())[1]))

		// The second rotation must not bring back what the first has ended.
		for _, wait := range []bool{false, true, true} {
			options.NoWait = !wait
			if err := h.rotate(h.Ctx, options); client.KindOf(err) == client.Denied {
				h.Must(officer.Approve(h.Ctx, regexp.MustCompile(`approval grant (\w+)`).FindStringSubmatch(err.Error())[1]))
				require.NoError(t, h.rotate(h.Ctx, options))
			} else {
				require.NoError(t, err)
			}
			for name, c := range honest {
				require.NoError(t, use(c), name)
			}
			for name, c := range stolen {
				require.ErrorIs(t, h.ListAs(c), client.Denied, name)
				require.ErrorContains(t, h.ListAs(c), "ended with the master secret", name)
			}
			require.ErrorIs(t, errOf(client.Enrol(h.Ctx, tokens[0], filepath.Join(t.TempDir(), "c.json"), client.Options{Network: &h.Network})), client.Denied)
			s3Keys, err := bo.S3Keys(h.Ctx)
			require.NoError(t, err)
			require.Empty(t, s3Keys)
			h.opensNoDoor(old)
			pc = h.renew(pc)
			honest["renewed since"] = open(pc)
		}
		require.Len(t, h.Secrets.Former, 2)
		listed, err := bo.Credentials(h.Ctx, "mole")
		require.NoError(t, err)
		require.Equal(t, "revoked", listed[0].State)
		h.Must(bo.IssueS3Key(h.Ctx, "leak", "db-*"))
		h.backUp(h.enrolled(bo, machine("new")), "new", 1)
	})
}

func TestR32_AClientThatHasReachedTheClusterTrustsNoNodeFromTheOldFile(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		old := h.copyFile()
		away, path := h.enrol(h.admin, machine("pc"))
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
		h.Must(h.open(away, client.Options{}).RenewIfDue(h.Ctx, path))
		informed, err := config.LoadClient(path)
		require.NoError(t, err)

		// Each node's place is taken by one that only hands out a map.
		h.Halt(h.Machines)
		ask := func(secrets *config.Cluster, cfg *client.Config) error {
			for _, m := range h.Machines {
				fake, err := secrets.Node(m.Config.ID, "/data")
				require.NoError(t, err)
				accepting, _, err := fake.TLS(func() int64 { return time.Now().Unix() })
				require.NoError(t, err)
				server := wire.NewServer(wire.ServerConfig{TLS: accepting, Identify: pki.Identify})
				defer server.Close()
				api.GetMap.Handle(server, func(context.Context, *vault.Identity, *api.GetMapRequest) (*api.GetMapReply, error) {
					return &api.GetMapReply{Map: cfg.Map}, nil
				})
				listener, err := h.Network.Listen(m.Config.Self().Address)
				require.NoError(t, err)
				go server.Serve(listener) //nolint:errcheck // it ends with Close
			}
			return errOf(h.open(cfg, client.Options{}).Shape(h.Ctx))
		}
		require.NoError(t, ask(old, away), "one that has been away cannot tell")
		require.ErrorIs(t, ask(old, informed), client.Unavailable)
		require.NoError(t, ask(h.Secrets, informed))
		require.NoError(t, ask(h.Secrets, away))
	})
}

func TestR32_ARotationThatIsRefusedChangesNothing(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		stale := filepath.Join(t.TempDir(), "stale.json")
		require.NoError(t, h.Secrets.Save(stale))
		require.ErrorIs(t, errOf(h.enrolled(h.admin, machine("pc")).RotateSecret(h.Ctx, h.file, client.RotateOptions{})), client.Denied)
		require.ErrorIs(t, h.rotate(h.Ctx, client.RotateOptions{Keep: []string{"nobody"}}), client.NotFound)
		require.Nil(t, h.Secrets.Next)

		// The file cannot be replaced once its folder has gone.
		err := errOf(h.admin.RotateSecret(h.Ctx, h.file, client.RotateOptions{Planned: func(*client.RotationPlan) error { return os.RemoveAll(filepath.Dir(h.file)) }}))
		require.ErrorContains(t, err, "nothing has changed")
		h.file = filepath.Join(t.TempDir(), "secrets.json")
		require.NoError(t, h.Secrets.Save(h.file))

		down := h.At(nodetest.West)[7:]
		h.Halt(down)
		require.ErrorContains(t, h.rotate(h.Ctx, client.RotateOptions{}), "west-7")
		require.Nil(t, h.Status().MasterSecret)
		h.Boot(down)
		h.Healthy()

		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
		require.ErrorContains(t, errOf(h.admin.RotateSecret(h.Ctx, stale, client.RotateOptions{})), "out of date")
	})
}

func TestR32_AConfigThatWasReplacedBeforeARotationOpensNothing(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		m := h.Machines[0]
		copied := m.Config
		again, err := h.Secrets.Node(copied.ID, "/data")
		require.NoError(t, err)
		h.Halt(h.Machines[:1])
		m.Config = again
		h.BootAndSettle(h.Machines[:1])
		h.Healthy()
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
		require.False(t, copied.Ring(h.Secrets.Map).Whole())
		require.True(t, again.Ring(h.Secrets.Map).Whole())

		h.Halt(h.Machines[:1])
		m.Config = copied
		h.Boot(h.Machines[:1])
		require.ErrorContains(t, <-m.Process.Ended, "make it again")
		m.Process = nil
	})
}

func TestR32_AnOlderCopyAndANodesConfigMakeUpForALostFile(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		older, nodeFile, pc := h.copyFile(), filepath.Join(t.TempDir(), "node.json"), h.enrolled(h.admin, machine("pc"))
		h.backUp(pc, "pc", 1)
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		lost := h.copyFile()
		require.NoError(t, older.Save(h.file))

		forged, err := older.Node(h.Machines[0].Config.ID, "/data")
		require.NoError(t, err)
		require.NoError(t, forged.Save(nodeFile))
		require.ErrorIs(t, h.rotate(h.Ctx, client.RotateOptions{FromNode: nodeFile}), client.Invalid)

		require.NoError(t, h.Machines[0].Config.Save(nodeFile))
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{FromNode: nodeFile}))
		h.opensNoDoor(lost)
		for _, answer := range h.asNode(h.Secrets)() {
			require.NoError(t, answer)
		}
		h.restoresFromEachSiteAlone()
	})
}

func TestR32_ACredentialThatAnEarlierReleaseRenewedPutsItsKeyOnRecord(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		cfg, path := h.enrol(h.admin, client.Grant{Name: "audra", Roles: client.RoleAuditor})
		// Such a renewal has no proof, and left only its end in the record.
		id, err := cfg.Identity()
		require.NoError(t, err)
		id.Expires, id.Proofs = id.Expires+200*24*3600, ""
		issuer, err := h.Machines[0].Config.Issuer()
		require.NoError(t, err)
		cfg.Credential, err = issuer.Issue(*id)
		require.NoError(t, err)
		require.NoError(t, cfg.Save(path))
		audra := h.open(cfg, client.Options{})
		require.NoError(t, audra.Register(h.Ctx))
		doubtful := func() []string {
			plan, err := h.admin.PlanRotation(h.Ctx, nil)
			require.NoError(t, err)
			return names(plan.Doubtful)
		}
		require.Equal(t, []string{"audra"}, doubtful())

		renewed, err := audra.RenewIfDue(h.Ctx, path)
		require.NoError(t, err)
		require.True(t, renewed)
		require.Empty(t, doubtful())
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
		cfg, err = config.LoadClient(path)
		require.NoError(t, err)
		renewed, err = h.open(cfg, client.Options{}).RenewIfDue(h.Ctx, path)
		require.NoError(t, err)
		require.False(t, renewed)
		require.NoError(t, h.ListAs(h.open(cfg, client.Options{})))
	})
}
