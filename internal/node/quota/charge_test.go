package quota

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

const (
	chunkBytes = 100_000
	packSlots  = 10
	perBackup  = chunkBytes + recordBytes
)

// laptop makes backups that each add one chunk, in a pack that others have filled.
type laptop struct {
	*Service
	t          *testing.T
	serial     uint64
	measures   atomic.Int64
	unrecorded bool // its charges are not stored, as without a quota

	elsewhere     bool // its commits reach this log from the twin, and so cannot be refused
	manifestBytes int
	fresh         bool  // each backup has only its own chunk, as a segment of a log does
	tiny          bool  // its files are next to nothing beside its tree
	refusal       error // that the log is to give
}

func newLaptop(t *testing.T, limit uint64) *laptop {
	l := &laptop{Service: newService(t, &site.Quota{Sources: "*", Bytes: limit}), t: t}
	l.config.Size = func(_ context.Context, refs refset.Set) (uint64, error) {
		l.measures.Add(1)
		return uint64(refs.Len()) * chunkBytes, nil
	}
	return l
}

func (l *laptop) log(command *catalog.Command) {
	_, err := l.config.Log.Propose(l.t.Context(), rsm.Catalog, command.Encode())
	require.ErrorIs(l.t, err, l.refusal)
}

// prepare charges a backup that keeps all of the newest one's chunks, and returns how to commit it.
func (l *laptop) prepare() (commit func(), err error) {
	l.serial++
	id, packID := vault.NewBackupID(0, 0, 1, l.serial), vault.NewPackID(0, 1, l.serial)
	stored := &packdir.Pack{Id: packID[:], Slots: packSlots, Bytes: packSlots * chunkBytes, Stripe: &packdir.Stripe{Nodes: []uint32{1}, DataShards: 1}}
	_, err = (&packdir.Command{Register: &packdir.Register{Pack: stored}}).Propose(l.t.Context(), l.config.Log)
	require.NoError(l.t, err)
	l.log(&catalog.Command{Id: id[:], Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: &catalog.Upload{Id: id[:], Source: "laptop"}}}})

	state, release := l.config.Log.Snapshot()
	defer release()
	u, inherited := &catalog.Upload{Id: id[:], Source: "laptop"}, refset.Set{}
	if parent := catalog.Newest(state, u.Source); parent != nil {
		u.Parent = parent.Id
		inherited, err = catalog.Union(parent.EncodedRefs(state))
		require.NoError(l.t, err)
	}
	refs := inherited.Clone()
	if l.fresh {
		clear(refs)
	}
	refs.Add(vault.Ref{Pack: packID})
	charge, err := l.Charge(l.t.Context(), Backup{Upload: u, Refs: refs, ParentRefs: inherited, ManifestBytes: l.manifestBytes})
	if l.unrecorded {
		charge = nil
	} else if l.elsewhere && err == nil {
		charge.Allowance = nil
	}
	return func() {
		_, parts := catalog.Staged(id, 0, [][]byte{refs.Encode()})
		b := &catalog.Backup{Files: 1, LogicalBytes: uint64(refs.Len()) * chunkBytes, Wraps: []*catalog.Wrap{{}, {}}, Charge: charge}
		if l.tiny {
			b.LogicalBytes = 1
		}
		l.log(&catalog.Command{Id: u.Id, Op: &catalog.Command_Commit{Commit: &catalog.Commit{Backup: b, Refs: parts}}})
	}, err
}

func (l *laptop) used() uint64 {
	used, err := l.serveUsage(l.t.Context(), &vault.Identity{Roles: vault.RoleAdmin}, &api.UsageRequest{Source: "laptop"})
	require.NoError(l.t, err)
	return used.Bytes
}

func TestRoughChargesReadNoTablesAndChangeNoVerdict(t *testing.T) {
	const fit = 200
	l := newLaptop(t, fit*perBackup)
	for n := range uint64(fit) {
		commit, err := l.prepare()
		require.NoError(t, err)
		if commit(); n == 4 {
			require.Zero(t, l.measures.Load())
		}
		if n >= 4 {
			require.Equal(t, (n+1)*perBackup, l.used())
		}
	}
	_, err := l.prepare()
	require.ErrorIs(t, err, vault.Full)
}

// Redacted copies, and backups from before the quota, have no charge on record.
func TestBackupsWithNoChargeAreNotEachChargedWhole(t *testing.T) {
	const fit = 20
	l := newLaptop(t, fit*perBackup)
	for n := range fit {
		l.unrecorded = n < fit-3
		commit, err := l.prepare()
		require.NoError(t, err)
		commit()
	}
	require.EqualValues(t, fit*perBackup, l.used())
	_, err := l.prepare()
	require.ErrorIs(t, err, vault.Full)
}

func TestBackupsWithNoChargeCountMoreThanTheirFiles(t *testing.T) {
	const fit = 5
	l := newLaptop(t, fit*perBackup)
	l.unrecorded, l.tiny = true, true
	for range fit {
		commit, err := l.prepare()
		require.NoError(t, err)
		commit()
	}
	_, err := l.prepare()
	require.ErrorIs(t, err, vault.Full)
}

