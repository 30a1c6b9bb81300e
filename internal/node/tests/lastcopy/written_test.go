//go:build linux

package lastcopy_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// dumper saves a dump of some size under a job's name.
type dumper func(name string, size int, options client.BackupOptions)

// withDumps runs a written history of a source whose policy keeps no days, and returns its fault.
func withDumps(t *testing.T, history func(*source, dumper)) (fault string) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.addSource(rand.New(rand.NewPCG(0, 0)), 0, 0)
		w.nextDay()
		history(s, func(name string, size int, options client.BackupOptions) {
			j := &job{kind: ofStream, name: name, stream: "db.sql", own: newTree()}
			j.own.put("dump", size)
			s.run(j, options)
			require.Empty(w.T, s.fault)
		})
		w.applyPolicies()
		w.awaitThinning()
		fault = s.fault
	})
	return fault
}

func TestLC1_APolicyThinsTwoJobsAlthoughOneHasShrunk(t *testing.T) {
	fault := withDumps(t, func(s *source, dump dumper) {
		dump("orders", bulkBytes, client.BackupOptions{})
		s.inLull = true
		for range 5 {
			dump("wiki", bulkBytes, client.BackupOptions{})
			dump("orders", smallBytes, client.BackupOptions{})
		}
	})
	require.Empty(t, fault)
}

func TestLC2_TheWholeDatedDumpStaysWhenACutOneIsErased(t *testing.T) {
	fault := withDumps(t, func(s *source, dump dumper) {
		dump("orders", smallBytes, client.BackupOptions{})
		dump("orders", smallBytes, client.BackupOptions{})
		dump("orders", bulkBytes, client.BackupOptions{Taken: s.now().Add(-day)})
		s.erase(s.backups[0])
		time.Sleep(time.Minute)
	})
	require.Empty(t, fault)
}

func TestKnownBug_LC1a_AJobIsMarkedAsShrunkFromAnotherOfItsPath(t *testing.T) {
	fault := withDumps(t, func(s *source, _ dumper) {
		save := func(name string, size int) {
			j := &job{kind: ofTree, name: name, own: newTree()}
			j.own.put("dump", size)
			s.run(j, client.BackupOptions{})
			require.Empty(s.T, s.fault)
		}
		s.inLull = true
		for range 5 {
			save("wiki", smallBytes)
			save("orders", bulkBytes)
		}
	})
	knowntest.Expect(t, fault == "", "a smaller job keeps only its newest backup: "+fault)
}
