package group_test

import (
	"context"
	"encoding/binary"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/group"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// packStore takes a group to its end, with a real catalog at the home. Its packs are numbered from 1.
type packStore struct {
	homeAndTwin
	named   uint64
	failing vault.PackID
	old     vault.PackID // it is from before the group's epoch, and cannot be claimed
	taken   vault.ChunkID
	stored  map[vault.PackID][]pack.Chunk
	dropped refset.Set
	largest int // of the commands for either log
}

func packNumber(n uint64) vault.PackID { return vault.NewPackID(0, 1, n) }

var rivalsRef = vault.Ref{Pack: packNumber(99)}

func (s *packStore) NewPack([]string) vault.PackID {
	s.named++
	return packNumber(s.named)
}

func (s *packStore) Store(_ context.Context, id vault.PackID, chunks []pack.Chunk) (vault.Cycles, error) {
	switch id {
	case s.failing:
		return vault.Cycles{}, vault.Errorf(vault.Unavailable, "the cell is down")
	case s.old:
		return vault.Cycles{}, nil
	}
	s.stored[id] = chunks
	return vault.Cycles{1, 1}, nil
}

func (*packStore) Claim(_ context.Context, refs refset.Set, _ vault.Cycles) refset.Set { return refs }

func (*packStore) Lookup(_ context.Context, ids []vault.ChunkID) (refs, stale []vault.Ref) {
	return make([]vault.Ref, len(ids)), nil
}

func (s *packStore) Publish(_ context.Context, ids []vault.ChunkID, refs, _ []vault.Ref) (winners []vault.Ref) {
	for i, ref := range refs {
		if ids[i] == s.taken {
			ref = rivalsRef
		}
		winners = append(winners, ref)
	}
	return winners
}

func (s *packStore) Drop(_ context.Context, _ []vault.ChunkID, refs []vault.Ref) {
	s.dropped = refset.Of(refs...)
}

func (*packStore) Wrap(_ context.Context, _ vault.BackupID, ids []vault.BackupID, _ []vault.BackupKey) (wraps []*catalog.Wrap, _ error) {
	for range ids {
		wraps = append(wraps, new(catalog.Wrap))
	}
	return wraps, nil
}

func (s *packStore) Join(ctx context.Context, open *catalog.Command, keys []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	joined, _, _ := s.homeAndTwin.Join(ctx, open, keys)
	joined.Epoch = 1
	wraps, err := s.Wrap(ctx, vault.BackupID{}, make([]vault.BackupID, len(keys)), keys)
	return joined, wraps, err
}

func (s *packStore) Propose(ctx context.Context, command *catalog.Command) ([]byte, error) {
	s.largest = max(s.largest, len(command.Encode()))
	return s.homeAlone.Propose(ctx, command)
}

func (s *packStore) Decide(ctx context.Context, id vault.BackupID, _ []vault.BackupID) error {
	commands := catalog.ToDecide(&s.state, id, catalog.FirstSequence, false)
	relayed := catalog.BatchOf(commands)
	relayed.Fence, relayed.Heard = new(uint64(math.MaxUint64)), new(uint64(math.MaxUint64))
	s.largest = max(s.largest, len(relayed.Encode()))
	decision := &catalog.Decision{Sequence: catalog.FirstSequence}
	_, err := s.Propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Settle{Settle: decision}})
	return err
}

// content is a backup whose nodes say which refs they were given.
type content struct {
	manifestBytes int
	chunks, nodes []vault.Ref
}

func (c *content) Tree(chunks, nodes []vault.Ref) (sealed []pack.Chunk, _ error) {
	c.chunks, c.nodes = append([]vault.Ref{}, chunks...), nodes
	for _, ref := range nodes {
		sealed = append(sealed, pack.Chunk{Sealed: vault.AppendRefs(nil, []vault.Ref{ref})})
	}
	return sealed, nil
}

func (c *content) Commit(_ context.Context, refs refset.Set, _ *vault.BackupKey, date int64) (*catalog.Commit, error) {
	year := &api.Span{Months: 12}
	b := &catalog.Backup{
		Created: date, SealedManifest: make([]byte, c.manifestBytes), Keep: catalog.NewPeriod(date, year), Lock: catalog.NewPeriod(date, year),
	}
	return &catalog.Commit{Backup: b, Refs: catalog.Inline([][]byte{refs.Encode()})}, nil
}

func chunkOf(member, n int) (chunk pack.Chunk) {
	binary.BigEndian.PutUint64(chunk.ID[:], uint64(1+member)<<32|uint64(n))
	chunk.Sealed = chunk.ID[:8]
	return chunk
}

