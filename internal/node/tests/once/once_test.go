//go:build unix

package once_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const source = "wal"

// archive is a cluster with one source of streams.
type archive struct{ *nodetest.Steered }

func withArchive(t *testing.T, test func(*testing.T, archive)) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) { test(t, archive{s}) })
}

// segment returns bytes that differ from another seed's only in their middle.
func segment(seed uint64) []byte {
	data := nodetest.NoiseBytes(1, 40<<10)
	copy(data[20<<10:], fmt.Sprint(seed, "."))
	return data
}

func (a archive) save(site, name string, data []byte, options client.BackupOptions) (*client.BackupResult, error) {
	options.Source = source
	return a.Client(site).Backup(a.T.Context(), client.Stream(name, bytes.NewReader(data)), options)
}

func (a archive) mustSave(site, name string, data []byte, options client.BackupOptions) *client.BackupResult {
	a.T.Helper()
	saved, err := a.save(site, name, data, options)
	require.NoError(a.T, err)
	return saved
}

func (a archive) find(site, name string) (*client.Listing, error) {
	return a.Client(site).Newest(a.T.Context(), client.NewestOptions{Source: source, Stream: name, Once: true})
}

// requireListed checks that both sites list just these backups, and have no upload left.
func (a archive) requireListed(ids ...client.BackupID) {
	a.T.Helper()
	for at := range vault.Sites {
		var listed []client.BackupID
		for _, l := range a.ListedAt(at) {
			listed = append(listed, l.ID)
		}
		require.ElementsMatch(a.T, ids, listed)
		a.Await("the uploads have ended", func() (none bool) {
			a.View(a.Site(at)[0], func(r rsm.Reader) { _, open := catalog.Silent(r, vault.Site(at), time.Hour); none = !open })
			return none
		})
	}
}

var once = client.BackupOptions{Once: true}

func keptFor(keep time.Duration) client.BackupOptions {
	return client.BackupOptions{Once: true, Keep: client.Span{Duration: keep}}
}

func TestR22_TheSameBytesAddNothingAndOthersAreRefused(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		long := nodetest.NoiseBytes(2, 12<<20) // its list of chunks takes nodes of its own
		changed := bytes.Clone(long)
		changed[len(changed)-1]++
		var ids []client.BackupID
		for name, test := range map[string]struct{ data, other []byte }{
			"a byte": {segment(1), segment(2)}, "longer": {segment(1), append(segment(1), 0)}, `back\slash`: {segment(1), nil},
			"zeros": {make([]byte, 1<<20), make([]byte, 1<<20+1)}, "long": {long, changed},
		} {
			first := a.mustSave("east", name, test.data, once)
			require.False(t, first.AlreadySaved)
			ids = append(ids, first.ID, a.mustSave("west", name+" is followed", test.data, once).ID)
			for _, site := range nodetest.SiteNames {
				// A limit makes the client read in other blocks.
				again := a.mustSave(site, name, test.data, client.BackupOptions{Once: true, BytesPerSecond: 300 << 10})
				require.True(t, again.AlreadySaved, name)
				require.Equal(t, first.ID, again.ID, name)
				_, err := a.save(site, name, test.other, once)
				require.ErrorIs(t, err, client.Locked, name)
				require.ErrorContains(t, err, first.ID.String())
			}
		}
		a.requireListed(ids...)

		_, err := a.Client("").Backup(t.Context(), nodetest.Text("a byte"), client.BackupOptions{Source: "another", Once: true})
		require.NoError(t, err)
		_, err = a.Client("").Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: source, Once: true})
		require.ErrorIs(t, err, client.Invalid)
	})
}

func TestR22_ANameWithTwoContentsIsRefusedToWritersAndReaders(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		a.mustSave("east", "7", segment(1), client.BackupOptions{})
		second := a.mustSave("west", "7", segment(1), client.BackupOptions{})
		require.Equal(t, second.ID, a.mustSave("east", "7", segment(1), once).ID)

		clone := a.mustSave("east", "7", segment(2), client.BackupOptions{})
		for seed, site := range nodetest.SiteNames {
			_, err := a.find(site, "7")
			require.ErrorIs(t, err, client.Locked)
			require.ErrorContains(t, err, clone.ID.String())
			_, err = a.save(site, "7", segment(uint64(seed+1)), once)
			require.ErrorIs(t, err, client.Locked)
		}
		_, err := a.Client("").Erase(t.Context(), clone.ID)
		require.NoError(t, err)
		found, err := a.find("", "7")
		require.NoError(t, err)
		require.Equal(t, second.ID, found.ID)
	})
}

