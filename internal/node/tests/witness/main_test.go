// Package witness_test checks on whole nodes that a policy expires a backup only once a later one replaces it (R17).
package witness_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// ownMounts is replaced where tests mount anything.
var ownMounts = func() {}

func TestMain(m *testing.M) {
	ownMounts()
	nodetest.Main(m)
}

// ward is a source with a folder, whose policy keeps every backup for a minute.
type ward struct {
	nodetest.TwoSites
	top   string
	level vault.Level
}

type ids = []client.BackupID

// atBothLevels runs a test at the format level of 0.8.0 and at the next. The policy also has the given daily tier.
func atBothLevels(t *testing.T, daily *client.PolicyTier, test func(*testing.T, ward)) {
	for _, level := range []vault.Level{vault.LineLevel, vault.ProofLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			atLevel(t, level, daily, test)
		})
	}
}

func atLevel(t *testing.T, level vault.Level, daily *client.PolicyTier, test func(*testing.T, ward)) {
	top := t.TempDir()
	rules := &client.PolicyRules{
		Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Minute), Tiers: []*client.PolicyTier{daily, {}, {}, {}},
	}
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) {
		m.Settings.FormatLevel = uint32(level)
		m.Policies = &client.Policies{Revision: 1, Policies: []*policy.Policy{{Name: "p", Rules: rules}}}
	}, func(t *testing.T, s *nodetest.Steered) {
		test(t, ward{nodetest.TwoSites{Steered: s, Ctx: t.Context()}, top, level})
	})
}

func noPeriods() *client.PolicyTier { return new(client.PolicyTier) }

func (w ward) path(name string) string { return filepath.Join(w.top, name) }

func (w ward) write(name string, size int) {
	require.NoError(w.T, os.MkdirAll(filepath.Dir(w.path(name)), 0o755))
	require.NoError(w.T, os.WriteFile(w.path(name), nodetest.NoiseBytes(uint64(size), size), 0o600))
}

func (w ward) remove(name string) { require.NoError(w.T, os.RemoveAll(w.path(name))) }

func (w ward) try(siteName string, input client.Input, options client.BackupOptions) (*client.BackupResult, error) {
	time.Sleep(time.Millisecond) // so that each has a date of its own
	options.Source = "ward"
	return w.Client(siteName).Backup(w.Ctx, input, options)
}

func (w ward) save(input client.Input, options client.BackupOptions) client.BackupID {
	w.T.Helper()
	saved, err := w.try("east", input, options)
	require.NoError(w.T, err)
	return saved.ID
}

func (w ward) saveIncomplete(input client.Input, options client.BackupOptions) client.BackupID {
	w.T.Helper()
	saved, err := w.try("east", input, options)
	require.ErrorIs(w.T, err, client.Incomplete)
	return saved.ID
}

var full = client.BackupOptions{}

func without(patterns ...string) client.BackupOptions {
	return client.BackupOptions{Filter: client.Filter{Exclude: patterns}}
}

func accepting(options client.BackupOptions) client.BackupOptions {
	options.AllowEmpty = true
	return options
}

// left returns the backups that both sites have once the policy has done its work.
func (w ward) left() ids {
	w.T.Helper()
	for range 2 {
		time.Sleep(2 * time.Minute)
		w.CollectGarbage()
	}
	require.Equal(w.T, w.Saved("east"), w.Saved("west"))
	return w.Saved("east")
}

// preview returns the backups that a preview says will expire, and how many it says have no witness.
func (w ward) preview() (expiring ids, unwitnessed uint64) {
	admin := w.Client("")
	set, err := admin.Policies(w.Ctx)
	require.NoError(w.T, err)
	for _, effect := range nodetest.Collect(w.T, admin.ExplainPolicies(w.Ctx, set, func(u *client.Unthinned) { unwitnessed += u.Unwitnessed })) {
		if !effect.Expires.IsZero() {
			expiring = append(expiring, effect.Backup.ID)
		}
	}
	return expiring, unwitnessed
}
