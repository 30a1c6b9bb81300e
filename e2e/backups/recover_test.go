//go:build unix

package backups

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestAnOutageIsRehearsedAndRecoveredFrom(t *testing.T) {
	t.Parallel()
	c, out, plan := e2e.StartCluster(t), t.TempDir(), filepath.Join(t.TempDir(), "outage.yaml")
	trees := map[string]string{}
	for i, source := range []string{"web1", "web2", "../web3", "db"} {
		trees[source] = e2e.MakeTree(t, uint64(i), 5-i, 64<<10)
		c.Backup(trees[source], source)
	}
	_, all := listOf(c.User)
	c.Backup(e2e.MakeTree(t, 9, 5, 64<<10), "web1")
	writePlan := func(more string) {
		e2e.WriteFile(t, plan, fmt.Appendf(nil, "at: %s\nparallel: 1\nrestore:\n- sources: '*'\n  to: %s/{source}\n- sources: d?\n  to: %[2]s/{source}\n  critical: yes\n%s",
			all[3].Created.Format(time.RFC3339Nano), out, more))
	}
	requireBack := func(source, folder string) {
		t.Helper()
		require.Equal(t, e2e.DescribeTree(t, trees[source]), e2e.DescribeTree(t, filepath.Join(out, folder)))
	}

	writePlan("deadline: 1ms\n")
	require.Nil(t, c.Status().Rehearsal)
	missed := c.Run("recover", plan, "--rehearse")
	require.Equal(t, 1, missed.Code)
	require.Contains(t, missed.Stdout, "would be missed: 1 critical source took")
	require.False(t, c.Status("--site", "west").Rehearsal.Met)
	writePlan("")
	require.Contains(t, c.OK("recover", plan, "--rehearse", "--site", "west"), "would be met")
	c.OK("recover", plan, "--rehearse", "--only", "web1")
	last := c.Status("--site", "east").Rehearsal
	require.Equal(t, []any{true, "outage.yaml", "west", uint32(4), uint64(14 * 64 << 10)}, []any{last.Met, last.Plan, last.Site, last.Sources, last.Bytes})
	require.Empty(t, must(os.ReadDir(out)))

	c.Dev("kill", "east")
	direct := must(client.Open(c.Config, client.Options{Cache: client.NoCache{}}))
	defer direct.Close()
	require.NoError(t, direct.Walk(t.Context(), must(client.ParseBackupID(all[0].ID)), "", func(e *client.Entry) error {
		if e.Path == "" {
			require.Positive(t, c.Status().Sites[1].Restores)
		}
		return nil
	}))

	// It is interrupted after two sources, one of which is then put to work.
	ctx, interrupt := context.WithCancel(t.Context())
	var order []string
	options := client.RecoverOptions{Journal: filepath.Join(t.TempDir(), "journal"), Ended: func(s client.RecoveredSource) {
		if order = append(order, s.Source); len(order) == 2 {
			interrupt()
		}
	}}
	_, err := direct.Recover(ctx, must(client.ReadRecoveryPlan(plan)), options)
	require.ErrorIs(t, err, context.Canceled)
	e2e.WriteFile(t, out+"/db/new-work", nil)
	_, err = direct.Recover(t.Context(), must(client.ReadRecoveryPlan(plan)), options)
	require.NoError(t, err)
	require.Equal(t, []string{"db", "web1", "web2", "../web3"}, order)
	require.FileExists(t, out+"/db/new-work")
	require.NoFileExists(t, options.Journal)
	requireBack("web1", "web1")
	requireBack("../web3", "%2E.%2Fweb3")

	// A mistake costs only its own source, and is mended between tries.
	out = t.TempDir()
	writePlan("- {sources: [wbe1, 'mail*'], to: '" + out + "/typo/{source}'}\n")
	failed := c.Run("recover", plan, "--json")
	require.Equal(t, 4, failed.Code, failed.Stderr)
	var result struct {
		Sources []struct{ Source, State string }
	}
	require.NoError(t, json.Unmarshal([]byte(failed.Stdout), &result))
	require.Equal(t, "[{db done} {web1 done} {web2 done} {../web3 done} {wbe1 failed} {mail* failed}]", fmt.Sprint(result.Sources))
	writePlan("")
	require.Equal(t, 4, strings.Count(c.OK("recover", plan), "restored earlier"))
	requireBack("db", "db")
	require.NoError(t, os.RemoveAll(out+"/web2"))
	e2e.WriteFile(t, out+"/web2/other", nil)
	again := c.Run("recover", plan)
	require.Equal(t, []int{1, 3, 1}, []int{again.Code, strings.Count(again.Stdout, "restored earlier"), strings.Count(again.Stdout, "holds other files")})

	// Each replacement machine has the same path, and runs its own part.
	out = t.TempDir()
	e2e.WriteFile(t, plan, []byte("restore:\n- sources: web*\n  to: "+out+"/srv\n"))
	require.Contains(t, c.Fails(2, "recover", plan), "would both write")
	c.Fails(2, "recover", plan, "--only", "db")
	c.As(vault.Identity{Name: "web2", Roles: vault.RoleSource, Source: "web2"}).OK("recover", plan)
	requireBack("web2", "srv")

	// One machine has two sources' credentials. The part that ends well leaves the other's journal alone.
	e2e.WriteFile(t, plan, []byte("restore:\n- {sources: [web1, web2], to: '"+out+"/{source}'}\n- {sources: web1, to: '"+out+"/srv'}\n"))
	first, second := c.As(vault.Identity{Name: "web1", Roles: vault.RoleSource, Source: "web1"}), c.As(vault.Identity{Name: "web2", Roles: vault.RoleSource, Source: "web2"})
	require.Equal(t, 1, first.Run("recover", plan).Code)
	first.OK("recover", plan, "--config", second.Config)
	require.Contains(t, first.Run("recover", plan).Stderr, "Carrying on")
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
