package approvals

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// desk keeps the records of one log in memory.
type desk struct {
	state    rsm.Mem
	now      int64
	fast     int64 // how far the date has jumped
	changes  uint64
	restarts uint64
}

func (d *desk) change(edit func(*ledger) error) error {
	l := openLedger(records.Begin(&d.state), d.now+d.fast, d.now*1e6, func(*api.Approval) bool { return true })
	verdict := edit(l)
	d.changes++
	for _, w := range l.tx.Change().Writes {
		next := record.Replace(records.Get(&d.state, record.Kind(w.Kind), w.Key), w.Key, &record.Dot{Kind: w.Kind, Writer: 1, Count: d.changes}, w.Value)
		records.Merge(&d.state, &record.Delta{Records: []*record.Record{next}})
	}
	return verdict
}

func (d *desk) grantAll() {
	_ = d.change(func(l *ledger) error {
		for a := range l.approvals.all() {
			a.GrantedBy, a.Granted, a.RunTime = &api.Caller{Name: "alice"}, l.now, l.runTime
			l.approvals.save(a)
		}
		return nil
	})
}

// fakeLog admits every request, and gives one answer to every withdrawal.
type fakeLog struct {
	token   uint64
	earlier *api.Withdrawal
}

func (fakeLog) admit(*api.Ticket) error                         { return nil }
func (f fakeLog) restartedSince(t *api.Ticket) bool             { return t != nil && t.Token != f.token }
func (f fakeLog) withdraw(*api.Ticket) (*api.Withdrawal, error) { return f.earlier, nil }

func (d *desk) try(text string, request byte, earlier *api.Withdrawal) error {
	ticket := &api.Ticket{Request: []byte{request}, Token: d.restarts}
	act := &api.GuardedAct{By: &api.Caller{Serial: "s"}, Text: text, Ticket: ticket}
	return d.change(func(l *ledger) error { return l.allow(act, fakeLog{d.restarts, earlier}) })
}

func (d *desk) erase(from, to int) error {
	act := &api.GuardedAct{By: &api.Caller{Serial: "s"}}
	for i := from; i < to; i++ {
		act.Erases = append(act.Erases, fmt.Appendf(nil, "%016d", i))
	}
	return d.change(func(l *ledger) error { return l.allowErasures(act, 10) })
}

func TestAnApprovalPassesToARepeatOnlyIfTheFirstRequestNeverActs(t *testing.T) {
	for _, earlier := range []*api.Withdrawal{{Final: true}, {Used: true}, {}} {
		d := new(desk)
		require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
		d.grantAll()
		require.NoError(t, d.try("x", 2, nil))
		require.NoError(t, d.try("x", 2, nil), "another try of that request")
		require.Equal(t, earlier.Final, d.try("x", 3, earlier) == nil)
	}
}

func TestN74_AfterARestartAnApprovalStaysWithTheRequestThatHasIt(t *testing.T) {
	d, inconclusive := new(desk), new(api.Withdrawal)
	require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
	d.grantAll()
	require.NoError(t, d.try("x", 2, nil))
	d.restarts++
	require.ErrorIs(t, d.try("x", 3, inconclusive), vault.Denied)
	require.NoError(t, d.try("x", 2, nil), "the rival's refusal leaves the first request its approval")

	d.grantAll()
	require.NoError(t, d.try("x", 4, nil))
	require.ErrorIs(t, d.try("x", 5, &api.Withdrawal{Used: true}), vault.Denied)
}

func TestAnApprovalLapses(t *testing.T) {
	d := new(desk)
	require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
	d.grantAll()
	d.now += api.ApprovalLife.Milliseconds()
	require.ErrorIs(t, d.try("x", 2, nil), vault.Denied)
}

func TestF402_AnApprovalUnderFastClocksLastsNoLongerThanItsWeek(t *testing.T) {
	for _, test := range []struct{ fast, ran, thenFast int64 }{{100, 20, 0}, {100, 0, 20}, {100, 101, 0}, {3, 7, 0}, {0, 7, -7}} {
		d := &desk{now: 1, fast: test.fast * day.Milliseconds()}
		require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
		d.grantAll()
		d.now, d.fast = d.now+test.ran*day.Milliseconds(), test.thenFast*day.Milliseconds()
		require.ErrorIs(t, d.try("x", 2, nil), vault.Denied, "%+v", test)
	}
}

func TestAnApprovalHasAWholeWeekFromItsGrant(t *testing.T) {
	d := &desk{now: 1}
	require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
	d.now += api.ApprovalLife.Milliseconds() - 1
	d.grantAll()
	d.now += api.ApprovalLife.Milliseconds() - 1
	require.NoError(t, d.try("x", 2, nil))
}

