package report

import (
	"context"
	"encoding/csv"
	"iter"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const day = 24 * time.Hour

var now = time.Date(2031, 5, 4, 8, 0, 0, 0, time.UTC)

type fake struct {
	status      client.Status
	credentials []client.Credential
	cases       []*client.Case
	listings    []*client.Listing
	machines    []*client.Machine
	jobs        []*client.Job
	removed     []string
	buckets     map[string]time.Time

	listErr, jobsErr, machinesErr error

	unshared  client.Unshared
	locksLeft map[client.BackupID]time.Duration
}

func each[T any](items []*T, last error) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
		if last != nil {
			yield(nil, last)
		}
	}
}

func (f *fake) Status(context.Context) (*client.Status, error)       { return &f.status, nil }
func (f *fake) Cases(context.Context) iter.Seq2[*client.Case, error] { return each(f.cases, nil) }

func (f *fake) Credentials(context.Context, string) ([]client.Credential, error) {
	return f.credentials, nil
}

func (f *fake) LocksLeft(context.Context, []client.BackupID) (map[client.BackupID]time.Duration, error) {
	return f.locksLeft, nil
}

func (f *fake) List(context.Context, string) iter.Seq2[*client.Listing, error] {
	return each(f.listings, f.listErr)
}

func names(list []Source) (all []string) {
	for _, s := range list {
		all = append(all, s.Name)
	}
	return all
}

func TestEverySourceIsJudgedByItsBackupsInTheWindow(t *testing.T) {
	night, old := now.Add(-9*time.Hour), now.Add(-3*day)
	f := &fake{
		status: client.Status{Time: now, Sites: []client.SiteStatus{
			{Reachable: true, ChunkBytes: 100}, {Reachable: true, ChunkBytes: 150, CellsWithoutLeader: []int{1}},
		}},
		credentials: []client.Credential{
			{Source: "never", Roles: []string{"source"}, State: "enrolled"}, {Source: "*", Roles: []string{"source"}, State: "enrolled"}, {State: "enrolled"},
			{Source: "scrapped", Roles: []string{"source"}, State: "revoked"}, {Source: "reinstalled", Roles: []string{"source"}, State: "enrolled"}, {Source: "reinstalled", Roles: []string{"source"}, State: "revoked"},
		},
		listings: []*client.Listing{
			{Source: "fine", Created: old, LogicalBytes: 100, Damaged: true, LockedUntil: now.Add(-day)},
			{Source: "scrapped", Created: old, LockedUntil: now.Add(400 * day)},
			{Source: "reinstalled", Created: old, LockedUntil: now.Add(day), Holds: []client.Hold{{}, {}}},
			{Source: "late", Created: now.Add(-day - time.Millisecond)},
			{Source: "just", Created: now.Add(-day)},
			{Source: "fine", Created: night, LogicalBytes: 300},
			{Source: "partial", Created: night, Incomplete: true},
			{Source: "retried", Created: night, Incomplete: true},
			{Source: "unconfirmed", Created: night, Unconfirmed: true},
			{Source: "retried", Created: now.Add(time.Second)},
			{Source: "future", Created: now.Add(90 * day)},
		},
		cases: []*client.Case{
			{Reference: "far", Deadline: now.Add(8 * day), Left: 8 * day},
			{Reference: "near", Deadline: now.Add(7 * day), Left: 7 * day},
			{Reference: "late", Deadline: old, Left: -3 * day},
			{Reference: "done", Deadline: old, Left: -3 * day, Closed: old},
		},
	}
	r, err := Make(t.Context(), f, LastDay, time.UTC)
	require.NoError(t, err)
	require.Equal(t, []string{"future", "never", "unconfirmed", "reinstalled", "late"}, names(r.Missed))
	require.Equal(t, []string{"partial"}, names(r.Incomplete))
	require.Equal(t, []string{"scrapped"}, names(r.Retired))
	require.Equal(t, []string{"fine"}, names(r.Damaged))
	require.Equal(t, []string{"fine"}, names(r.Growers))
	require.EqualValues(t, 200, r.Growers[0].GrowthBytes)
	require.Equal(t, 9, r.Sources)
	require.Equal(t, 5, r.Window.Backups)
	require.Equal(t, Space{Backups: 11, LogicalBytes: 400, ChunkBytes: 100, Ratio: 4}, r.Space)
	require.Equal(t, Locks{Locked: 2, EndingSoon: 1, Held: 1, LastEnds: now.Add(400 * day)}, r.Locks)
	require.Equal(t, []Erasure{
		{Reference: "late", Deadline: old, State: "overdue", Left: -3 * day},
		{Reference: "near", Deadline: now.Add(7 * day), State: "near", Left: 7 * day},
		{Reference: "far", Deadline: now.Add(8 * day), State: "open", Left: 8 * day},
	}, r.Erasures)
	require.Equal(t, Day{"2031-05-03", 5, 300}, r.Days[growthDays-2])

	f.listErr = vault.Unavailable
	_, err = Make(t.Context(), f, LastDay, time.UTC)
	require.ErrorIs(t, err, vault.Unavailable, "half a listing would call sources missed")
}

