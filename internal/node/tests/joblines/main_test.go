// Package joblines_test plays drawn histories of several jobs on real nodes, and holds them against a model of the files.
// A line is a source's backups of the same paths and filters. These invariants must hold (R17, R30):
//
//  1. After a line's first backup, no other line changes its verdicts, or which files it reads.
//  2. Adding files or editing a job raises no alarm. An attack above the line's threshold raises an alarm or a doubt.
//  3. No backup expires unless a later sound one of its series leaves out no more. Each cut stays for 30 days.
//  4. last-normal succeeds only with a backup that is no later than every cut, and only if no other running line has the same paths.
//
// A cut is the backup that an unusual or doubtful one was compared with.
package joblines_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var replay = flag.String("history", "", "play this file's history in place of those in testdata")

func TestMain(m *testing.M) {
	*nodetest.Seeds = 4
	nodetest.Main(m)
}

func TestR30_JobsAreKeptApartInDrawnHistories(t *testing.T) {
	t.Parallel()
	for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			play(t, drawHistory(seed))
		})
	}
}

func TestR30_JobsAreKeptApartInWrittenHistories(t *testing.T) {
	t.Parallel()
	files, err := filepath.Glob("testdata/*.jsonl")
	require.NoError(t, err)
	if *replay != "" {
		files = []string{*replay}
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			play(t, readHistory(t, file))
		})
	}
}
