package backups

import (
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

const counterFiles, busyBackups = 8, 5

// countInFiles writes 1, 2, 3 and so on to each of some files in order, with no sync, until the test ends.
// It returns the highest number that all of them have got.
func (m machine) countInFiles() *atomic.Uint64 {
	var files []*os.File
	for i := range counterFiles {
		file := must(os.Create(fmt.Sprint(m.dir, "/m/srv/", i)))
		m.t.Cleanup(func() { _ = file.Close() })
		files = append(files, file)
	}
	var written atomic.Uint64
	var writer sync.WaitGroup
	writer.Go(func() {
		for record := make([]byte, 8<<10); m.t.Context().Err() == nil; written.Add(1) {
			binary.BigEndian.PutUint64(record, written.Load()+1)
			for _, file := range files {
				if _, err := file.WriteAt(record, 0); !assert.NoError(m.t, err) {
					return
				}
			}
		}
	})
	m.t.Cleanup(writer.Wait)
	e2e.Eventually(m.t, "the first writes", func() bool { return written.Load() > 0 })
	m.sh(`sync -f m`)
	return &written
}

// savedCounters restores the last backup, and returns the numbers that it holds.
func (m machine) savedCounters() (counters []uint64) {
	m.sh(`rm -rf out/restored`)
	m.OK(m.restore("out/restored")...)
	for i := range counterFiles {
		counters = append(counters, binary.BigEndian.Uint64(must(os.ReadFile(fmt.Sprint(m.dir, "/out/restored/", i)))))
	}
	return counters
}

func TestF333_ASnapshotHoldsWhatWasWrittenBeforeTheBackupBegan(t *testing.T) {
	m := newMachine(t, e2e.StartCluster(t), newBtrfs)
	written := m.countInFiles()
	for range busyBackups {
		before := written.Load()
		m.OK(append(m.backup("m/srv"), "--snapshot", "--trust-syncs")...)
		require.GreaterOrEqual(t, slices.Min(m.savedCounters()), before)
	}
}

func TestF333_ABtrfsSnapshotIsOfOneMomentOrNamesItsBusyFiles(t *testing.T) {
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`echo still >m/srv/quiet`)
	m.countInFiles()
	for range busyBackups {
		made := m.Run(append(m.backup("m/srv"), "--snapshot")...)
		require.NotContains(t, made.Stderr, "quiet")
		if strings.Contains(made.Stderr, "--trust-syncs") {
			require.Equal(t, 7, made.Code, made.Stderr)
			require.Contains(t, m.OK("ls", "latest", "--json", "--source", m.source()), `"torn"`)
			continue
		}
		require.Zero(t, made.Code, made.Stderr)
		counters := m.savedCounters()
		slices.Reverse(counters)
		require.True(t, slices.IsSorted(counters) && counters[counterFiles-1]-counters[0] <= 1, counters)
	}
	require.Zero(t, m.snapshots())
}

// A stand-in for the btrfs program makes changes right after each snapshot, where they cannot be told from earlier ones that it lacks.
func TestF333_EachKindOfChangeMakesAFileBusy(t *testing.T) {
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`mkdir bin m/srv/in-place; chattr +C m/srv/in-place
		printf '#!/bin/sh\n%s "$@" || exit\n[ "$2" != snapshot ] || { cd "$4" && . %s; }\n' "$(command -v btrfs)" "$PWD/meanwhile" >bin/btrfs; chmod +x bin/btrfs`)
	backUp := func(meanwhile string) (e2e.Result, []string) {
		m.sh(`cd m/srv; mkdir -p folder/deep; for f in written in-place/f cut replaced folder/deep/f renamed read; do head -c 64K /dev/urandom >$f; done`)
		e2e.WriteFile(t, m.dir+"/meanwhile", []byte(meanwhile))
		user := *m.User
		user.Env = append(slices.Clone(user.Env), "PATH="+m.dir+"/bin:"+os.Getenv("PATH"))
		made := user.Run(append(m.backup("m/srv"), "--snapshot")...)
		var named []string
		for _, match := range regexp.MustCompile(`torn: \S*/m/srv/(\S+):`).FindAllStringSubmatch(made.Stderr, -1) {
			named = append(named, match[1])
		}
		return made, named
	}
	made, named := backUp(`for f in written in-place/f; do head -c 4K /dev/urandom | dd of=$f conv=notrunc status=none; done
		truncate -s -8K cut; echo new >next; mv next replaced; rm -r folder; mkdir -p folder/deep; echo new >folder/deep/f
		mv renamed other; mv other renamed; touch -a read; chmod 600 read`)
	require.Equal(t, 7, made.Code, made.Stderr)
	require.ElementsMatch(t, []string{"written", "in-place/f", "cut", "replaced", "folder/deep/f"}, named)

	made, _ = backUp(`[ -e once ] || { touch once; echo more >>written; }`)
	require.Zero(t, made.Code, "the second snapshot is quiet: %s", made.Stderr)
	require.Zero(t, m.snapshots())
}

func TestF333_AJobCanTrustSyncs(t *testing.T) {
	m := newMachine(t, e2e.StartCluster(t), newBtrfs)
	m.countInFiles()
	e2e.WriteFile(t, m.dir+"/job.yaml", fmt.Appendf(nil, "sources: %s\npaths: %s/m/srv\nsnapshot: true\ntrust-syncs: true\nevery: 1h\n", m.source(), m.dir))
	m.OK("job", "set", "database", "--file", m.dir+"/job.yaml")
	m.Shell(fmt.Sprintf(`lockvault agent --source %s --state %s/state &`, m.source(), m.dir))
	m.OK("job", "run", m.source())
	var machines []client.Machine
	e2e.Eventually(t, "the run", func() bool {
		m.JSON(&machines, "job", "status", "--source", m.source())
		return len(machines) == 1 && len(machines[0].Jobs) == 1 && !machines[0].Jobs[0].Ended.IsZero()
	})
	require.Empty(t, machines[0].Jobs[0].Error)
	require.NotContains(t, m.OK("ls", "latest", "--json", "--source", m.source()), `"torn"`)
}