func TestHeldBackBackupsAreInEveryForm(t *testing.T) {
	f := &fake{status: client.Status{Time: now, Sites: []client.SiteStatus{{HeldBack: 2}, {HeldBack: 1}}}}
	r, err := Make(t.Context(), f, LastDay, time.UTC)
	require.NoError(t, err)
	var out strings.Builder
	r.WriteText(&out, 20)
	require.NoError(t, r.WriteCSV(&out))
	require.Contains(t, out.String(), "Held back at one site, and not counted above: 3 backups")
	require.Contains(t, out.String(), "held-back,,,,3,")
}

func TestAnotherSeriesDoesNotHideAShrunkBackup(t *testing.T) {
	night := now.Add(-9 * time.Hour)
	f := &fake{status: client.Status{Time: now}, listings: []*client.Listing{
		{Source: "cut", Series: 1, Created: night, LogicalBytes: 10, ShrunkFrom: 100},
		{Source: "retried", Series: 1, Created: night, LogicalBytes: 10, ShrunkFrom: 100},
		{Source: "cut", Series: 2, Created: night.Add(time.Hour), LogicalBytes: 5},
		{Source: "retried", Series: 1, Created: night.Add(time.Hour), LogicalBytes: 100},
	}}
	r, err := Make(t.Context(), f, LastDay, time.UTC)
	require.NoError(t, err)
	require.Equal(t, []string{"cut"}, names(r.Shrunk))
	require.EqualValues(t, -90, r.Shrunk[0].GrowthBytes)
}

func TestADaytimeBackupNeitherStretchesTheNightNorHidesAMiss(t *testing.T) {
	at := func(hour int) time.Time { return time.Date(2031, 5, 4, hour, 0, 0, 0, time.UTC) }
	f := &fake{
		status: client.Status{Time: at(15)},
		credentials: []client.Credential{
			{Source: "enrolled today", Roles: []string{"source"}, State: "enrolled", Created: at(9)}, {Source: "late", Roles: []string{"source"}, State: "enrolled", Created: at(9)},
			{Source: "stand-in", Roles: []string{"source"}, State: "enrolled", RecoverySite: "east"},
		},
		listings: []*client.Listing{
			{Source: "late", Created: at(-26)}, {Source: "early", Created: at(-8)}, {Source: "a", Created: at(-2)}, {Source: "b", Created: at(2)},
			{Source: "late", Created: at(10)}, {Source: "first today", Created: at(11)}, {Source: "a", Created: at(14)},
		},
	}
	r, err := MakeWithCatalogue(t.Context(), f, Night, time.UTC)
	require.NoError(t, err)
	require.Equal(t, []time.Duration{10 * time.Hour, 4 * time.Hour}, []time.Duration{r.Window.Length(), r.Window.Used()})
	require.Equal(t, []string{"early", "late"}, names(r.Missed))
	require.True(t, r.Missed[1].CaughtUp)
	require.Equal(t, []int{4, 2, 1, 2, 3}, []int{r.Sources, r.New, r.CaughtUp, r.Window.Backups, r.Window.Later})
	require.Len(t, r.Catalogue.Sources, 6)
	require.Equal(t, "new", r.Catalogue.Source("first today").State)
}

func TestABackupThatOverrunsTheWindowCountsInTheTimeUsed(t *testing.T) {
	at := func(hour int) time.Time { return time.Date(2031, 5, 4, hour, 0, 0, 0, time.UTC) }
	f := &fake{status: client.Status{Time: at(15)}, listings: []*client.Listing{
		{Source: "quick", Created: at(-2), Took: time.Hour}, {Source: "slow", Created: at(9), Took: 8 * time.Hour},
		{Source: "quick", Created: at(12), Took: time.Hour},
	}}
	r, err := Make(t.Context(), f, Night, time.UTC)
	require.NoError(t, err)
	require.Equal(t, 12*time.Hour, r.Window.Used())
	require.Equal(t, []int{2, 1, 1, 0}, []int{r.Window.Backups, r.Window.Overran, r.Window.Later, r.New})
	var text strings.Builder
	r.WriteText(&text, 1)
	require.Contains(t, text.String(), "in 12 h; 1 overran it")
}

