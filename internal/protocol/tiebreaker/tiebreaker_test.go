package tiebreaker

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func founded(t testing.TB) (_ Log, turn string) {
	dir, m := t.TempDir(), &site.Map{ClusterId: []byte{1}, Settings: new(site.Settings)}
	require.NoError(t, Found(dir, m))
	return In(dir, m), m.Settings.Tiebreaker.Turn
}

func mustClaim(t *testing.T, log Log, turn, survivor string) string {
	t.Helper()
	next, err := log.Claim(turn, survivor)
	require.NoError(t, err)
	return next
}

func requireRefused(t *testing.T, log Log, turn, survivor, why string) {
	t.Helper()
	_, err := log.Claim(turn, survivor)
	require.ErrorContains(t, err, why)
}

func TestR8_OfClaimsAtOneMomentOnlyOneSitesSucceed(t *testing.T) {
	for range 20 {
		log, turn := founded(t)
		var all sync.WaitGroup
		errs := make([]error, 8)
		for i := range errs {
			all.Go(func() { _, errs[i] = log.Claim(turn, []string{"east", "west"}[i%2]) })
		}
		all.Wait()
		for i, err := range errs {
			if (errs[0] == nil) == (i%2 == 0) {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, vault.Failed)
			}
		}
	}
}

func TestATurnIsFreeAgainOnlyOnceEveryClaimWasRefused(t *testing.T) {
	log, turn := founded(t)
	first, second := mustClaim(t, log, turn, "west"), mustClaim(t, log, turn, "west")
	require.NoError(t, log.Settle(second, ""))
	requireRefused(t, log, turn, "east", `through "west"`)
	require.Error(t, log.Check(turn))
	require.NoError(t, log.Settle(first, ""))
	require.NoError(t, log.Check(turn))
	mustClaim(t, log, turn, "east")
}

func TestARepeatThatFindsTheReplacementMadeEndsTheTurn(t *testing.T) {
	log, turn := founded(t)
	first, second := mustClaim(t, log, turn, "west"), mustClaim(t, log, turn, "west")
	require.NoError(t, log.Settle(second, first))
	requireRefused(t, log, turn, "west", "another turn")
	mustClaim(t, log, first, "east")
}

// West replaced east, and its command died before it settled. West then went back to disks from before.
func TestR8_OfASurvivorOnOldDisksAndItsNewTwinOnlyOneGoesOn(t *testing.T) {
	log, turn := founded(t)
	reached := mustClaim(t, log, turn, "west")
	mustClaim(t, log, reached, "east")
	requireRefused(t, log, turn, "west", "another turn")

	log, turn = founded(t)
	reached = mustClaim(t, log, turn, "west")
	mustClaim(t, log, turn, "west")
	requireRefused(t, log, reached, "east", "another turn")
}

func TestALogThatIsNotWholeGivesNoTurn(t *testing.T) {
	for why, spoil := range map[string]func(Log) error{
		"may not be mounted": func(l Log) error { return os.RemoveAll(l.dir) },
		"entry 1 is missing": func(l Log) error { return os.RemoveAll(l.pathOf(1)) },
		"entry 2":            func(l Log) error { return os.Truncate(filepath.Join(l.pathOf(2), entryFile), 9) },
		"it has format 2": func(l Log) error {
			return os.WriteFile(filepath.Join(l.pathOf(2), entryFile), []byte(`{"version":2}`), 0o600)
		},
		"another turn": Log.Close,
	} {
		log, turn := founded(t)
		mustClaim(t, log, turn, "west")
		require.NoError(t, spoil(log))
		requireRefused(t, log, turn, "west", why)
	}
}

func TestStrayFilesAndChecksLeaveTheLogAsItIs(t *testing.T) {
	log, turn := founded(t)
	require.NoError(t, os.WriteFile(filepath.Join(log.dir, "Thumbs.db"), nil, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(log.dir, ".new-of-a-crash"), 0o700))
	require.NoError(t, log.Check(turn))
	left, err := os.ReadDir(log.dir)
	require.NoError(t, err)
	require.Len(t, left, 3)
	mustClaim(t, log, turn, "east")
}

func TestAFolderThatIsAbsentIsNotMade(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "share")
	_, err := Prepare(dir, new(site.Map))
	require.ErrorIs(t, err, vault.Invalid)
	require.NoDirExists(t, dir)
}

func FuzzEntry(f *testing.F) {
	f.Add([]byte(`{"version":1,"turn":"a","claims":[{"survivor":"east","next":"b","made":"2027-01-01T00:00:00Z"}]}`))
	f.Fuzz(func(t *testing.T, raw []byte) {
		log, _ := founded(t)
		require.NoError(t, os.WriteFile(filepath.Join(log.pathOf(1), entryFile), raw, 0o600))
		if _, err := log.Claim("a", "west"); err == nil {
			requireRefused(t, log, "a", "east", `through "west"`)
		}
	})
}
