//go:build linux

package restore_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// rollBackApp rolls a liveApp back with an exclude in which @ stands for base.
func rollBackApp(t *testing.T, g *gateways, id vault.BackupID, base, pattern string, paths ...string) error {
	options := client.RestoreOptions{Delete: true, AnyFolder: true}
	options.Exclude, options.Paths = []string{strings.ReplaceAll(pattern, "@", base)}, paths
	_, err := g.client("").Restore(t.Context(), id, base+"/app", options)
	return err
}

func relink(t *testing.T, link, target string) {
	require.NoError(t, os.RemoveAll(link))
	require.NoError(t, os.Symlink(target, link))
}

func TestTL2_ASymlinkThatTheBackupLacksTakesNothingOutOfARollback(t *testing.T) {
	g := newGateways(t)
	for _, c := range []struct{ link, target, pattern string }{
		{"rel/cache", "5", "@/app/*/cache"},
		{"tmp", ".", "./tmp/*"},
		{"tmp", "rel", "tmp/**/code"},
		{"tmp", "rel/5/code", "./tmp"},
		{"uploads", "rel", "./uploads"},
		{"fresh", "current/up", "@/app/fresh"},
		{"fresh", "../app/./current", "@/www/fresh/up"},
	} {
		id, base := liveApp(t, g, "/srv", "5")
		relink(t, base+"/app/"+c.link, c.target)
		before := contents(t, base)
		err := rollBackApp(t, g, id, base, c.pattern)
		require.ErrorIs(t, err, client.Invalid, c)
		require.ErrorContains(t, err, "/app/"+c.link+`"`, c)
		require.Equal(t, before, contents(t, base), c)
	}
}

func TestTL2_ANewSymlinkToNewFilesIsSparedWithThem(t *testing.T) {
	g := newGateways(t)
	id, base := liveApp(t, g, "/srv", "5")
	write(t, base+"/app/data", map[string]string{"new": "live"})
	relink(t, base+"/app/fresh", "data")
	for range 2 {
		require.NoError(t, rollBackApp(t, g, id, base, "./fresh/*"))
		require.Equal(t, map[string]string{"new": "live"}, contents(t, base+"/app/data"))
	}
}

func TestTL3_ARollbackSparesWhatAnExcludeReachesThroughALostSymlink(t *testing.T) {
	g := newGateways(t)
	for _, pattern := range []string{"@/app/current/up", "/srv/uploads", "./cur*/up/*", "@/live", "current/up"} {
		id, base := liveApp(t, g, "/srv", "5")
		require.NoError(t, os.Remove(base+"/app/current"))
		requireSparesUploads(t, g, id, base, pattern)
	}
}

func TestTL3_ARollbackFollowsTheNamesInBraces(t *testing.T) {
	g := newGateways(t)
	for _, pattern := range []string{"@/app/{uploads,logs}", "./{logs,{current/up,x}}", "@/{none,live}"} {
		id, base := liveApp(t, g, "/srv", "5")
		requireSparesUploads(t, g, id, base, pattern)
	}
}

func TestTL3_ARollbackSparesABindMountUnderAnExclude(t *testing.T) {
	g := newGateways(t)
	for _, pattern := range []string{"@/app/pub", "./pub/*", "./p*/", "pub"} {
		id, base := liveApp(t, g, "/srv", "5")
		require.NoError(t, os.MkdirAll(base+"/app/pub/files", 0o755))
		if syscall.Mount(base+"/app/rel/5/up", base+"/app/pub/files", "", syscall.MS_BIND, "") != nil {
			t.Skip("this user may not mount")
		}
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(base+"/app/pub/files", 0)) })
		require.ErrorIs(t, rollBackApp(t, g, id, base, "@"), client.Invalid, "it lies above the destination")
		requireSparesUploads(t, g, id, base, pattern)
	}
}

func TestTL7_ASymlinkThatDecidesNothingIsRolledBack(t *testing.T) {
	g := newGateways(t)
	id, base := liveApp(t, g, "/srv", "6")
	write(t, base+"/app/rel/6", map[string]string{"a.log": "live"})
	require.NoError(t, rollBackApp(t, g, id, base, "./current/up", "rel/5"), "the symlink is not selected")

	relink(t, base+"/app/planted", "rel/5/code")
	relink(t, base+"/app/uploads", "rel/5/code")
	require.NoError(t, rollBackApp(t, g, id, base, "*/*.log"))
	require.NoFileExists(t, base+"/app/planted")
	target, err := os.Readlink(base + "/app/uploads")
	require.NoError(t, err)
	require.Equal(t, "current/up", target)
	require.Equal(t, map[string]string{"a.log": "live"}, contents(t, base+"/app/rel/6"))
}

func TestKnownBug_TL3_ARelativeExcludeFollowsNoSymlinkBelowTheTop(t *testing.T) {
	g := newGateways(t)
	id, base := liveApp(t, g, "/srv", "5")
	relink(t, base+"/app/rel/pub", "5")
	_ = rollBackApp(t, g, id, base, "pub/up") // a refusal would do
	spared := contents(t, base+"/app/rel/5/up")["new"] == "live"
	knowntest.Expect(t, spared, "a rollback spares what a relative exclude reaches through a symlink at any depth")
}