func TestAnIncompleteNightIsNotShownByALaterWholeBackup(t *testing.T) {
	night := now.Add(-8 * time.Hour)
	f := &fake{status: client.Status{Time: now}, listings: []*client.Listing{
		{Source: "a", Created: night, Incomplete: true}, {Source: "a", Created: now.Add(-time.Minute)},
	}}
	r, err := Make(t.Context(), f, Night, time.UTC)
	require.NoError(t, err)
	require.Equal(t, night, r.Incomplete[0].Created.Time)
}

func TestTheWindowIsTheLastSetHoursToHaveEnded(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	require.NoError(t, err)
	for _, test := range []struct {
		hours, now, from string
		length           time.Duration
	}{
		{"22:00-02:00", "2024-03-05 01:59", "2024-03-03 22:00", 4 * time.Hour},
		{" 22:00 – 2:00 ", "2024-03-05 02:00", "2024-03-04 22:00", 4 * time.Hour},
		{"22:00 to 24:00", "2024-03-05 12:00", "2024-03-04 22:00", 2 * time.Hour},
		{"06:00-06:00", "2024-03-05 12:00", "2024-03-04 06:00", day},
		{"20:00-06:00", "2024-03-31 12:00", "2024-03-30 20:00", 9 * time.Hour},
		{"36h", "2024-03-05 12:00", "2024-03-04 00:00", 36 * time.Hour},
	} {
		var period Period
		require.NoError(t, period.Set(test.hours))
		now, err := time.ParseInLocation("2006-01-02 15:04", test.now, london)
		require.NoError(t, err)
		from, to := period.bounds(now)
		require.Equal(t, test.from, from.Format("2006-01-02 15:04"), test.hours)
		require.Equal(t, test.length, to.Sub(from), test.hours)
	}
	for _, text := range []string{"", "0s", "22:00", "25:00-02:00", "22:00-02:60", "22-02"} {
		require.Error(t, new(Period).Set(text), text)
	}
}

func TestDaysFollowTheZoneThroughSummerTime(t *testing.T) {
	for name, today := range map[string]string{"Europe/London": "2024-04-02", "America/Santiago": "2024-09-10"} {
		zone, err := time.LoadLocation(name)
		require.NoError(t, err)
		end, err := time.ParseInLocation(time.DateOnly, today, zone)
		require.NoError(t, err)
		f, want := &fake{status: client.Status{Time: end}}, map[string]int{}
		for at := end.Add(-5 * day); at.Before(end); at = at.Add(30 * time.Minute) {
			f.listings = append(f.listings, &client.Listing{Source: "hourly", Created: at})
			want[at.Format(time.DateOnly)]++
		}
		r, err := Make(t.Context(), f, LastDay, zone)
		require.NoError(t, err)
		for _, d := range r.Days {
			require.Equal(t, want[d.Date], d.Backups, "%s in %s", d.Date, name)
		}
	}
}

func FuzzNamesStayTextInCSV(f *testing.F) {
	for _, name := range []string{"plain", "=1+1", "+1", "-1", "@SUM(A1)", " =1", "\t=1", "\r=1", `"=1"`, "a;=1", "a,=1", "a\n=1", "＝1", `\x3d`, "\xff"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		var out strings.Builder
		require.NoError(t, (&Report{Missed: []Source{{Name: name}}, Erasures: []Erasure{{Reference: name}}}).WriteCSV(&out))
		rows, err := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		require.NoError(t, err)
		for _, row := range rows[len(rows)-2:] {
			require.NotRegexp(t, `^[-=+@"＝\s]|[;\r\n\t]`, row[1])
			back, err := strconv.Unquote(`"` + strings.ReplaceAll(row[1], `"`, `\"`) + `"`)
			require.NoError(t, err)
			require.Equal(t, name, back)
		}
	})
}