// chargeBesideOldChunks charges an empty backup of a source whose earlier one has so many chunks in each of some packs, in a cell that is down.
func chargeBesideOldChunks(l *laptop, packs, chunks int) error {
	id, away := vault.NewBackupID(0, 0, 1, 1<<40), vault.NewPackID(1, 1, 0)
	refs := refset.Set{}
	for i := range packs * chunks {
		refs.Add(vault.Ref{Pack: vault.NewPackID(1, 1, uint64(i/chunks)), Slot: uint16(i % chunks)})
	}
	_, parts := catalog.Staged(id, 0, [][]byte{refs.Encode()})
	l.log(&catalog.Command{Id: id[:], Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: &catalog.Upload{Id: id[:], Source: "laptop"}}}})
	l.log(&catalog.Command{Id: id[:], Op: &catalog.Command_Commit{Commit: &catalog.Commit{Backup: &catalog.Backup{Files: 1, Wraps: []*catalog.Wrap{{}, {}}}, Refs: parts}}})
	l.config.Size = func(_ context.Context, refs refset.Set) (uint64, error) {
		if refs[away] != nil {
			return 0, vault.Unavailable
		}
		return uint64(refs.Len()) * chunkBytes, nil
	}
	next := vault.NewBackupID(0, 0, 1, 1<<41)
	_, err := l.Charge(l.t.Context(), Backup{Upload: &catalog.Upload{Id: next[:], Source: "laptop"}, Refs: refset.Set{}})
	return err
}

func TestOldBackupsInACellThatIsDownHoldUpNoSourceFarUnderItsQuota(t *testing.T) {
	require.NoError(t, chargeBesideOldChunks(newLaptop(t, 1000*perBackup), 1, 1))
}

// chargeBesideSmallChunks is chargeBesideOldChunks for a source that uses a twentieth of its quota, in 500 chunks of 4 KiB.
func chargeBesideSmallChunks(t *testing.T, packs int) (err error) {
	const chunks, size = 500, 4 << 10
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t, 20*chunks*size)
		l.config.Peers.Map().Settings.ChunkSize = size
		err = chargeBesideOldChunks(l, packs, chunks/packs)
	})
	return err
}

func TestAPackOfSmallChunksInACellThatIsDownHoldsUpNoSourceFarUnderItsQuota(t *testing.T) {
	require.NoError(t, chargeBesideSmallChunks(t, 1))
}

func TestKnownBug_S38_SmallChunksInManyPacksOfACellThatIsDownHoldUpASourceFarUnderItsQuota(t *testing.T) {
	knowntest.Expect(t, chargeBesideSmallChunks(t, 10) == nil, "a quota holds up only a backup that could pass it")
}

func TestTheBoundOnChunksElsewhereCoversATreesNodes(t *testing.T) {
	l, refs := newLaptop(t, perBackup), refset.Set{}
	l.config.Peers.Map().Settings.ChunkSize = 1 << 10
	refs.Add(vault.Ref{Pack: vault.NewPackID(1, 1, 1)})
	bound, err := l.boundHere(t.Context(), refs)
	require.NoError(t, err)
	require.GreaterOrEqual(t, bound, uint64(128<<10))
}

// Of each round's backups only the last is in the sum that the next round sees.
func TestBackupsSideBySideCannotHideFromTheSumForLong(t *testing.T) {
	const fit, round = 1000, 200
	l := newLaptop(t, fit*perBackup)
	l.elsewhere = true
	for made := 0; ; made += round {
		require.LessOrEqual(t, made, fit+round)
		var commits []func()
		for range round {
			commit, err := l.prepare()
			if err != nil {
				require.ErrorIs(t, err, vault.Full)
				require.GreaterOrEqual(t, made, fit)
				return
			}
			commits = append(commits, commit)
		}
		for _, commit := range commits {
			commit()
		}
	}
}

func TestTheLogHoldsBackupsSideBySideToTheQuota(t *testing.T) {
	const before, fit = 3, 2
	l := newLaptop(t, (before+fit)*perBackup)
	for range before {
		commit, err := l.prepare()
		require.NoError(t, err)
		commit()
	}
	var commits []func()
	for range 2 * fit {
		commit, err := l.prepare()
		require.NoError(t, err)
		commits = append(commits, commit)
	}
	for n, commit := range commits {
		if n == fit {
			l.refusal = vault.Busy
		}
		commit()
	}
	require.EqualValues(t, (before+fit)*perBackup, l.used())
}

func TestALargeManifestIsCharged(t *testing.T) {
	l := newLaptop(t, 1<<30)
	l.manifestBytes = 60_000
	commit, err := l.prepare()
	require.NoError(t, err)
	commit()
	require.InDelta(t, chunkBytes+l.manifestBytes, l.used(), 100)
}
