package twin

import (
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// relayLimits weighs commands in bytes. Enough batches overlap to fill the link's round trip.
var relayLimits = batch.Limits{InFlight: 16, BatchWeight: rsm.MaxCommandBytes / 2, QueueWeight: 64 << 20, Gap: 5 * time.Millisecond}

// relay logs commands at the twin, in order, and returns the last one's result.
// Sent through s.decisions or s.swaps, that one's result is also settled here.
func (s *Service) relay(ctx context.Context, via *batch.Batcher[*catalog.Command, *catalog.Result], commands ...*catalog.Command) (value []byte, err error) {
	for i, command := range commands {
		through := s.relays
		if i == len(commands)-1 {
			through = via
		}
		result, err := through.Do(ctx, command, command.SizeVT())
		if err != nil {
			return nil, err
		}
		if err := result.Err(); err != nil {
			return nil, err
		}
		value = result.Value
	}
	return value, nil
}

func (s *Service) relayBatch(commands []*catalog.Command) ([]*catalog.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
	defer cancel()
	var reply *catalog.Results
	err := s.PastFence(ctx, catalog.BatchOf(commands), func(command *catalog.Command) (err error) {
		reply, err = relayCall.Call(ctx, s.twin(), command)
		return err
	})
	if err != nil {
		return nil, twinFailed(err)
	}
	if len(reply.Results) != len(commands) {
		return nil, vault.Errorf(vault.Unknown, "the other site gave %d results for %d commands", len(reply.Results), len(commands))
	}
	return reply.Results, nil
}

// PastFence has send take a command to the twin's log, and again if the twin's fence has moved.
// So a command that a node of the twin holds back cannot land once this cell has restarted (R16).
// Holds and revocations that one site took alone cross before the command does (R26).
func (s *Service) PastFence(ctx context.Context, command *catalog.Command, send func(*catalog.Command) error) error {
	err := errNotReunited
	if !s.hasUncopiedHolds() {
		err = send(&catalog.Command{Id: command.Id, Op: command.Op, Fence: new(s.fence.Load()), Heard: new(s.revocations())})
	}
	if vault.KindOf(err) != vault.Stale {
		return err
	}
	// A repeat in the twin's log may have been refused after the first copy had taken effect.
	reading, err := s.probeTwin(ctx, &ProbeRequest{Quorum: true})
	if err != nil {
		return vault.Rekind(vault.Unknown, err)
	}
	if err = send(&catalog.Command{Id: command.Id, Op: command.Op, Fence: &reading.Fence}); vault.KindOf(err) == vault.Stale {
		return vault.Rekind(vault.Unknown, err)
	}
	return err
}

func twinFailed(err error) error { return fmt.Errorf("the other site does not answer: %w", err) }

func (s *Service) serveRelay(ctx context.Context, _ *vault.Identity, commands *catalog.Command) (*catalog.Results, error) {
	s.cancelBrokenCopies(ctx, commands.GetBatch().GetCommands())
	s.cancelNeededRemovals(ctx, commands.GetBatch().GetCommands())
	raw, err := s.ProposeRelayed(ctx, commands)
	if err != nil {
		return nil, err
	}
	results, err := catalog.ParseResults(raw)
	return &catalog.Results{Results: results}, err
}

// decideBatch gets the twin's decisions, and logs them here in one command.
func (s *Service) decideBatch(commands []*catalog.Command) ([]*catalog.Result, error) {
	results, err := s.relayBatch(commands)
	if err != nil {
		return nil, err
	}
	outcomes := make([]*catalog.Command, 0, len(results))
	for i, result := range results {
		if result.Kind != 0 {
			continue
		}
		outcome, err := catalog.Settle(commands[i], result.Value)
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, outcome)
	}
	ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
	defer cancel()
	_, err = s.propose(ctx, catalog.BatchOf(outcomes))
	return results, err
}

// relayIntent returns the twin's decision, if the intent is outstanding.
func (s *Service) relayIntent(ctx context.Context, id vault.BackupID, sequence uint64, cancel bool) (value []byte, outstanding bool, err error) {
	if sequence == catalog.FirstSequence {
		if patched := view(s, func(r rsm.Reader) []*catalog.Command { return catalog.ToDecidePatched(r, id) }); patched != nil {
			if value, err := s.relay(ctx, s.decisions, patched...); vault.KindOf(err) != vault.Stale {
				return value, true, err
			}
		}
	}
	commands := view(s, func(r rsm.Reader) []*catalog.Command { return s.toDecide(r, id, sequence, cancel) })
	if len(commands) == 0 {
		return nil, false, nil
	}
	via := s.decisions
	if decide := commands[len(commands)-1].GetDecide(); decide.Intent.Copy != nil {
		if err := s.resendCopy(ctx, id, decide); err != nil {
			return nil, true, err
		}
		via = s.swaps
	}
	value, err = s.relay(ctx, via, commands...)
	return value, true, err
}

// Decide takes an intent to the twin and logs the outcome. It returns the twin's refusal, if any.
func (s *Service) Decide(ctx context.Context, id vault.BackupID, sequence uint64, cancel bool) (*catalog.Refusal, error) {
	id = view(s, func(r rsm.Reader) vault.BackupID { return catalog.DecidedAs(r, id) })
	value, outstanding, err := s.relayIntent(ctx, id, sequence, cancel)
	if err != nil || !outstanding {
		return nil, err
	}
	var decision catalog.Decision
	if err := decision.UnmarshalVTUnsafe(value); err != nil {
		return nil, vault.Errorf(vault.Unknown, "read the other site's decision: %w", err)
	}
	return decision.Refusal, s.confirm(ctx, id, &decision)
}

// confirm settles a decision that has to wait for keys and packs, and fails if a commit is still undecided.
func (s *Service) confirm(ctx context.Context, id vault.BackupID, decision *catalog.Decision) error {
	if decision.MayLack {
		if err := s.config.Fetch(ctx, view(s, func(r rsm.Reader) []vault.BackupID { return catalog.Made(r, id) })); err != nil {
			return vault.Errorf(vault.Unavailable, "a site has yet to copy backup %s from the other: %v", id, err.Error())
		}
		decision.MayLack = false
		if _, err := s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Settle{Settle: decision}}); err != nil {
			return err
		}
	}
	if decision.Sequence == catalog.FirstSequence &&
		view(s, func(r rsm.Reader) uint64 { return catalog.GetIntent(r, id).GetSequence() }) == catalog.FirstSequence {
		return vault.Errorf(vault.Unavailable, "the other site has restarted since it decided on backup %s", id)
	}
	return nil
}
