package sim

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// This file restates the order of steps in twin's changes, erasures and leases, and in package keys.

const maxSteps = 12

// readClocks returns the cell's median clock, which most of its nodes have reached, and its steadied date.
func (t *task) readClocks() *twin.Reading {
	var dates []int64
	for _, n := range t.node.cell.nodes {
		dates = append(dates, n.clock())
	}
	slices.Sort(dates)
	median := dates[len(dates)/2]
	return &twin.Reading{Date: catalog.Steady(t.view(), median), Reached: median}
}

// stamp probes the twin, and dates an intent by both sites (R13).
func (t *task) stamp(in *catalog.Intent) error {
	here := t.readClocks()
	there, err := call(t, t.node.cell.twin().anyNode(), func(t *task) (*twin.Reading, error) { return t.readClocks(), nil })
	if err == nil {
		in.Date = catalog.AgreedDate(here.Date, there.Date)
		in.Passed = []int64{here.Reached - maxSkew.Milliseconds(), there.Reached - maxSkew.Milliseconds()}
	}
	return err
}

func (t *task) decide(id vault.BackupID, sequence uint64, cancel bool) error {
	_, err := t.steps().Decide(ctx, id, sequence, cancel)
	return err
}

func (t *task) relayAndSettle(_ context.Context, commands ...*catalog.Command) (result []byte, err error) {
	if len(commands) == 0 {
		return nil, nil
	}
	last := commands[len(commands)-1]
	result, err = t.relay(commands...)
	if in := last.GetDecide().Intent; err != nil && t.Bug == HomeDecidesAlone && (in.Action == catalog.Action_ERASE || in.Action == catalog.Action_EXPIRE) {
		result, err = (&catalog.Decision{Sequence: in.Sequence}).MarshalVT()
	}
	if err == nil {
		_, err = t.propose(must(catalog.Settle(last, result)))
	}
	return result, err
}

// serveChange drives a client's request at its home, and returns its refusal, if any.
func (t *task) serveChange(id vault.BackupID, asked *catalog.Intent, lock *api.Span) (*catalog.Refusal, error) {
	if err := t.barrier(); err != nil {
		return nil, err
	}
	if t.Harsh && t.now < stormFor && t.chance(0.3) {
		t.spawn(t.node, func(t *task) {
			t.sleep(t.upTo(20 * time.Millisecond))
			_ = t.refuse(id, asked.CloneVT(), catalog.Refused(vault.Unavailable, "another driver has run out of patience"))
		})
	}
	for range maxSteps {
		// The next round reads what came of a step, so its error is of no use.
		switch in, progress := asked.CloneVT(), catalog.Advance(t.view(), id, asked.Request); progress.Step {
		case catalog.StepIntend:
			_ = t.intend(id, in, progress, lock)
		case catalog.StepDecide:
			_ = t.decide(id, progress.Sequence, false)
		case catalog.StepWait:
			if t.sleep(t.upTo(time.Second)); t.chance(0.3) {
				_ = t.refuse(id, in, catalog.Refused(vault.Unavailable, "an earlier change is waiting"))
			}
		case catalog.StepFinish:
			_ = t.finish(id)
		case catalog.StepAnswer:
			return progress.Refusal, nil
		}
	}
	return nil, errSilence
}

func (t *task) intend(id vault.BackupID, in *catalog.Intent, progress catalog.Progress, lock *api.Span) error {
	if err := t.stamp(in); err != nil {
		return t.refuse(id, in, catalog.Refused(vault.Unavailable, "the twin does not answer"))
	}
	in.Sequence, in.Lock = progress.Sequence, catalog.NewPeriod(in.Date, lock)
	// The check ahead of the log is only a short cut, so it is often left out.
	if refusal := catalog.Check(t.view(), progress.Backup, in); refusal != nil && t.chance(0.5) {
		return t.refuse(id, in, refusal)
	}
	_, err := t.propose(&catalog.Command{Id: id[:], Op: &catalog.Command_Intend{Intend: in}})
	return err
}

