package twin

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The commits of several uploads share each step: one entry at the home, one decision, one outcome and one round of marks.
// Each keeps an intent of its own, so whoever finds it undecided rolls it forward by itself (R5).

// ToCommit returns the command that commits an upload, or parks it if c has Parking. It first logs those parts of the
// refset for which the command has no room. The command fails as Busy if u.Checkpoints is stale.
func (s *Service) ToCommit(ctx context.Context, u *catalog.Upload, c Commit) (*catalog.Command, error) {
	today := s.Today
	if c.Parking != nil {
		today = s.TodayAlone
	}
	date, err := today(ctx)
	if err != nil {
		return nil, err
	}
	commit, err := s.Record(ctx, u, date, &c)
	if err != nil {
		return nil, err
	}
	pins := view(s, func(r rsm.Reader) *catalog.Pins { return catalog.Pinned(r, u.ID()) })
	stage := catalog.StagedOrPatched
	if cluster := s.config.Peers.Map(); cluster.Level() >= vault.LineLevel && pins != nil {
		stage, pins.Parent.Eager = catalog.StagedOrDiffered, cluster.Settings.GetEagerUpkeep()
	}
	ahead, refs := stage(pins, u.ID(), rand.Uint64(), c.parts())
	if _, err := s.proposeInOrder(ctx, s.unlessInlined(ahead, refs)); err != nil {
		return nil, vault.NoEffect(err)
	}
	commit.Ticket, commit.Refs = c.Ticket, refs
	if c.Parking != nil {
		return &catalog.Command{Id: u.Id, Op: &catalog.Command_Park{Park: commit}}, nil
	}
	return &catalog.Command{Id: u.Id, Op: &catalog.Command_Commit{Commit: commit}}, nil
}

// unlessInlined returns the commands that must still go ahead of a refset, once a small one has taken its parts in.
func (s *Service) unlessInlined(ahead []*catalog.Command, refs *catalog.Parts) []*catalog.Command {
	if len(ahead) > 0 && s.config.Peers.Map().Level() >= vault.LineLevel && refs.TakeIn(ahead) {
		return nil
	}
	return ahead
}

// LogCommits logs commands of ToCommit at this site, in one entry, and returns the outcome of each.
func (s *Service) LogCommits(ctx context.Context, commands []*catalog.Command) []error {
	outcomes := s.proposeTogether(ctx, commands)
	for i, err := range outcomes {
		if vault.KindOf(err) == vault.Unknown {
			outcomes[i] = unknownCommit(vault.BackupID(commands[i].Id), err)
		}
	}
	return outcomes
}

func (s *Service) proposeTogether(ctx context.Context, commands []*catalog.Command) []error {
	if len(commands) == 1 {
		_, err := s.propose(ctx, commands[0])
		return []error{err}
	}
	raw, err := s.propose(ctx, catalog.BatchOf(commands))
	var results []*catalog.Result
	if err == nil {
		results, err = catalog.ParseResults(raw)
	}
	if err == nil && len(results) != len(commands) {
		err = vault.Errorf(vault.Unknown, "the log gave %d results for %d commands", len(results), len(commands))
	}
	outcomes := slices.Repeat([]error{err}, len(commands))
	for i := 0; err == nil && i < len(results); i++ {
		outcomes[i] = results[i].Err()
	}
	return outcomes
}

// DecideCommits takes commits that this home has logged to their end at both sites, and returns their backups.
// It leaves out any that needs more than one command at the twin, or that has ended otherwise. Outcome answers for those.
func (s *Service) DecideCommits(ctx context.Context, ids []vault.BackupID) (map[vault.BackupID]*catalog.Backup, error) {
	if err := pace.Retry(ctx, site.ElectionPatience, func() error { return s.decideTogether(ctx, ids) }); err != nil {
		return nil, err
	}
	committed := make(map[vault.BackupID]*catalog.Backup, len(ids))
	var settled []vault.BackupID
	s.config.Log.View(func(r rsm.Reader) {
		for _, id := range ids {
			if b := catalog.GetBackup(r, id); b != nil && !b.Unconfirmed && !b.Adopted() {
				committed[id], settled = b, append(settled, id)
			}
		}
	})
	return committed, s.tell(ctx, settled, true)
}

// decideTogether fails only if a call or a log does. The twin's refusal of one command leaves that commit undecided.
func (s *Service) decideTogether(ctx context.Context, ids []vault.BackupID) error {
	var commands []*catalog.Command
	for _, id := range ids {
		s.config.Log.View(func(r rsm.Reader) {
			all := catalog.ToDecidePatched(r, id)
			if all == nil {
				all = s.toDecide(r, id, catalog.FirstSequence, false)
			}
			if len(all) == 1 {
				commands = append(commands, all[0])
			}
		})
	}
	for _, ticket := range s.decisions.AddAll(commands, (*catalog.Command).SizeVT) {
		if _, err := ticket.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// toDecide is catalog.ToDecide, in as few commands as the format level allows.
func (s *Service) toDecide(r rsm.Reader, id vault.BackupID, sequence uint64, cancel bool) []*catalog.Command {
	commands := catalog.ToDecide(r, id, sequence, cancel)
	if last := len(commands) - 1; last > 0 {
		return append(s.unlessInlined(commands[:last], commands[last].GetDecide().Refs), commands[last])
	}
	return commands
}
