package approvals

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// Each erasure or redaction needs a pass that names its backup. So many a day are given out freely, to all officers
// together. The others are written with a request, and are good once that is approved. A backup can be erased only
// once, so a pass is never used up, and a command that failed halfway can be repeated.

const (
	day = 24 * time.Hour
	// backupsPerPass keeps a pass within a record's size.
	backupsPerPass = 3000
	// maxPassed bounds the backups of all passes, which each verdict reads.
	maxPassed = 4 * api.MaxPlannedErasures
	// shownBackups is how many IDs a request's text has.
	shownBackups = 20
)

func (s *Service) planErasures(ctx context.Context, from *vault.Identity, plan *api.ErasurePlan) (*api.Empty, error) {
	malformed := func(id []byte) bool { return len(id) != len(vault.BackupID{}) }
	if n := len(plan.Backups); n == 0 || n > api.MaxPlannedErasures || slices.ContainsFunc(plan.Backups, malformed) {
		return nil, vault.Errorf(vault.Invalid, "a plan of erasures has 1 to %d backup IDs", api.MaxPlannedErasures)
	}
	act := &api.GuardedAct{By: api.CallerOf(from), FromOfficers: 2, ByOfficer: true, Erases: plan.Backups}
	if plan.Reference != "" {
		if err := catalog.CheckName("case", plan.Reference); err != nil {
			return nil, err
		}
		act.Text = fmt.Sprintf(", said to be for case %q", plan.Reference)
	}
	return new(api.Empty), api.Guard(s.Guard).Check(ctx, act)
}

// allowErasures gives all of an act's backups their passes, or none. The act's text only says more about the backups.
func (l *ledger) allowErasures(act *api.GuardedAct, perDay int) error {
	approvals := map[string]*api.Approval{}
	for a := range l.approvals.all() {
		if !a.Used || a.GrantedBy != nil {
			approvals[a.Id] = a
		}
	}
	passes := load(l.tx, record.ErasurePass, func(p *api.ErasurePass) bool {
		return approvals[p.Approval] != nil || p.Approval == "" && l.withinDay(p)
	})
	today, total := 0, 0
	own := map[string]*api.Approval{} // by backup: its best pass's approval, or nil for a free pass
	for p := range passes.all() {
		total += len(p.Backups)
		if p.Approval == "" {
			today += len(p.Backups)
		}
		for _, id := range p.Backups {
			if best, has := own[string(id)]; p.Serial == act.By.GetSerial() && (!has || waits(best)) {
				own[string(id)] = approvals[p.Approval]
			}
		}
	}
	lacking := slices.DeleteFunc(slices.Clone(act.Erases), func(id []byte) bool {
		a, has := own[string(id)]
		return has && !waits(a)
	})
	write := func(approval string) {
		for some := range slices.Chunk(lacking, backupsPerPass) {
			passes.save(&api.ErasurePass{Serial: act.By.GetSerial(), Date: l.now, RunTime: l.runTime, Backups: some, Approval: approval})
		}
	}
	switch {
	case len(lacking) == 0:
	case today+len(lacking) <= perDay:
		write("")
		l.note("erasure-count", act, fmt.Sprintf("%d more, which makes %d of the %d in a day", len(lacking), today+len(lacking), perDay))
	case !slices.ContainsFunc(lacking, func(id []byte) bool { return own[string(id)] == nil }):
		return errWaiting(own[string(lacking[0])])
	case total+len(lacking) > maxPassed:
		return vault.Errorf(vault.Full, "the erasures of %d backups are asked for already, and the limit is %d in a week", total, maxPassed)
	default:
		a, err := l.ask(&api.GuardedAct{By: act.By, Text: describeErasures(lacking, act.Text, perDay)}, nil)
		if err != nil {
			return err
		}
		write(a.Id)
		return errWaiting(a)
	}
	for _, id := range act.Erases {
		if a := own[string(id)]; a.GetGrantedBy() != nil && !a.Used {
			l.use(a, act)
		}
	}
	return nil
}

// withinDay goes by the date alone if the run time has gone back, as when the site was replaced.
func (l *ledger) withinDay(p *api.ErasurePass) bool {
	ran := time.Duration(l.runTime - p.RunTime)
	return p.Date > l.now-day.Milliseconds() || 0 <= ran && ran < day
}

func waits(a *api.Approval) bool { return a != nil && a.GrantedBy == nil }

func describeErasures(backups [][]byte, about string, perDay int) string {
	var ids []string
	for _, id := range backups[:min(len(backups), shownBackups)] {
		ids = append(ids, vault.BackupID(id).String())
	}
	if len(backups) > shownBackups {
		ids = append(ids, "and others")
	}
	return fmt.Sprintf("erase or redact %s%s, beyond the limit of %d a day: %s",
		human.Count(len(backups), "backup"), about, perDay, strings.Join(ids, ", "))
}