func (t *task) refuse(id vault.BackupID, in *catalog.Intent, refusal *catalog.Refusal) error {
	_, err := t.propose(&catalog.Command{Id: id[:], Op: &catalog.Command_Refuse{Refuse: &catalog.Refuse{Intent: in, Refusal: refusal}}})
	return err
}

// finish completes a removal that both sites have logged (R15).
func (t *task) finish(id vault.BackupID) error {
	if err := t.shred(id); err != nil {
		return err
	}
	err := t.tell(t.node.cell.twin().anyNode(), func(t *task) (err error) {
		if err = t.shred(id); err == nil {
			_, err = t.propose(&catalog.Command{Id: id[:], Op: &catalog.Command_Shredded{Shredded: &catalog.Shredded{}}})
		}
		return err
	})
	if err == nil {
		_, err = t.propose(&catalog.Command{Id: id[:], Op: &catalog.Command_Finish{Finish: &catalog.Finish{}}})
	}
	return err
}

func (t *task) shred(id vault.BackupID) error {
	gone, err := find(t, id, catalog.GetTombstone)
	if err != nil || gone.Shred == nil {
		return err
	}
	t.destroyShards(id, func(uint64) bool { return true })
	return t.askLeader(func(t *task, l *tenure) error {
		if err := t.confirm(l); err != nil {
			return err
		}
		until := l.leases[id]
		if t.Bug != ForgottenLeases {
			until = max(until, l.since+twin.LeaseFor)
		}
		t.sleep(max(until-t.now, 0))
		return nil
	})
}

// lease notes the lease first and checks the log afterwards.
func (t *task) lease(id vault.BackupID) error {
	return t.askLeader(func(t *task, l *tenure) error {
		if catalog.GetTombstone(t.view(), id) == nil {
			l.leases[id] = t.now + twin.LeaseFor
		}
		if err := t.confirm(l); err != nil {
			return err
		}
		if catalog.GetBackup(t.view(), id) == nil {
			return catalog.NoSuchBackup(id)
		}
		return nil
	})
}

// writeShards stores a secret at this site. Its six shards live and die as one.
func (t *task) writeShards(id vault.BackupID, secret uint64) *catalog.Wrap {
	shards := t.shards[t.node.cell.site]
	shards[id] = append(shards[id], secret)
	return &catalog.Wrap{Secret: secret}
}

func (t *task) destroyShards(id vault.BackupID, doomed func(secret uint64) bool) {
	shards := t.shards[t.node.cell.site]
	shards[id] = slices.DeleteFunc(shards[id], doomed)
	t.check(t.byID[id])
}

// examineShards destroys the secrets that the log has closed (R14).
func (t *task) examineShards() error {
	c := t.node.cell
	for _, s := range t.stories {
		if s.id.Cell() != c.id {
			continue
		}
		isClosed := func(secret uint64) bool { return !catalog.SecretOpen(t.view(), c.site, s.id, secret) }
		if suspects := slices.Clone(t.shards[c.site][s.id]); slices.ContainsFunc(suspects, isClosed) {
			if err := t.barrier(); err != nil {
				return err
			}
			t.destroyShards(s.id, func(secret uint64) bool { return slices.Contains(suspects, secret) && isClosed(secret) })
		}
	}
	return nil
}

// rewriteKey moves a backup's key to a fresh secret, as repair does.
func (t *task) rewriteKey(id vault.BackupID) error {
	b, secret := catalog.GetBackup(t.view(), id), t.unique()
	if b == nil {
		return catalog.NoSuchBackup(id)
	}
	_, err := t.proposeRaw(rsm.Catalog, catalog.OpenSecretCommand(b, secret))
	if err != nil {
		return err
	}
	wrap := t.writeShards(id, secret)
	t.sleep(t.upTo(time.Second))
	if _, err = t.proposeRaw(rsm.Catalog, catalog.SwitchSecretCommand(id, wrap)); err == nil {
		t.Counts["keys rewritten"]++
	}
	return err
}
