package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func setQuota(l Limits, pattern string, bytes uint64) {
	kept, dot := l().(*rsm.Mem), &record.Dot{Kind: uint32(record.Quota), Writer: bytes}
	written := record.Replace(records.Get(kept, record.Quota, []byte(pattern)), []byte(pattern), dot, valueOf(bytes))
	records.Merge(kept, &record.Delta{Records: []*record.Record{written}})
}

func newService(t *testing.T, quotas ...*site.Quota) *Service {
	net := testnet.New(context.Background(), 1, 1, map[rsm.Machine]rsm.Apply{rsm.Catalog: catalog.Apply, rsm.Packdir: packdir.Apply})
	kept := new(rsm.Mem)
	limits := func() rsm.Reader { return kept }
	for _, q := range quotas {
		setQuota(limits, q.Sources, q.Bytes)
	}
	_, err := New(Config{Peers: net.Nodes[1], Server: net.Nodes[1], Log: net.Nodes[1].Log, Limits: limits})
	require.NoError(t, err)
	s, err := New(Config{Peers: net.Nodes[0], Server: net.Nodes[0], Log: net.Nodes[0].Log, Limits: limits, TwinHasParked: func(context.Context) (bool, error) { return false, nil }})
	require.NoError(t, err)
	return s
}

func TestTheNameWinsAndThenTheLongestPattern(t *testing.T) {
	s := newService(t, &site.Quota{Sources: "*", Bytes: 1}, &site.Quota{Sources: "lab", Bytes: 2}, &site.Quota{Sources: "lab*", Bytes: 3})
	require.Equal(t, []uint64{1, 2, 3}, []uint64{s.config.Limits.Of("la"), s.config.Limits.Of("lab"), s.config.Limits.Of("lab-7")})
}

func TestUploadsThatNeverCommitCannotFillTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, serial := newService(t, &site.Quota{Sources: "*", Bytes: 1000}), uint64(0)
		log := func(command *catalog.Command) {
			_, err := s.config.Log.Propose(t.Context(), rsm.Catalog, command.Encode())
			require.NoError(t, err)
		}
		begin := func(source string) *catalog.Upload {
			serial++
			id := vault.NewBackupID(0, 0, 1, serial)
			u := &catalog.Upload{Id: id[:], Source: source}
			log(&catalog.Command{Id: u.Id, Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: u}}})
			return u
		}
		for range wasteAllowed {
			u := begin("laptop")
			require.NoError(t, s.Admit(u, 1000))
			require.ErrorIs(t, s.Admit(begin("laptop"), 1), vault.Full, "its open uploads share the quota")
			log(&catalog.Command{Id: u.Id, Op: &catalog.Command_Abort{Abort: &catalog.Abort{}}})
		}
		require.ErrorIs(t, s.Admit(begin("laptop"), 1), vault.Full)
		require.NoError(t, s.Admit(begin("server"), 1000))
		time.Sleep(wasteFor + time.Second)
		require.NoError(t, s.Admit(begin("laptop"), 1000))
	})
}

func TestASourceAtItsQuotaMaySendOnlyASlightPartAndCommitNothing(t *testing.T) {
	const limit = 1 << 30
	s := newService(t, &site.Quota{Sources: "*", Bytes: limit})
	s.config.Size = func(context.Context, refset.Set) (uint64, error) { return 0, nil }
	log := func(command *catalog.Command) {
		_, err := s.config.Log.Propose(t.Context(), rsm.Catalog, command.Encode())
		require.NoError(t, err)
	}
	var u *catalog.Upload
	for serial := range uint64(2) {
		if u != nil {
			full := &catalog.Backup{Files: 1, Wraps: []*catalog.Wrap{{}, {}}, Charge: &catalog.Charge{Whole: limit}}
			log(&catalog.Command{Id: u.Id, Op: &catalog.Command_Commit{Commit: &catalog.Commit{Backup: full}}})
		}
		id := vault.NewBackupID(0, 0, 1, serial)
		u = &catalog.Upload{Id: id[:], Source: "laptop"}
		log(&catalog.Command{Id: u.Id, Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: u}}})
	}
	require.NoError(t, s.Admit(u, slightBytes))
	require.ErrorIs(t, s.Admit(u, 1), vault.Full)
	_, err := s.Charge(t.Context(), Backup{Upload: u})
	require.ErrorIs(t, err, vault.Full)
}

func TestEntriesThatLeadToNoBackupAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = 10
		s := newService(t, &site.Quota{Sources: "*", Bytes: fit * recordBytes})
		enter := func(source string, serial uint64, bytes int) error {
			id := vault.NewBackupID(0, 0, 1, serial)
			return s.AdmitEntry(&catalog.Upload{Id: id[:], Source: source}, bytes)
		}
		for serial := range uint64(wasteAllowed * fit) {
			require.NoError(t, enter("laptop", serial, 0))
			time.Sleep(recountAfter)
		}
		require.ErrorIs(t, enter("laptop", 0, 0), vault.Full)
		require.NoError(t, enter("server", 0, wasteAllowed*fit*recordBytes))
		require.ErrorIs(t, enter("server", 0, 1), vault.Full, "checkpoints count too")
		time.Sleep(wasteFor + time.Second)
		require.NoError(t, enter("laptop", 0, 0))
	})
}

func TestParkedBytesCountOnceAndInEveryCell(t *testing.T) {
	const limit = 1 << 30
	s := newService(t, &site.Quota{Sources: "*", Bytes: limit})
	s.config.Size = func(context.Context, refset.Set) (uint64, error) { return 0, nil }
	log := func(command *catalog.Command) {
		_, err := s.config.Log.Propose(t.Context(), rsm.Catalog, command.Encode())
		require.NoError(t, err)
	}
	group, parked, next := vault.NewBackupID(0, 0, 1, 1), vault.NewBackupID(0, 0, 1, 2), vault.NewBackupID(0, 0, 1, 3)
	members := []*catalog.GroupMember{{Id: parked[:], Source: "laptop"}}
	log(&catalog.Command{Id: group[:], Op: &catalog.Command_OpenGroup{OpenGroup: &catalog.OpenGroup{Alone: true, Members: members}}})
	record := &catalog.Backup{
		Source: "laptop", Files: 1, Wraps: []*catalog.Wrap{{}, {}}, Parking: new(catalog.Parking),
		Charge: &catalog.Charge{Whole: limit * 3 / 4, Added: limit * 3 / 4, Allowance: &catalog.Allowance{Bytes: limit}},
	}
	commits := []*catalog.GroupCommit{{Commit: &catalog.Commit{Backup: record}}}
	log(&catalog.Command{Id: group[:], Op: &catalog.Command_CommitGroup{CommitGroup: &catalog.CommitGroup{Members: commits}}})

	used, err := s.serveCellUsage(t.Context(), nil, &api.UsageRequest{Source: "laptop"})
	require.NoError(t, err)
	assert.Positive(t, used.Backups, "or another cell would never ask again")
	assert.Greater(t, used.Bytes, uint64(limit/2))

	s.config.TwinHasParked = func(context.Context) (bool, error) {
		log(catalog.ToUnpark(parked, &catalog.Unpark{TwinsWrap: new(catalog.Wrap)}))
		return false, nil
	}
	_, err = s.Charge(t.Context(), Backup{Upload: &catalog.Upload{Id: next[:], Source: "laptop"}})
	require.ErrorIs(t, err, vault.Busy, "its client tries again")
}