func TestR22_ANameIsFreeOnceItsBackupHasGoneAndLeavesNoRow(t *testing.T) {
	removals := map[string]func(archive, client.BackupID) error{
		"erasure": func(a archive, id client.BackupID) error {
			_, err := a.Client("").Erase(a.T.Context(), id)
			return err
		},
		"redaction": func(a archive, id client.BackupID) error {
			_, _, err := a.Client("").Redact(a.T.Context(), id, []string{"7"})
			return err
		},
		"expiry": func(archive, client.BackupID) error { time.Sleep(3 * time.Minute); return nil },
	}
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			withArchive(t, func(t *testing.T, a archive) {
				require.NoError(t, remove(a, a.mustSave("east", "7", segment(1), keptFor(time.Minute)).ID))
				for at, site := range nodetest.SiteNames {
					_, err := a.find(site, "7")
					require.ErrorIs(t, err, client.NotFound)
					a.ViewCurrent(a.Site(at)[0], func(r rsm.Reader) {
						for _, table := range []string{"cO", "cR"} {
							for row := range rsm.ScanPrefix(r, []byte(table)) {
								t.Errorf("%q is left", row)
							}
						}
					})
				}
				require.False(t, a.mustSave("west", "7", segment(1), once).AlreadySaved)
			})
		})
	}
}

func TestR22_ARepeatGivesTheFirstItsKeepAndLock(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		extended := a.mustSave("east", "extended", segment(1), keptFor(time.Minute))
		longer := keptFor(20 * time.Minute)
		longer.Lock.Duration = 10 * time.Minute
		again := a.mustSave("west", "extended", segment(1), longer)
		require.WithinDuration(t, time.Now().Add(20*time.Minute), again.KeepUntil, 5*time.Second)
		require.WithinDuration(t, time.Now().Add(10*time.Minute), again.LockedUntil, 5*time.Second)
		shorter := keptFor(time.Second)
		shorter.Lock.Duration = time.Second
		last := a.mustSave("east", "extended", segment(1), shorter)
		require.Equal(t, []time.Time{again.KeepUntil, again.LockedUntil}, []time.Time{last.KeepUntil, last.LockedUntil})

		opened := a.mustSave("west", "opened", segment(1), keptFor(time.Minute))
		require.Zero(t, a.mustSave("east", "opened", segment(1), once).KeepUntil)
		open := a.mustSave("west", "open", segment(1), once)
		require.Zero(t, a.mustSave("west", "open", segment(1), keptFor(time.Minute)).KeepUntil)

		time.Sleep(5 * time.Minute)
		a.requireListed(extended.ID, opened.ID, open.ID)
		_, err := a.Client("").Erase(t.Context(), extended.ID)
		require.ErrorIs(t, err, client.Locked)
		time.Sleep(18 * time.Minute)
		a.requireListed(opened.ID, open.ID)
	})
}

func TestR22_APolicyWaitsForTheKeepOfARepeat(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		independent := a.mustSave("east", "kept", segment(1), once)
		kept := a.mustSave("east", "kept", segment(1), client.BackupOptions{})
		a.mustSave("west", "kept", segment(1), keptFor(10*time.Minute))
		a.mustSave("east", "kept", segment(1), client.BackupOptions{})
		newest := a.mustSave("east", "kept", segment(1), client.BackupOptions{})
		seen, err := a.Client("").Policies(t.Context())
		require.NoError(t, err)
		rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Minute), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
		_, err = a.Client("").SetPolicy(t.Context(), seen, "p", rules)
		require.NoError(t, err)
		time.Sleep(5 * time.Minute)
		a.requireListed(independent.ID, kept.ID, newest.ID)
		time.Sleep(10 * time.Minute)
		a.requireListed(independent.ID, newest.ID)
	})
}

func TestR22_AFullQuotaHidesNoLargeClash(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		stored, other := nodetest.NoiseBytes(1, 200<<10), nodetest.NoiseBytes(2, 200<<10)
		first := a.mustSave("east", "7", stored, once)
		require.NoError(t, a.Client("").SetQuota(t.Context(), client.Quota{Sources: source, Bytes: 100 << 10}))
		for name, data := range map[string][]byte{
			"other": other, "other and shorter": other[:100<<10], "longer": slices.Concat(stored, other),
		} {
			_, err := a.save("east", "7", data, once)
			require.ErrorIs(t, err, client.Locked, name)
			require.ErrorContains(t, err, first.ID.String())
		}
		_, err := a.save("east", "8", other, once)
		require.ErrorIs(t, err, client.Full)
		require.Equal(t, first.ID, a.mustSave("east", "7", stored, once).ID)
		a.requireListed(first.ID)
	})
}

