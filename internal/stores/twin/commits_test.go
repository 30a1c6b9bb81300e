package twin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Commit takes one upload through the steps that a committer takes a group through. Park stops after the first.
func (s *Service) Commit(ctx context.Context, u *catalog.Upload, c Commit) (*api.Backup, error) {
	if err := s.Park(ctx, u, c); err != nil {
		return nil, err
	}
	committed, err := s.DecideCommits(ctx, []vault.BackupID{u.ID()})
	if err != nil {
		return nil, unknownCommit(u.ID(), err)
	}
	if b := committed[u.ID()]; b != nil {
		return b.Listing(), nil
	}
	return s.Outcome(ctx, u.ID())
}

func (s *Service) Park(ctx context.Context, u *catalog.Upload, c Commit) error {
	command, err := s.ToCommit(ctx, u, c)
	if err != nil {
		return err
	}
	return s.LogCommits(ctx, []*catalog.Command{command})[0]
}

// commandsFor begins an upload for each commit.
func (r *rig) commandsFor(commits ...Commit) (ids []vault.BackupID, commands []*catalog.Command) {
	for _, c := range commits {
		u := r.begin(east, laptop())
		command, err := r.at(east).ToCommit(r.Context(), u, c)
		require.NoError(r, err)
		ids, commands = append(ids, u.ID()), append(commands, command)
	}
	return ids, commands
}

func TestR5_UploadsThatShareACommitEachHaveTheirOwnOutcome(t *testing.T) {
	simulate(t, func(r *rig) {
		home, counted := r.at(east), commitOf(manyRefs(2))
		counted.Repeats = refset.Repeats{}
		var marked []vault.BackupID
		home.config.MarkCommit = func(_ context.Context, ids ...vault.BackupID) error {
			marked = append(marked, ids...)
			return nil
		}
		ids, commands := r.commandsFor(commitOf(manyRefs(1)), commitOf(manyRefs(1)), counted, commitOf(manyRefs(catalog.PartBytes/8)))
		plain, aborted, twoParts, vast := ids[0], ids[1], ids[2], ids[3]
		require.NoError(r, home.Abort(r.Context(), aborted))

		for i, err := range home.LogCommits(r.Context(), commands) {
			if ids[i] == aborted {
				require.ErrorIs(r, err, vault.NotFound)
			} else {
				require.NoError(r, err)
			}
		}
		committed, err := home.DecideCommits(r.Context(), []vault.BackupID{plain, twoParts, vast})
		require.NoError(r, err)
		require.Len(r, committed, 2)
		require.Equal(r, []vault.BackupID{plain, twoParts}, marked)
		_, err = home.Outcome(r.Context(), vast)
		require.NoError(r, err)

		for _, id := range []vault.BackupID{plain, twoParts, vast} {
			require.Equal(r, [...]string{"committed", "committed"}, r.states(id))
		}
		there, err := r.at(west).Backup(r.Context(), twoParts)
		require.NoError(r, err)
		require.EqualValues(r, 2, there.RootParts)
		require.Equal(r, [...]string{"absent", "absent"}, r.states(aborted))
	})
}

func TestR5_NoneOfTheUploadsThatShareACommitIsAcknowledgedWithoutTheTwin(t *testing.T) {
	simulate(t, func(r *rig) {
		ids, commands := r.commandsFor(commitOf(manyRefs(1)), commitOf(manyRefs(2)))
		r.net.Cut.Store(true)
		require.Equal(r, []error{nil, nil}, r.at(east).LogCommits(r.Context(), commands))
		committed, err := r.at(east).DecideCommits(r.Context(), ids)
		require.Error(r, err)
		require.Empty(r, committed)
		r.net.Cut.Store(false)
		time.Sleep(time.Minute)
		for _, id := range ids {
			require.Equal(r, [...]string{"committed", "committed"}, r.states(id))
		}
	})
}
