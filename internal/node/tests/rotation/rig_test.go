// Package rotation tests on whole nodes that an old master secret opens no door and no disk (R32).
package rotation

import (
	"context"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

// hospital is a cluster with its secrets in a file, and its first administrator.
type hospital struct {
	nodetest.TwoSites
	file  string
	admin *client.Client

	mu    sync.Mutex
	saved map[client.BackupID]uint64 // to the seed of its bytes
}

const backupBytes = 9 << 10

func inHospital(t *testing.T, cells int, test func(*testing.T, *hospital)) {
	nodetest.WithSites(t, cells, func(t *testing.T, c nodetest.TwoSites) {
		h := &hospital{TwoSites: c, file: filepath.Join(t.TempDir(), "secrets.json"), saved: map[client.BackupID]uint64{}}
		require.NoError(t, c.Secrets.Save(h.file))
		h.admin = h.forge(c.Secrets, vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
		require.NoError(t, h.admin.Register(h.Ctx))
		test(t, h)
	})
}

func (h *hospital) open(cfg *client.Config, options client.Options) *client.Client {
	if options.Network = &h.Network; options.Cache == nil {
		options.Cache = client.NoCache{}
	}
	c, err := client.New(cfg, options)
	require.NoError(h.T, err)
	h.Clients = append(h.Clients, c)
	return c
}

// forge does what "credential issue --secrets" does.
func (h *hospital) forge(secrets *config.Cluster, id vault.Identity) *client.Client {
	if id.Expires == 0 {
		id.Expires = pki.Expiry(time.Now().Unix())
	}
	cfg, err := secrets.Client(id)
	require.NoError(h.T, err)
	return h.open(cfg, client.Options{})
}

// enrol returns the config of a credential, and its path.
func (h *hospital) enrol(by *client.Client, grant client.Grant) (*client.Config, string) {
	tokens, err := by.Invite(h.Ctx, []client.Grant{grant}, time.Hour)
	require.NoError(h.T, err)
	path := filepath.Join(h.T.TempDir(), "client.json")
	cfg, err := client.Enrol(h.Ctx, tokens[0], path, client.Options{Network: &h.Network})
	require.NoError(h.T, err)
	return cfg, path
}

func machine(name string) client.Grant {
	return client.Grant{Name: name, Roles: client.RoleSource, Source: name}
}

func (h *hospital) enrolled(by *client.Client, grant client.Grant) *client.Client {
	cfg, _ := h.enrol(by, grant)
	return h.open(cfg, client.Options{Cache: new(nodetest.MapCache)})
}

// copyFile returns the secrets as they are now.
func (h *hospital) copyFile() *config.Cluster {
	secrets, err := config.LoadCluster(h.file)
	require.NoError(h.T, err)
	return secrets
}

// rotate also gives the rig the new secrets.
func (h *hospital) rotate(ctx context.Context, options client.RotateOptions) error {
	_, err := h.admin.RotateSecret(ctx, h.file, options)
	h.Secrets = h.copyFile()
	return err
}

// backUp accepts a backup that is parked.
func (h *hospital) backUp(from *client.Client, source string, seed uint64) {
	result, err := from.Backup(h.Ctx, nodetest.Noise(seed, backupBytes), client.BackupOptions{Source: source, Park: true})
	if errors.Is(err, client.OneSite) || assert.NoError(h.T, err) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.saved[result.ID] = seed
	}
}

// restoresFromEachSiteAlone checks every backup that was saved.
func (h *hospital) restoresFromEachSiteAlone() {
	for at, name := range nodetest.SiteNames {
		h.Healthy()
		h.StopSite(vault.Site(at).Other())
		reader := h.Client(name)
		for id, seed := range h.saved {
			nodetest.Restores(h.T, reader, id, nodetest.NoiseBytes(seed, backupBytes))
		}
		h.Boot(h.At(vault.Site(at).Other()))
	}
	h.Healthy()
}

// wraps returns the wrapped keys in a site's logs, which a thief is taken to keep for ever.
func (h *hospital) wraps() map[client.BackupID][]*catalog.Wrap {
	all, seen := map[client.BackupID][]*catalog.Wrap{}, map[[2]uint32]bool{}
	for _, m := range h.Machines {
		self := m.Config.Self()
		if cell := [2]uint32{self.Site, self.Cell}; m.Process != nil && !seen[cell] {
			seen[cell] = true
			h.ViewCurrent(m, func(state rsm.Reader) {
				for id, wrap := range catalog.Wraps(state, self.SiteID()) {
					all[id] = append(all[id], wrap.CloneVT())
				}
			})
		}
	}
	return all
}

// opened counts the wraps, of the present ones and some earlier ones, that a secret opens with the shards on all disks.
func (h *hospital) opened(secret config.Secret, earlier map[client.BackupID][]*catalog.Wrap) (count int) {
	type name struct {
		backup vault.BackupID
		secret uint64
	}
	shards := map[name]keys.Shards{}
	for _, m := range h.Machines {
		files, err := m.Disk.List("/data/keys")
		require.NoError(h.T, err)
		for _, base := range files {
			file, err := m.Disk.Open("/data/keys/" + base)
			require.NoError(h.T, err)
			raw, err := io.ReadAll(file)
			require.NoError(h.T, errors.Join(err, file.Close()))
			for one := range slices.Chunk(raw, keys.SlotSize) {
				if slot, err := keys.ParseSlot(one); err == nil {
					found := shards[name{slot.Backup, slot.Secret}]
					found[slot.Position] = slot.Shard[:]
					shards[name{slot.Backup, slot.Secret}] = found
				}
			}
		}
	}
	all := h.wraps()
	for id := range maps.Keys(earlier) {
		all[id] = append(all[id], earlier[id]...)
	}
	master := [32]byte(secret.Keys().Wrapping)
	for id, wraps := range all {
		for _, wrap := range wraps {
			for _, wrap := range append(wrap.Earlier, wrap) {
				if _, err := keys.Unwrap(&master, id, shards[name{id, wrap.Secret}], wrap.Wrapped); err == nil {
					count++
				}
			}
		}
	}
	return count
}

// asNode returns how each node answers one who holds a node's config that some secrets have made. The connections stay open.
func (h *hospital) asNode(secrets *config.Cluster) (ask func() []error) {
	return h.callAsNode(secrets, "settings.fetch", new(api.Empty))
}

func (h *hospital) callAsNode(secrets *config.Cluster, method string, request wire.Message) (ask func() []error) {
	cfg, err := secrets.Node(h.Machines[0].Config.ID, "/data")
	require.NoError(h.T, err)
	_, dialling, err := cfg.TLS(func() int64 { return time.Now().Unix() })
	require.NoError(h.T, err)
	pool := wire.NewPool(wire.PoolConfig{Network: &h.Network, TLS: dialling, Identify: pki.Identify})
	h.T.Cleanup(pool.Close)
	spec := wire.Spec{Name: method, Roles: vault.RoleNode}
	return func() (answers []error) {
		for _, m := range h.Machines {
			if m.Process != nil {
				err := pool.At(m.Config.Self().Address, m.Config.ID).Call(h.Ctx, spec, request, new(api.Empty))
				answers = append(answers, err)
			}
		}
		return answers
	}
}

// opensNoDoor tries a client's and a node's credential from some secrets at every node.
func (h *hospital) opensNoDoor(old *config.Cluster) {
	h.T.Helper()
	for _, answer := range h.asNode(old)() {
		require.ErrorContains(h.T, answer, "has been replaced")
	}
	cfg, err := old.Client(vault.Identity{Name: "thief", Roles: vault.AnyUser, Source: vault.AnySource})
	require.NoError(h.T, err)
	pool := wire.NewPool(wire.PoolConfig{Network: &h.Network, TLS: cfg.ClientTLS(), Identify: pki.Identify})
	defer pool.Close()
	for _, m := range h.Machines {
		if m.Process != nil {
			_, err := api.GetMap.Call(h.Ctx, pool.At(m.Config.Self().Address, m.Config.ID), new(api.GetMapRequest))
			require.ErrorIs(h.T, err, client.Denied, m.Config.Self().Name)
		}
	}
}

func errOf[T any](_ T, err error) error { return err }