// A full source may still send a sixteenth of its quota. Here that covers a whole segment, wherever the cluster's secret cuts it.
func TestR22_AFullQuotaChangesNoVerdict(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		require.NoError(t, a.Client("").SetQuota(t.Context(), client.Quota{Sources: source, Bytes: 2000 << 10}))
		first := a.mustSave("east", "7", segment(1), once)
		var err error
		for n := uint64(10); err == nil; n++ {
			_, err = a.save("", fmt.Sprint(n), nodetest.NoiseBytes(n, 200<<10), once)
		}
		require.ErrorIs(t, err, client.Full)
		require.NoError(t, a.Client("").SetQuota(t.Context(), client.Quota{Sources: source, Bytes: 1000 << 10}))
		for _, site := range nodetest.SiteNames {
			require.Equal(t, first.ID, a.mustSave(site, "7", segment(1), once).ID)
			_, err = a.save(site, "7", segment(2), once)
			require.ErrorIs(t, err, client.Locked)
		}
	})
}

func TestR22_ADamagedBackupAnswersForNoRepeat(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		first := a.mustSave("east", "7", segment(1), once)
		var b *catalog.Backup
		a.ViewCurrent(a.Site(0)[0], func(r rsm.Reader) { b = catalog.GetBackup(r, first.ID).CloneVT() })
		_, err := a.logAt(0).Propose(t.Context(), rsm.Catalog, catalog.DamageCommand(b, true))
		require.NoError(t, err)
		_, err = a.save("east", "7", segment(1), once)
		require.ErrorIs(t, err, client.Damaged)

		sound := a.mustSave("east", "7", segment(1), client.BackupOptions{})
		require.Equal(t, sound.ID, a.mustSave("east", "7", segment(1), once).ID)
	})
}

func (a archive) logAt(site int) rsm.Log {
	rig, _ := a.Rigs.Load(a.Site(site)[0])
	return *rig.(*nodetest.SteeringRig).Log.Load()
}

func TestR22_NamesWhoseHashesStartAlikeAreKeptApart(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		rig, _ := a.Rigs.Load(a.Machines[0])
		keys := rig.(*nodetest.SteeringRig).Keys.Load()
		alike, start := []string{"0"}, keys.NameHash(source, []byte("0"))
		for n := 1; len(alike) < 3; n++ {
			if hash := keys.NameHash(source, fmt.Append(nil, n)); bytes.HasPrefix(hash[:], start[:2]) {
				alike = append(alike, fmt.Sprint(n))
			}
		}
		var ids []client.BackupID
		for i, name := range alike {
			_, err := a.find("", name)
			require.ErrorIs(t, err, client.NotFound)
			ids = append(ids, a.mustSave("", name, segment(uint64(i)), once).ID)
		}
		for i, name := range alike {
			require.Equal(t, ids[i], a.mustSave("", name, segment(uint64(i)), once).ID)
		}
		a.requireListed(ids...)
	})
}

func TestAGapInTheWALIsNotItsEnd(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		name := func(n int) string { return fmt.Sprintf("00000001%016X", n) }
		for _, n := range []int{3, 4, 300} {
			a.mustSave("", name(n), segment(uint64(n)), once)
		}
		for file, want := range map[string]error{
			name(4): nil, name(2): client.Damaged, name(5): client.Damaged, name(301): client.NotFound, "00000002.history": client.NotFound,
		} {
			var got strings.Builder
			require.ErrorIs(t, a.Client("").WriteWAL(t.Context(), &got, source, file, client.ReadOptions{}), want, file)
			require.Equal(t, want == nil, got.String() == string(segment(4)))
		}
	})
}

func TestAnErasedHistoryFileDoesNotHideItsTimeline(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		fetch := func(name string) error {
			return a.Client("").WriteWAL(t.Context(), new(bytes.Buffer), source, name, client.ReadOptions{})
		}
		erase := func(saved *client.BackupResult) {
			_, err := a.Client("").Erase(t.Context(), saved.ID)
			require.NoError(t, err)
		}
		before := a.mustSave("", "000000010000000000000003", segment(1), once)
		history := a.mustSave("", "00000002.history", []byte("1\t0/4000000\tno recovery target specified\n"), once)
		a.mustSave("", "000000020000000000000004", segment(2), once)
		erase(history)
		require.ErrorIs(t, fetch("00000002.history"), client.Damaged)
		require.ErrorIs(t, fetch("00000001.history"), client.NotFound)
		require.ErrorIs(t, fetch("00000003.history"), client.NotFound)
		erase(before)
		require.ErrorIs(t, fetch("00000002.history"), client.NotFound, "no recovery can come from the earlier timeline")
	})
}

func TestASourceWithoutWALIsNoArchiveThatHasEnded(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		a.mustSave("", "base.tar", segment(1), once)
		for _, wrong := range []string{source, "misspelt"} {
			err := a.Client("").WriteWAL(t.Context(), t.Output(), wrong, "000000010000000000000003", client.ReadOptions{})
			require.ErrorIs(t, err, client.Failed)
			require.ErrorContains(t, err, "holds no WAL")
		}
	})
}
