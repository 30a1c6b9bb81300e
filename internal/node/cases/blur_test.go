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
	require.Equal(t, []string{"./patients/?*/?*", "./www/???????"}, manifest.Coverage.Patterns())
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

func TestF5_WhatABlurredPatternMayHaveTakenBackIsInDoubt(t *testing.T) {
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
		TopBytes: 4, Rules: 3, Exclude: [][]byte{[]byte("./*"), []byte("!./scanner"), []byte("!./www/bob"), []byte("*.tmp")},
	}}
	require.False(t, source.KnownScope(manifest, nil).Spares("scanner/new", false))
	for _, gone := range []string{"patients/ann", "patients/bob", "www"} {
		forget(manifest, []string{gone})
		scope := source.KnownScope(manifest, nil)
		for path, doubted := range map[string]bool{"scanner/new": true, "records/rows": true, "db/rows": false, "scanner/x.tmp": false} {
			require.True(t, scope.Spares(path, false), path)
			require.Equal(t, doubted, scope.Doubts(path, false), path)
		}
	}
	asOthersRead, err := source.ParsePatterns(manifest.Coverage.Patterns())
	require.NoError(t, err)
	_, excluded := asOthersRead.Match("/srv", "records")
	require.True(t, excluded, "a client of 0.6.0 takes nothing back")
}

func TestF120_ABlurredPatternShowsNoLetterBesideTheName(t *testing.T) {
	record := &api.Coverage{Rules: 3, StopsAtNamed: true,
		Exclude: [][]byte{[]byte("scanner"), []byte("./x/annsmith*.tmp")}, LeftOut: [][]byte{[]byte("x/annsmith/biopsy")},
	}
	require.Equal(t, []string{"???????", "./x/????????*????", "./x/????????/?*"}, blurred(record, []string{"patients/ann"}, nil).Patterns())
}
