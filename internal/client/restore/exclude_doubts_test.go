//go:build linux

package restore_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// appThatLostPub is a liveApp whose backup has a symlink "pub" that the destination lacks. @ stands for base.
func appThatLostPub(t *testing.T, g *gateways, target string) (id vault.BackupID, base string) {
	_, base = liveApp(t, g, "/srv", "5")
	return g.saveUnder(folder("", 0o755), tree.Entry{Path: "current", Kind: tree.Symlink, Target: "rel/5"},
		tree.Entry{Path: "pub", Kind: tree.Symlink, Target: strings.ReplaceAll(target, "@", base)},
		folder("rel", 0o755), folder("rel/5", 0o755), g.file("rel/5/code", []byte("saved")),
		folder("rel/5/up", 0o755), g.file("rel/5/up/a", []byte("saved"))), base
}

func TestTA3_ARollbackFollowsALostSymlinkThroughOthers(t *testing.T) {
	g := newGateways(t)
	for _, target := range []string{"@/www/rel/5/up", "current/../5/up", "../www/rel/5/up"} {
		id, base := appThatLostPub(t, g, target)
		requireSparesUploads(t, g, id, base, "./pub")
	}
}

func TestKnownBug_TA3_ALostSymlinkClimbsOutOfAnotherLostOne(t *testing.T) {
	g := newGateways(t)
	id, base := appThatLostPub(t, g, "current/../5/up")
	require.NoError(t, os.Remove(base+"/app/current"))
	_ = rollBackApp(t, g, id, base, "./pub") // a refusal would do
	spared := contents(t, base+"/app/rel/5/up")["new"] == "live"
	knowntest.Expect(t, spared, "a rollback follows .. after a symlink that only the backup has")
}

func TestTA4_ANewSymlinkTakesNoExcludeBack(t *testing.T) {
	g := newGateways(t)
	id, base := liveApp(t, g, "/srv", "5")
	write(t, base+"/app/rel/5", map[string]string{"today.log": "live"})
	relink(t, base+"/app/rel/x", "5")
	options := client.RestoreOptions{Delete: true, AnyFolder: true}
	options.Exclude = []string{"*.log", "!./rel/x/*.log"}
	_, err := g.client("").Restore(t.Context(), id, base+"/app", options)
	require.NoError(t, err)
	require.FileExists(t, base+"/app/rel/5/today.log")
}

func TestTA5_AWildcardBelievesNoSymlinkFromOutsideIntoTheDestination(t *testing.T) {
	g := newGateways(t)
	for _, release := range []string{"5", "6"} { // with 6, the symlink dangles
		id, base := liveApp(t, g, "/srv", release)
		require.NoError(t, os.Mkdir(base+"/bob", 0o755))
		relink(t, base+"/bob/.cache", "../app/rel/5")
		before := contents(t, base)
		err := rollBackApp(t, g, id, base, "@/*/.cache")
		require.ErrorIs(t, err, client.Invalid, release)
		require.ErrorContains(t, err, "/bob/.cache", release)
		require.Equal(t, before, contents(t, base), release)
	}
}

func TestTA5_AReplacedSymlinkDoesNotLeaveItsOldTargetOut(t *testing.T) {
	g := newGateways(t)
	for _, isFolder := range []bool{false, true} {
		id, base := liveApp(t, g, "/srv", "6")
		if isFolder {
			require.NoError(t, os.Remove(base+"/app/current"))
			require.NoError(t, os.Mkdir(base+"/app/current", 0o755))
		}
		before := contents(t, base)
		require.ErrorIs(t, rollBackApp(t, g, id, base, "./current"), client.Invalid, isFolder)
		require.Equal(t, before, contents(t, base), isFolder)
	}
}

func TestKnownBug_TA5_ASymlinkFromOutsideToTheTopIsBelieved(t *testing.T) {
	g := newGateways(t)
	id, base := liveApp(t, g, "/srv", "5")
	require.NoError(t, os.Mkdir(base+"/bob", 0o755))
	relink(t, base+"/bob/.cache", "../app")
	err := rollBackApp(t, g, id, base, "@/*/.cache/*")
	isSound := err != nil || contents(t, base+"/app/rel/5")["code"] == "saved"
	knowntest.Expect(t, isSound, "a planted symlink to the destination's top takes nothing out of a rollback")
}
