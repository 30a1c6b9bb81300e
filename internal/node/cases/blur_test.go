package cases

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestF3_ABlurredPatternHidesTheNameAndMatchesNoLess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func(pieces ...string) (text string) {
		for range 1 + random.IntN(4) {
			text += pieces[random.IntN(len(pieces))]
		}
		return text
	}
	matches := func(glob, path string) bool { return glob == path || tree.MatchGlob(glob, path) }
	matched := 0
	for range 3000 {
		pattern := some("ann", "x", "/", "/", "*", "?", "[ax]", `\[`, ",", "{x/ann,x}", "{x/xannx,x/x}", "{ann/x,x/ann}", "{,ann}", "/**/")
		if !doublestar.ValidatePattern(pattern) {
			continue
		}
		kept := blurred(&api.Coverage{Rules: 3, Exclude: [][]byte{[]byte(pattern)}}, []string{"patients/ann"}, nil).Patterns()
		require.NotContains(t, strings.Join(kept, " "), "ann")
		for i := range 200 {
			path := some("ann", "x", "/", "[", ",", "x/x")
			if i == 0 {
				path = pattern
			}
			if tree.ValidPath(path) && matches(pattern, path) {
				matched++
				require.True(t, matches(kept[0], path) || matches(kept[len(kept)-1], path), "%q became %q, and misses %q", pattern, kept, path)
			}
		}
	}
	require.Greater(t, matched, 3000)
}

func TestF5_APathThatWasLeftOutDoesNotGiveWayToItsFolder(t *testing.T) {
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv"), []byte("/srv/www/banner")}, Coverage: &api.Coverage{
		TopBytes: 4, StopsAtNamed: true, LeftOut: [][]byte{[]byte("patients/ann/scan"), []byte("www/banner"), []byte("www/scanner")},
	}}
	forget(manifest, []string{"patients/ann"})
	require.Equal(t, []string{"./patients/?*/?*", "./www/sc???er"}, manifest.Coverage.Patterns())
	require.Equal(t, [][]byte{[]byte("www/banner")}, manifest.Coverage.LeftOut, "no pattern excludes a named path")
}

func TestF7_ACopyWithNoNamedPathLeftKeepsItsTopAndDoesNotNameIt(t *testing.T) {
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv/ann"), []byte("/srv/mail/ann")}}
	forget(manifest, []string{"/srv/ann", "/srv/mail/ann"})
	require.Equal(t, "srv", manifest.Origin().Top)
	require.Empty(t, manifest.NamedPaths())
}

func TestF13_AMountOfTheSameNameElsewhereIsStillExpected(t *testing.T) {
	other := &api.Mount{Point: []byte("/srv/staff/ann")}
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{Mounts: []*api.Mount{{Point: []byte("/srv/ann")}, other}}}
	forget(manifest, []string{"ann"})
	require.Equal(t, []*api.Mount{other}, manifest.Coverage.Mounts)
}

func TestKnownBug_F5(t *testing.T) {
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
		TopBytes: 4, Rules: 3, Exclude: [][]byte{[]byte("./*"), []byte("!./scanner")},
	}}
	require.False(t, source.KnownScope(manifest, nil).Spares("scanner/new", false))
	forget(manifest, []string{"patients/ann"})
	scope := source.KnownScope(manifest, nil)
	knowntest.Expect(t, !scope.Spares("scanner/new", false) || scope.Doubts("scanner/new", false),
		"a rollback deletes a new file that was not excluded, or fails")
}

func TestKnownBug_F7(t *testing.T) {
	// What 0.6.0 left of a backup of /srv/ann and /srv/mail/ann, once both were redacted.
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{TopBytes: 4, Partial: true}}
	knowntest.Expect(t, len(manifest.NamedPaths()) == 0, "a recovery takes only a backup that named the path")
}
