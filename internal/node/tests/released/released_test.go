//go:build unix

package released_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Each archive is a stopped development cluster that a release wrote, with secrets
// that guard nothing else. None ever changes: every later release must open them.
func TestTheReleasesStoresOpenWhole(t *testing.T) {
	t.Run("release 0.1.0", func(t *testing.T) {
		openStore(t, unpack(t, "store-v1.tar.gz"), "7c9be63d89d9d9b316e417c745030000", []string{"locked", "held", "plain"}, func(*client.Client) {})
	})
	t.Run("with shared packs, a quota and a case", func(t *testing.T) {
		second := unpack(t, "store-v1-second.tar.gz")
		openStore(t, second, "a6a3bd784e5230b046b5bfc945030000", []string{"held", "plain", "locked"}, func(c *client.Client) {
			require.Equal(t, packOfOwnFile(t, c, "locked"), packOfOwnFile(t, c, "plain"))
			used, err := c.Usage(t.Context(), "plain")
			require.NoError(t, err)
			require.Equal(t, &client.Usage{Quota: 1 << 30, Bytes: 10997, Backups: 1}, used)
			changeAQuota(t, c, second, "*")
			open, err := c.Case(t.Context(), "DSR-1")
			require.NoError(t, err)
			var holders, lookalikes []string
			for found, err := range c.Search(t.Context(), open.Paths, open.Sources) {
				require.NoError(t, err)
				lookalikes = append(lookalikes, found.Lookalikes...)
				if len(found.Lookalikes) == 0 {
					require.Empty(t, found.Unreadable)
					holders = append(holders, found.Backup.Source)
				}
			}
			require.Equal(t, []string{"locked"}, holders)
			require.Equal(t, []string{"/tmp/records/held/own", "/tmp/records/plain/own"}, lookalikes)
		})
	})
	// Its small packs have been merged, and the erased backup's slots wiped. Part of its state is in tables, and the rest in the log.
	t.Run("release 0.4.0", func(t *testing.T) {
		sources := []string{"locked", "member-4", "member-8", "member-2", "member-6", "member-3", "member-7", "member-5", "member-1",
			"held", "plain", "redacted", "wide", "wide"}
		openStore(t, unpack(t, "store-0.4.0.tar.gz"), "ff2d73c36b74cbf752e3eecb45030000", sources, func(c *client.Client) {
			groups := map[vault.PackID]bool{}
			for _, member := range sources[1:9] {
				groups[packOfOwnFile(t, c, member)] = true
			}
			require.Less(t, len(groups), 8, "some of the members were committed in one group")
			requireRedacted(t, c, "d03aa8a7a3c7916a9fe3eecb45030000", "DSR-1")
			status, err := c.Status(t.Context())
			require.NoError(t, err)
			require.NotNil(t, status.Rehearsal)
			backUpOnACountedParent(t, c)
			checks, err := c.Check(t.Context(), true)
			require.NoError(t, err)
			require.Equal(t, []client.SiteCheck{{Site: checks[0].Site, Backups: uint64(len(sources))}}, checks)
		})
	})
	// They have named changes, the marks of requests, and two lives. An export and the trails' ends lie beside them.
	// The first has part of its state in tables. The second has the later files of the state folder, and the record of what its trails back.
	for _, store := range []struct{ archive, erased, redacted string }{
		{"store-0.5.0.tar.gz", "afdbb92ff5c98e28c4f5a9d345030000", "0390b7bc750dddd3abf7a9d345030000"},
		{"store-0.5.0-final.tar.gz", "0188d618a61f40f5f8a69bd745030000", "17ea8b4bc2291e8f15ca9bd745030000"},
	} {
		t.Run(store.archive, func(t *testing.T) {
			dir, sources := unpack(t, store.archive), []string{"locked", "held", "plain", "redacted", "member-1", "member-2"}
			requireValidExport(t, dir)
			openStore(t, dir, store.erased, sources, func(c *client.Client) {
				requireRedacted(t, c, store.redacted, "DSR-1")
				requireSettings(t, c)
				changeAQuota(t, c, dir, "plain")
				requireTrailsGoOn(t, c, dir)
				changeAHeldBackup(t, c)
				checks, err := c.Check(t.Context(), true)
				require.NoError(t, err)
				require.Equal(t, []client.SiteCheck{{Site: checks[0].Site, Backups: uint64(len(sources))}}, checks)
			})
		})
	}
}

func requireValidExport(t *testing.T, dir string) {
	secrets, err := config.LoadCluster(filepath.Join(dir, "dev-cluster.json"))
	require.NoError(t, err)
	raw, err := os.ReadFile(filepath.Join(dir, "export.json"))
	require.NoError(t, err)
	export, err := receipt.ParseExport(raw)
	require.NoError(t, err)
	require.Len(t, export.Receipts, 1)
	_, err = export.Verify(secrets.Trust)
	require.NoError(t, err)
}

func requireTrailsGoOn(t *testing.T, c *client.Client, dir string) {
	raw, err := os.ReadFile(filepath.Join(dir, "trails.json"))
	require.NoError(t, err)
	var earlier []client.AuditTrail
	require.NoError(t, json.Unmarshal(raw, &earlier))
	require.Len(t, earlier, vault.Sites)
	_, err = c.VerifyAudit(t.Context(), earlier)
	require.NoError(t, err)
}

