//go:build linux

package lastcopy_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// meetsLC1 reports whether the source may keep too much because of that bug: one of its several jobs has shrunk.
func (s *source) meetsLC1() bool {
	several := slices.ContainsFunc(s.backups, func(b *backup) bool { return !b.equals(s.backups[0].recipe) })
	return !s.strict && several && slices.ContainsFunc(s.backups, func(b *backup) bool {
		isFarSmaller := func(next *backup) bool { return next.isFarSmallerThan(b) }
		return b.shrunk || b.fate == listed && slices.ContainsFunc(s.successors(b), isFarSmaller)
	})
}

// meetsLC2 reports whether b may go because of that bug: it is foreign, and a small one after it has gone.
func (s *source) meetsLC2(b *backup) bool {
	if s.strict || !b.foreign || !s.isReplaced(b, map[*backup]bool{}) || s.shrinkageAfter(b) == nil {
		return false
	}
	return slices.ContainsFunc(s.successors(b), func(next *backup) bool {
		return next.fate != listed && next.isFarSmallerThan(b)
	})
}

// dumper saves a dump of some size under a job's name.
type dumper func(name string, size int, options client.BackupOptions)

// withDumps runs a written history of a source whose policy keeps no days, and returns its fault.
func withDumps(t *testing.T, history func(*source, dumper)) (fault string) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.addSource(rand.New(rand.NewPCG(0, 0)), 0, 0)
		s.strict = true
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

func TestKnownBug_LC1_AShrunkJobStopsTheThinningOfItsSource(t *testing.T) {
	fault := withDumps(t, func(s *source, dump dumper) {
		dump("orders", bulkBytes, client.BackupOptions{})
		s.inLull = true
		for range 5 {
			dump("wiki", bulkBytes, client.BackupOptions{})
			dump("orders", smallBytes, client.BackupOptions{})
		}
	})
	knowntest.Expect(t, fault == "", "a policy thins two jobs although one has shrunk: "+fault)
}

func TestKnownBug_LC2_ErasingACutDumpExpiresTheWholeDatedOne(t *testing.T) {
	fault := withDumps(t, func(s *source, dump dumper) {
		dump("orders", smallBytes, client.BackupOptions{})
		dump("orders", smallBytes, client.BackupOptions{})
		dump("orders", bulkBytes, client.BackupOptions{Taken: s.now().Add(-day)})
		s.erase(s.backups[0])
		time.Sleep(time.Minute)
	})
	knowntest.Expect(t, fault == "", "the last whole dated dump stays when a cut one is erased: "+fault)
}