func TestAFloodOfRequestsIsBoundedAndPushesOutNoApproval(t *testing.T) {
	d := new(desk)
	require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
	d.grantAll()
	for i := range maxApprovals + 10 {
		d.now++
		require.ErrorIs(t, d.try(fmt.Sprint(i), 1, nil), vault.Denied)
	}
	require.Len(t, slices.Collect(records.List(&d.state, record.Approval, nil)), maxApprovals)
	require.NoError(t, d.try("x", 2, nil))
}

func TestF382_TheOldestRequestGivesWayThoughAClockHasGoneBack(t *testing.T) {
	for name, goBack := range map[string]func(*desk){
		"the date":     func(d *desk) { d.fast = -1000 },
		"the run time": func(d *desk) { d.fast, d.now = d.now, 1 },
	} {
		d := &desk{now: 5000}
		for i := range maxApprovals {
			d.now++
			require.ErrorIs(t, d.try(fmt.Sprint(i), 1, nil), vault.Denied)
		}
		goBack(d)
		for _, text := range []string{"x", "y"} {
			d.now++
			require.ErrorIs(t, d.try(text, 1, nil), vault.Denied)
		}
		d.grantAll()
		require.NoError(t, d.try("x", 2, nil), name)
	}
}

func TestF382_RequestsOfOneTickGiveWayInTheirOrder(t *testing.T) {
	d := &desk{now: 5000}
	for i := range maxApprovals {
		require.ErrorIs(t, d.try(fmt.Sprint(i), 1, nil), vault.Denied)
	}
	d.fast = -1000
	require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
	require.ErrorIs(t, d.try("y", 1, nil), vault.Denied)
	d.grantAll()
	require.NoError(t, d.try("x", 2, nil))
}

func TestF372_ARequestWithoutARunTimeGivesWayByItsDate(t *testing.T) {
	for name, c := range map[string]struct {
		untimed func(text string) bool
		fast    int64
	}{
		"an earlier release made the newest":                  {untimed: func(text string) bool { return text == "x" }},
		"it made the others":                                  {untimed: func(text string) bool { return text != "x" }},
		"it made the others, and the clock has been set back": {untimed: func(text string) bool { return text != "x" }, fast: -1000},
	} {
		d := &desk{now: 5000}
		for i := range maxApprovals - 1 {
			d.now++
			require.ErrorIs(t, d.try(fmt.Sprint(i), 1, nil), vault.Denied)
		}
		d.now, d.fast = d.now+1, c.fast
		require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
		require.NoError(t, d.change(func(l *ledger) error {
			for a := range l.approvals.all() {
				if c.untimed(a.Text) {
					a.RunTime = 0
					l.approvals.save(a)
				}
			}
			return nil
		}))
		require.ErrorIs(t, d.try("y", 1, nil), vault.Denied)
		d.grantAll()
		require.NoError(t, d.try("x", 2, nil), name)
	}
}

func TestTheLimitOnErasuresCoversAnyDay(t *testing.T) {
	d := new(desk)
	require.NoError(t, d.erase(0, 6))
	d.now += day.Milliseconds() / 2
	require.NoError(t, d.erase(3, 10), "a repeat is not counted again")
	d.fast = 2 * day.Milliseconds()
	require.ErrorIs(t, d.erase(10, 11), vault.Denied, "a fast clock starts no new day")
	d.now += day.Milliseconds() / 2
	require.NoError(t, d.erase(10, 16))
	require.ErrorIs(t, d.erase(16, 17), vault.Denied)
}

func TestAnApprovedCaseThatHasGrownALittleGoesAhead(t *testing.T) {
	d := new(desk)
	require.ErrorIs(t, d.erase(0, 7000), vault.Denied)
	d.grantAll()
	require.ErrorContains(t, d.erase(0, 7011), "11 backups")
	require.NoError(t, d.erase(0, 7010))
}

func TestF186_TheErasuresOfTwoHistoriesAllCount(t *testing.T) {
	ours, theirs := new(desk), new(desk)
	require.NoError(t, ours.erase(0, 4))
	require.NoError(t, theirs.erase(4, 8))
	for r := range records.List(&theirs.state, record.ErasurePass, nil) {
		rival := record.Replace(nil, r.Key, &record.Dot{Kind: uint32(record.ErasurePass), Writer: 2, Count: 1}, r.Values()...)
		records.Merge(&ours.state, &record.Delta{Records: []*record.Record{rival}})
	}
	require.NoError(t, ours.erase(8, 10))
	require.ErrorIs(t, ours.erase(10, 11), vault.Denied)
	ours.now += day.Milliseconds()
	require.NoError(t, ours.erase(11, 21))
}