// changeAQuota requires that the quotas leave the stored map by themselves, and stay in force beside new ones.
func changeAQuota(t *testing.T, c *client.Client, dir, pattern string) {
	ctx, stored, added := t.Context(), client.Quota{Sources: pattern, Bytes: 1 << 30}, client.Quota{Sources: "z*", Bytes: 1}
	cfg, err := config.LoadNode(filepath.Join(dir, "nodes", "east-0", "node.json"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		m, err := settings.Cached(vfs.Default, filepath.Join(cfg.DataDir, "settings"), cfg.Map)
		return err == nil && m.Version > 1 && len(m.Quotas) == 0
	}, 3*time.Minute, 100*time.Millisecond)
	require.NoError(t, c.SetQuota(ctx, added))
	quotas, err := c.Quotas(ctx)
	require.NoError(t, err)
	require.Equal(t, []client.Quota{stored, added}, quotas)
	require.NoError(t, c.RemoveQuota(ctx, added.Sources))
	used, err := c.Usage(ctx, "plain")
	require.NoError(t, err)
	require.Equal(t, stored.Bytes, used.Quota)
}

func requireSettings(t *testing.T, c *client.Client) {
	quotas, err := c.Quotas(t.Context())
	require.NoError(t, err)
	require.Equal(t, []client.Quota{{Sources: "plain", Bytes: 1 << 30}}, quotas)
	policies, err := c.Policies(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"nightly-*"}, policies.Named("nightly").GetRules().GetSources())
	for _, name := range []string{"gone", "rescue"} {
		credentials, err := c.Credentials(t.Context(), name)
		require.NoError(t, err)
		require.Len(t, credentials, 1)
		require.Equal(t, "revoked", credentials[0].State)
	}
	open, err := c.Case(t.Context(), "DSR-2")
	require.NoError(t, err)
	require.Equal(t, []string{"own"}, open.Paths)
}

// changeAHeldBackup adds to a stored history of changes.
func changeAHeldBackup(t *testing.T, c *client.Client) {
	id := nodetest.Collect(t, c.List(t.Context(), "held"))[0].ID
	_, err := c.Hold(t.Context(), id, "later", "a test")
	require.NoError(t, err)
	held, err := c.Release(t.Context(), id, "later", "a test")
	require.NoError(t, err)
	require.Len(t, held.Holds, 1)
	require.Equal(t, "court", held.Holds[0].Name)
}

func requireRedacted(t *testing.T, c *client.Client, originalID, reference string) {
	original, err := vault.ParseBackupID(originalID)
	require.NoError(t, err)
	require.ErrorIs(t, c.Read(t.Context(), original, client.ReadOptions{}, nil), client.NotFound)
	_, err = c.Receipt(t.Context(), original)
	require.NoError(t, err)
	closed, err := c.Case(t.Context(), reference)
	require.NoError(t, err)
	require.Equal(t, "closed", closed.State())
}

// backUpOnACountedParent adds a backup to the source whose refset counts its uses, reads it and erases it again.
func backUpOnACountedParent(t *testing.T, c *client.Client) {
	want, dir := storedFiles("wide"), t.TempDir()
	want["own"] = "changed"
	require.NoError(t, os.Mkdir(filepath.Join(dir, "copies"), 0o700))
	for path, content := range want {
		if content != "" {
			require.NoError(t, os.WriteFile(filepath.Join(dir, path), []byte(content), 0o600))
		}
	}
	saved, err := c.Backup(t.Context(), client.Paths(dir), client.BackupOptions{Source: "wide"})
	require.NoError(t, err)
	require.Equal(t, want, nodetest.ContentsOf(t, c, saved.ID))
	_, err = c.Erase(t.Context(), saved.ID)
	require.NoError(t, err)
}

// storedFiles returns what a source's backups hold in every archive. Folders are empty strings.
func storedFiles(source string) map[string]string {
	var shared strings.Builder
	for line := 1; line <= 3000; line++ {
		fmt.Fprintln(&shared, line)
	}
	files := map[string]string{"": "", "own": "only in " + source + "\n", "shared": shared.String()}
	if source == "wide" {
		files["copies"] = ""
		for i := 1; i <= 4000; i++ {
			files[fmt.Sprint("copies/", i)] = "copy\n"
		}
	}
	return files
}

func unpack(t *testing.T, archive string) (dir string) {
	dir = t.TempDir()
	out, err := exec.Command("/bin/sh", "-c", `PATH="$PATH:/usr/bin:/bin" tar -xzf "testdata/$1" -C "$0"`, dir, archive).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return dir
}

// openStore checks at each site the backups that every archive has, and then what else it holds.
func openStore(t *testing.T, dir, erasedID string, oldestFirst []string, more func(*client.Client)) {
	erased, err := vault.ParseBackupID(erasedID)
	require.NoError(t, err)
	runStore(t, dir, func(c *client.Client) {
		ctx := t.Context()
		var sources []string
		for listed, err := range c.List(ctx, "") {
			require.NoError(t, err)
			sources = append(sources, listed.Source)
			require.Equal(t, storedFiles(listed.Source), nodetest.ContentsOf(t, c, listed.ID))
			if !slices.Contains([]string{"plain", "redacted", "wide"}, listed.Source) {
				_, err := c.Erase(ctx, listed.ID)
				require.ErrorIs(t, err, client.Locked)
			}
		}
		require.Equal(t, oldestFirst, sources)
		require.ErrorIs(t, c.Read(ctx, erased, client.ReadOptions{}, nil), client.NotFound)
		more(c)
	})
}

func packOfOwnFile(t *testing.T, c *client.Client, source string) (pack vault.PackID) {
	for listed, err := range c.List(t.Context(), source) {
		require.NoError(t, err)
		require.NoError(t, c.Read(t.Context(), listed.ID, client.ReadOptions{}, func(e *client.Entry, _ io.Reader) error {
			if e.Path == "own" {
				pack = e.Content.Extents[0].Ref.Pack
			}
			return nil
		}))
	}
	require.NotZero(t, pack)
	return pack
}
