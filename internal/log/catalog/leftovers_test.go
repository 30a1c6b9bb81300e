package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// write logs a checkpoint at both sites, in which the upload claimed pack 99 and wrote the others.
func (w *world) write(u *Upload, packs ...uint64) {
	u.Checkpoints++
	parts := append(refsOf(99).EncodeParts(64), refsOf(packs...).EncodeWritten(1, w.date)...)
	w.do(0, CheckpointCommands(u.ID(), u.Checkpoints, 1, parts)...)
	w.do(1, ToCheckpoint(w.at(0), u.ID(), u.Checkpoints)...)
}

func (w *world) interrupt(u *Upload) {
	w.do(0, &Command{Id: u.Id, Op: &Command_Abort{Abort: &Abort{}}})
	w.carry(u.ID())
}

// requireSpared does what a cycle does at both sites, and then compares the leftovers that it marks.
func (w *world) requireSpared(packs ...uint64) {
	w.Helper()
	for s := range vault.Site(vault.Sites) {
		w.do(s, ToRelease(w.date))
		spared := refset.Set{}
		for refs := range SparedRoots(w.at(s)) {
			require.NoError(w, spared.MergeEncoded(refs))
		}
		require.Equal(w, refsOf(packs...), spared)
		require.Zero(w, CountLeftovers(w.at(s), w.date).Due)
	}
}

func (w *world) release(sources ...string) {
	w.do(0, ToRelease(w.date, sources...))
	w.do(1, ToRelease(w.date, sources...))
}

func TestWhatAnInterruptedUploadWroteIsSparedUntil(t *testing.T) {
	const day = 24 * int64(time.Hour/time.Millisecond)
	for name, end := range map[string]func(w *world, parent vault.BackupID){
		"seven days after its writing": func(w *world, _ vault.BackupID) {
			w.date += 4*day - 1
			w.requireSpared(1, 2, 3, 7)
			w.date++
			w.requireSpared(3, 7)
			w.date += 3 * day
			w.write(w.begin(0, &Upload{Source: "other"})) // which wrote nothing
			again := w.begin(0, &Upload{Source: "other"})
			w.write(again, 7)
			w.interrupt(again)
		},
		"the source's next commit": func(w *world, _ vault.BackupID) { w.backup(1, &Upload{Source: "laptop"}, refsOf(50)) },
		"an erasure in the source": func(w *world, parent vault.BackupID) { require.Zero(w, w.erase(parent)) },
		"a release":                func(w *world, _ vault.BackupID) { w.release("lap*") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			parent := w.backup(0, &Upload{Source: "laptop"}, refsOf(50))
			w.backup(0, &Upload{Source: "laptop"}, refsOf(50))
			u, other := w.begin(0, &Upload{Source: "laptop"}), w.begin(0, &Upload{Source: "other"})
			w.write(u, 1, 2)
			w.date += 3 * day
			w.write(u, 3)
			w.write(other, 7)
			w.interrupt(u)
			w.interrupt(other)
			w.requireSpared(1, 2, 3, 7)
			require.Equal(t, refsOf(50), w.roots(0), "it holds nothing else")

			end(w, parent)
			w.requireSpared(7)
			w.date += 7 * day
			w.requireSpared()
			for range rsm.ScanPrefix(w.at(0), leftoverTable.key()) {
				t.Fatal("a row is left")
			}
		})
	}
}

func TestAReleaseTakesAnOpenUploadsChunksOnlyIfItNeverSpeaksAgain(t *testing.T) {
	w := newWorld(t)
	dead, alive := w.begin(0, &Upload{Source: "dead"}), w.begin(0, &Upload{Source: "alive"})
	w.write(dead, 1)
	w.write(alive, 2)
	w.release("*")
	w.write(alive)
	w.interrupt(dead)
	w.interrupt(alive)
	w.requireSpared(2)
}