// membersOf returns members that each fill so many slots, three of them with nodes.
func membersOf(count, slots, manifestBytes int) (members []*group.Member) {
	for i := range count {
		m := &group.Member{ID: vault.NewBackupID(0, 0, 1, uint64(2+i)), Source: strconv.Itoa(i), TreeNodes: 3}
		m.Content = &content{manifestBytes: manifestBytes}
		for n := range slots - m.TreeNodes {
			m.Chunks = append(m.Chunks, chunkOf(i, n))
		}
		members = append(members, m)
	}
	return members
}

// commit runs one group, once all the members have joined it.
func (s *packStore) commit(t *testing.T, members []*group.Member) {
	s.stored = map[vault.PackID][]pack.Chunk{}
	for _, m := range members {
		require.ErrorIs(t, m.Save(func(*group.Member) error { return errNoTwin }, nil), errNoTwin)
	}
	g := group.New(s, 1, vault.NewBackupID(0, 0, 1, 1), members)
	g.Prepare(t.Context())
	g.Commit(t.Context())
}

// outcomes has a letter for each member: committed, to try again, or failed.
func outcomes(members []*group.Member) (letters string) {
	for _, m := range members {
		switch {
		case m.Backup != nil:
			letters += "c"
		case m.Err == nil:
			letters += "a"
		default:
			letters += "f"
		}
	}
	return letters
}

// Four members fill three packs. The second and the third each lie in two of them.
func TestR5_AMemberIsCommittedOnlyIfEachOfItsPacksIsStoredAndHeld(t *testing.T) {
	const slots = vault.MaxSlots * 3 / 4
	for name, c := range map[string]struct {
		store    packStore
		outcomes string
	}{
		"all are stored":                  {packStore{}, "cccc"},
		"the first fails":                 {packStore{failing: packNumber(1)}, "ffcc"},
		"the second fails":                {packStore{failing: packNumber(2)}, "cffc"},
		"the last fails":                  {packStore{failing: packNumber(3)}, "ccff"},
		"the second has been cleaned up":  {packStore{old: packNumber(2)}, "caac"},
		"a chunk of the last has a rival": {packStore{taken: chunkOf(3, 5).ID}, "ccca"},
	} {
		t.Run(name, func(t *testing.T) {
			s, members := &c.store, membersOf(4, slots, 0)
			s.commit(t, members)
			require.Equal(t, c.outcomes, outcomes(members))
			require.EqualValues(t, 3, s.named)
			for _, m := range members {
				if m.Backup != nil {
					s.requireWhole(t, m)
				} else {
					require.False(t, catalog.Known(&s.state, m.ID))
				}
			}
			if s.failing != (vault.PackID{}) {
				require.Equal(t, []vault.PackID{s.failing}, s.dropped.Packs(), "the index must forget it, and no other")
			}
		})
	}
}

// requireWhole checks that a backup's refset is exactly its own slots, and that each holds what its tree says.
func (s *packStore) requireWhole(t *testing.T, m *group.Member) {
	given := m.Content.(*content)
	for i, ref := range given.chunks {
		require.Equal(t, m.Chunks[i], s.stored[ref.Pack][ref.Slot])
	}
	for _, ref := range given.nodes {
		require.Equal(t, vault.AppendRefs(nil, []vault.Ref{ref}), s.stored[ref.Pack][ref.Slot].Sealed)
	}
	refs, err := catalog.Union(m.Backup.EncodedRefs(&s.state))
	require.NoError(t, err)
	require.Equal(t, refset.Of(append(given.chunks, given.nodes...)...).Encode(), refs.Encode())
}

func TestR5_AMemberFailsWithThePackOfAChunkThatItSharesWithAnother(t *testing.T) {
	s, members := &packStore{failing: packNumber(1)}, membersOf(3, vault.MaxSlots, 0)
	members[2].Chunks[0] = members[0].Chunks[0]
	s.commit(t, members)
	require.Equal(t, "fcf", outcomes(members))
}

func TestR5_AMemberFailsWithThePackThatHasOnlyItsRoot(t *testing.T) {
	s, members := &packStore{failing: packNumber(2)}, membersOf(1, vault.MaxSlots+1, 0)
	s.commit(t, members)
	require.Equal(t, "f", outcomes(members))
}

// The home cannot take a commit back, so one that the twin's log had no room for would stay undecided for ever.
func TestR5_AGroupsCommandsFitBothLogs(t *testing.T) {
	for _, manifestBytes := range []int{0, 1000, 60_000} {
		s, members := new(packStore), membersOf(2+rsm.MaxCommandBytes/(manifestBytes+100), 4, manifestBytes)
		members[1].Content = &content{manifestBytes: rsm.MaxCommandBytes}
		s.commit(t, members)
		require.Regexp(t, "^cfc+a+$", outcomes(members))
		require.ErrorIs(t, members[1].Err, vault.Stale)
		require.LessOrEqual(t, s.largest, rsm.MaxCommandBytes)
	}
}