func TestSumsOfHugeSparseBackupsDoNotWrap(t *testing.T) {
	f := &fake{status: client.Status{Time: now}, listings: slices.Repeat([]*client.Listing{{Source: "sparse", Created: now.Add(-time.Hour), LogicalBytes: 1 << 62}}, 4)}
	r, err := Make(t.Context(), f, LastDay, time.UTC)
	require.NoError(t, err)
	require.GreaterOrEqual(t, min(r.Space.LogicalBytes, r.Window.LogicalBytes), uint64(1<<62))
}

func (*fake) Archives(context.Context) ([]*client.Archive, error) { return nil, nil }

func (*fake) LapsedSources(context.Context) (map[string]time.Time, error) {
	return map[string]time.Time{}, nil
}

func (*fake) SourceHolds(context.Context) ([]client.Hold, error) { return nil, nil }

func (*fake) Approvals(context.Context) ([]client.Approval, error) { return nil, nil }

func (f *fake) Unshared(context.Context, string) (*client.Unshared, error) {
	return &f.unshared, nil
}

func (f *fake) Jobs(context.Context) ([]*client.Job, error) { return f.jobs, f.jobsErr }

func (f *fake) EndedJobs(context.Context) (client.EndedJobs, error) {
	ended := client.EndedJobs{Removed: map[string]time.Time{}}
	for _, name := range f.removed {
		ended.Removed[name] = time.Time{}
	}
	return ended, f.jobsErr
}

func (f *fake) BucketSources(context.Context) (map[string]time.Time, error) { return f.buckets, nil }

func (f *fake) Machines(context.Context) ([]*client.Machine, error) { return f.machines, f.machinesErr }

func TestF26_ACredentialThatOnlyRestoresNeitherRetiresNorAddsASource(t *testing.T) {
	restore := []string{"restore"}
	r, err := Make(t.Context(), &fake{
		status:      client.Status{Time: now},
		credentials: []client.Credential{{Source: "web-1", Roles: restore, State: "revoked"}, {Source: "other", Roles: restore, State: "enrolled"}},
		listings:    []*client.Listing{{Source: "web-1", Created: now.Add(-3 * day)}},
	}, LastDay, time.UTC)
	require.NoError(t, err)
	require.Equal(t, []string{"web-1"}, names(r.Missed))
	require.Empty(t, r.Retired)
}

func TestCH9_EachJobsGrowthGoesByItsOwnBackups(t *testing.T) {
	sized := func(bytes uint64, all backups) backups {
		return with(all, func(l *client.Listing) { l.LogicalBytes = bytes })
	}
	edited := func(l *client.Listing) { l.Series++ }
	before := slices.Concat(sized(5000, saved("files", -24)), sized(10, saved("dump", -23)))
	for name, c := range map[string]struct {
		since backups
		want  int64
	}{
		"nothing has changed":    {slices.Concat(sized(10, saved("dump", 1)), sized(5000, saved("files", 2))), 0},
		"both have grown":        {slices.Concat(sized(5100, saved("files", 1)), sized(13, saved("dump", 2))), 103},
		"one has not run":        {sized(5100, saved("files", 1)), 100},
		"one has shrunk":         {slices.Concat(sized(5100, saved("files", 1)), sized(3, saved("dump", 2))), 93},
		"a new job has no past":  {sized(9000, saved("vm", 1)), 0},
		"a named job was edited": {with(sized(7000, saved("files", 1)), edited), 2000},
	} {
		f := &fake{status: client.Status{Time: hour(10)}, listings: slices.Concat(before, c.since)}
		r, err := MakeWithCatalogue(t.Context(), f, Night, time.UTC)
		require.NoError(t, err)
		require.Equal(t, c.want, r.Catalogue.Sources[0].GrowthBytes, name)
		require.Equal(t, c.want > 0, len(r.Growers) == 1, name)
	}
}

func TestCH10_TheTextGivesEachJobsOwnCause(t *testing.T) {
	f := &fake{
		status: client.Status{Time: hour(10)}, listings: saved("dump", -23),
		jobs: []*client.Job{central("dump", "22:00-06:00"), central("files", "22:00-06:00")},
		machines: []*client.Machine{{Source: "db", LastContact: time.Now(), Jobs: []client.JobState{
			failing("dump", "command-failed", 1, 2), failing("files", "missing-path", 1, 2),
		}}},
	}
	r, err := Make(t.Context(), f, Night, time.UTC)
	require.NoError(t, err)
	var text strings.Builder
	r.WriteText(&text, 20)
	require.Regexp(t, `(?s)dump +missed +command-failed.*files +missed +missing-path`, text.String())
}
