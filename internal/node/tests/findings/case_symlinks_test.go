//go:build unix

package findings_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The kernel says where a path leads through random symlinks. A case must take the files there and no others,
// whether one backup has them all or each folder has its own.
func TestACaseTakesWhatTheKernelFindsThroughSymlinks(t *testing.T) {
	const tries = 6
	nodetest.InOffice(t, func(o nodetest.Office) {
		for seed := *nodetest.First; seed < *nodetest.First+tries**nodetest.Seeds; seed++ {
			random, source := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("s", seed)
			files := []string{"a/f", "a/x/f", "a/y/f", "b/f", "b/x/f", "b/y/f", "c/f", "c/x/f", "c/y/f"}
			c := newClinic(o, files...)
			path, target := tangle(c, random)
			if seed%2 == 0 {
				c.backUp(source, ".")
			} else {
				for _, folder := range []string{"a", "b", "c"} {
					c.backUp(source, folder)
				}
			}
			_, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, source, []string{path}, []string{source}, time.Time{})
			require.NoError(o, err)
			require.NoError(o, answerRulingOut(o, source))
			var left []string
			for l, err := range o.List(o.Ctx, source) {
				require.NoError(o, err)
				for _, content := range nodetest.ContentsOf(o.T, o.Client, l.ID) {
					if slices.Contains(files, content) {
						left = append(left, content)
					}
				}
			}
			want := slices.DeleteFunc(files, func(f string) bool { return strings.HasPrefix(c.at(f)+"/", target+"/") })
			require.ElementsMatch(o, want, left, "seed %d: %s leads to %s", seed, path, target)
		}
	})
}

func TestACaseTakesWhatTheKernelFindsFromBackupsNamedThroughSymlinks(t *testing.T) {
	const tries = 6
	nodetest.InOffice(t, func(o nodetest.Office) {
		for seed := *nodetest.First; seed < *nodetest.First+tries**nodetest.Seeds; seed++ {
			random, source := rand.New(rand.NewPCG(seed, 1)), fmt.Sprint("s", seed)
			files := []string{"a/f", "a/x/f", "a/y/f", "b/f", "b/x/f", "b/y/f", "c/f", "c/x/f", "c/y/f"}
			c := newClinic(o, files...)
			named, target := tangle(c, random)
			o.Save(client.Paths(named), client.BackupOptions{Source: source})
			saved := slices.DeleteFunc(files, func(f string) bool { return !strings.HasPrefix(c.at(f)+"/", target+"/") })
			path := saved[random.IntN(len(saved))]
			if random.IntN(2) == 0 {
				path = filepath.Dir(path)
			}
			_, err := o.OpenCase(o.Ctx, source, []string{c.at(path)}, []string{source}, time.Time{})
			require.NoError(o, err, "seed %d", seed)
			require.NoError(o, answer(o, source))
			want := slices.DeleteFunc(saved, func(f string) bool { return strings.HasPrefix(f+"/", path+"/") })
			require.ElementsMatch(o, want, c.kept(source), "seed %d: %s leads to %s, and the case is on %s", seed, named, target, path)
		}
	})
}

// tangle makes symlinks, none to a folder that it lies in, and returns a path through them and where that leads.
func tangle(c clinic, random *rand.Rand) (path, target string) {
	names := []string{"a", "b", "c", "x", "y", "f", "k", "l", "..", ".."}
	walk := func(from string) (way, end string) {
		for {
			parts := make([]string, 1+random.IntN(4))
			for i := range parts {
				parts[i] = names[random.IntN(len(names))]
			}
			way = strings.Join(parts, "/")
			if end, err := filepath.EvalSymlinks(from + "/" + way); err == nil && strings.HasPrefix(end, c.top+"/") && !strings.HasPrefix(from+"/", end+"/") {
				return way, end
			}
		}
	}
	for range 10 {
		from := c.at([]string{"a", "b", "c", "a/x", "b/y"}[random.IntN(5)])
		text, _ := walk(from)
		if random.IntN(4) == 0 {
			text = from + "/" + text
		}
		if err := os.Symlink(text, from+"/"+[]string{"k", "l"}[random.IntN(2)]); !os.IsExist(err) {
			require.NoError(c, err)
		}
	}
	for strings.Contains(path, "..") || !strings.ContainsAny(path, "kl") {
		path, target = walk(c.top)
	}
	return c.at(path), target
}
