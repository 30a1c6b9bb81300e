package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// hour counts from the midnight of the night that is judged, which lasts from hour -4 to hour 6. That is a Sunday's.
func hour(h float64) time.Time {
	return now.Truncate(day).Add(time.Duration(h * float64(time.Hour)))
}

type backups = []*client.Listing

// saved returns a job's backups. A name that starts with a slash stands for paths that are saved under no job's name.
func saved(job string, hours ...float64) (all backups) {
	for _, h := range hours {
		l := &client.Listing{Source: "db", Created: hour(h), LogicalBytes: 1, Series: uint32(job[len(job)-1])}
		if !strings.HasPrefix(job, "/") {
			l.Job = job
		}
		all = append(all, l)
	}
	return all
}

func with(all backups, change func(*client.Listing)) backups {
	for _, l := range all {
		change(l)
	}
	return all
}

func torn(l *client.Listing)       { l.Incomplete = true }
func damaged(l *client.Listing)    { l.Damaged = true }
func parked(l *client.Listing)     { l.Parked, l.ID[0] = true, 1 }
func unlabelled(l *client.Listing) { l.JobUnknown = true }
func inBucket(l *client.Listing)   { l.Source, l.Independent = "s3:db", true }

func central(name, window string, days ...string) *client.Job {
	return &client.Job{Name: name, Sources: []string{"d*"}, Window: window, Days: days}
}

func setAt(h float64, job *client.Job) *client.Job {
	job.Periods = []*api.JobPeriod{{Since: hour(h).UnixMilli(), Sources: job.Sources, Window: job.Window, Days: job.Days}}
	return job
}

func movedAt(h float64, job *client.Job, window string) *client.Job {
	moved := central(job.Name, window)
	moved.Periods = jobfile.Periods(job, moved, hour(h).UnixMilli())
	return moved
}

// failing is the state of a job whose runs have failed from one hour to another.
func failing(job, cause string, from, to float64, before ...client.FailureSpell) client.JobState {
	return client.JobState{Job: job, Cause: cause, Ended: hour(to), Spells: append(before, spell(cause, from, to))}
}

func spell(cause string, from, to float64) client.FailureSpell {
	return client.FailureSpell{Cause: cause, First: hour(from), Last: hour(to)}
}

func TestEachJobIsJudgedByWhatWasSavedInTheWindow(t *testing.T) {
	type states = []client.JobState
	type jobs = []*client.Job
	dump, files := central("dump", "22:00-06:00"), central("files", "22:00-06:00")
	both, weekly := jobs{dump, files}, central("full", "22:00-06:00", "wed")
	sixHourly := jobs{{Name: "dump", Sources: []string{"db"}, Window: "00:00-00:00", Every: "6h"}}
	keptFor := func(keep string) jobs {
		job := sixHourly[0].CloneVT()
		job.Keep = keep
		return jobs{job}
	}
	sinceLastWeek := func(l *client.Listing) { l.SourceSince = hour(-168) }
	filesSaved, timer := saved("files", -23, 1), saved("/etc", -47, -23, 1)
	dumpStopped := slices.Concat(filesSaved, saved("dump", -46, -22))
	dumpRan := states{{Job: "dump", Ended: hour(2)}}
	tokyo := int32(9 * 3600)
	for name, test := range map[string]struct {
		jobs    jobs
		removed []string
		backups backups
		// agent is what it last said, so many hours before the report. There is none if that is nil.
		agent     states
		silent    float64
		utcOffset *int32
		// The report is made at this hour, or at hour 10, and over the last 24 hours if rolling is set.
		at                        float64
		rolling                   bool
		bucket                    bool
		jobsUnknown, agentUnknown bool
		want                      string
	}{
		"all is saved": {
			jobs: both, backups: slices.Concat(filesSaved, saved("dump", 2)), agent: dumpRan,
			want: "ok [dump ok] [files ok]",
		},
		"CH9: a damaged backup does not save its job": {
			jobs: both, backups: slices.Concat(filesSaved, with(saved("dump", 2), damaged)), agent: dumpRan,
			want: "damaged: damaged [dump incomplete: damaged] [files ok]",
		},
		"CH9: an edit's first backup stands for its job": {
			backups: slices.Concat(saved("/etc", -71, -47, -23), saved("/etc/x", 1)), want: "ok",
		},
		"CH9: a damaged backup saves no job from cron": {
			backups: with(saved("/etc", -47, -23, 1), damaged),
			want:    "damaged: damaged [ incomplete: damaged]",
		},
		"CH9: a damaged backup saves no source": {backups: with(saved("/etc", 1), damaged), want: "damaged: damaged"},
		"CH9: a damaged backup makes up for no miss": {
			jobs: both, backups: slices.Concat(dumpStopped, with(saved("dump", 9), damaged)),
			want: "damaged: no-agent [dump missed: no-agent] [files ok]",
		},
		"CH9: another backup in the window saves the job": {
			jobs: jobs{dump}, backups: slices.Concat(saved("dump", 1), with(saved("dump", 2), damaged)),
			want: "damaged [dump ok]",
		},
		"CH9: a damaged backup does not save its part of the day": {
			jobs: sixHourly, backups: slices.Concat(saved("dump", -23, -17, -11, 1), with(saved("dump", -5), damaged)),
			want: "damaged: damaged, caught up [dump incomplete: damaged, caught up]",
		},
		"CH9: another backup in that part does": {
			jobs: sixHourly, backups: slices.Concat(saved("dump", -23, -17, -11, -4, 1), with(saved("dump", -5), damaged)),
			want: "damaged [dump ok]",
		},
		"N63: a job that saves does not hide one that fails": {
			jobs: both, backups: dumpStopped, agent: states{failing("dump", "command-failed", 2, 9)},
			want: "incomplete: command-failed [dump missed: command-failed] [files ok]",
		},
		"N63a: a timer does not hide an agent that has stopped": {
			jobs: jobs{dump}, backups: timer, agent: states{{Job: "dump", Ended: hour(-46)}}, silent: 48,
			want: "incomplete: out-of-reach [dump missed: out-of-reach] [ ok]",
		},
		"N63a: an agent that sleeps after its backup has missed nothing": {
			jobs: jobs{dump}, backups: saved("dump", 2), agent: dumpRan, silent: 7,
			want: "ok [dump ok]",
		},
		"N63a: nor has one that no job covers": {
			jobs:    jobs{{Name: "dump", Sources: []string{"x*"}, Window: "22:00-06:00"}},
			backups: timer, agent: states{failing("dump", "command-failed", -46, 2)}, silent: 7,
			want: "ok [ ok]",
		},
		"I12, F141: a timer does not hide a job that never gets its turn": {
			jobs: jobs{dump}, backups: timer, agent: states{{Job: "dump", Given: hour(-70)}},
			want: "incomplete: waiting [dump missed: waiting] [ ok]",
		},
		"M2: nor one whose agent was never enabled": {
			jobs: jobs{dump}, backups: timer,
			want: "incomplete: no-agent [dump missed: no-agent] [ ok]",
		},
		"an agent's word saves nothing": {
			jobs: both, backups: dumpStopped, agent: dumpRan,
			want: "incomplete: waiting [dump missed: waiting] [files ok]",
		},
		"a backup by hand is not the job's": {
			jobs: jobs{dump}, backups: saved("/p", 1), agent: states{{Job: "dump", Running: true}},
			want: "incomplete: running [dump missed: running]",
		},
		"a job that lacks files": {
			jobs: both, backups: slices.Concat(filesSaved, with(saved("dump", 2), torn), saved("dump", 8)),
			want: "incomplete: unreadable-files, caught up [dump incomplete: unreadable-files, caught up] [files ok]",
		},
		"a job that overruns the window": {
			jobs: jobs{dump}, backups: with(saved("dump", 9), func(l *client.Listing) { l.Took = 4 * time.Hour }),
			want: "ok [dump ok]",
		},

		"M6: a retry after the window does not mend the night": {
			jobs: both, backups: slices.Concat(dumpStopped, saved("dump", 8)),
			agent: states{{Job: "dump", Ended: hour(8), Spells: []client.FailureSpell{spell("command-failed", 2, 7)}}},
			want:  "incomplete: command-failed, caught up [dump missed: command-failed, caught up] [files ok]",
		},
		"M6: a failure after the window does not spoil it": {
			jobs: jobs{dump}, backups: saved("dump", 2), agent: states{failing("dump", "command-failed", 8, 9)},
			want: "ok [dump ok]",
		},
		"M6: nor is it the night's cause": {
			jobs: jobs{dump}, backups: saved("dump", -22), agent: states{failing("dump", "quota-full", 8, 9)},
			want: "missed: unknown [dump missed: unknown]",
		},
		"M6: the night's cause outlasts the morning's": {
			jobs: jobs{dump}, backups: saved("dump", -22), agent: states{failing("dump", "quota-full", 8, 9, spell("command-failed", 2, 7))},
			want: "missed: command-failed [dump missed: command-failed]",
		},
		"M6: another job's parking is not the cause": {
			jobs: both, backups: slices.Concat(saved("dump", -22), with(saved("files", 1), parked)),
			agent: states{failing("files", "parked", 1, 1), failing("dump", "command-failed", 2, 5)},
			want:  "missed: command-failed [dump missed: command-failed] [files missed: parked]",
		},
		"M6: nor is a machine that was switched off since": {
			jobs: both, backups: dumpStopped, agent: states{failing("dump", "command-failed", 2, 3)}, silent: 6,
			want: "incomplete: command-failed [dump missed: command-failed] [files ok]",
		},
		"a source has not caught up until all its jobs have": {
			jobs: both, backups: saved("files", -23, 8),
			want: "missed: no-agent [dump missed: no-agent] [files missed: no-agent, caught up]",
		},
		"V12: a parked backup that was committed is saved": {
			jobs: jobs{dump}, backups: saved("dump", 2), agent: states{failing("dump", "parked", 2, 2)},
			want: "ok [dump ok]",
		},
		"V12: a source whose first run failed is known by its agent alone": {
			jobs: jobs{dump}, agent: states{{Job: "dump", Cause: "command-failed", Ended: hour(3)}},
			want: "missed: command-failed [dump missed: command-failed]",
		},
		"V12: a late backup's cause, below level 4": {
			jobs: jobs{dump}, backups: saved("dump", -22, 8), agent: states{{Job: "dump", Ended: hour(8), Failed: hour(3), Failure: "command-failed"}},
			want: "missed: command-failed, caught up [dump missed: command-failed, caught up]",
		},
		"V12: cron's backup is parked": {
			backups: with(saved("/etc", 1), parked),
			want:    "missed: parked",
		},
		"an agent too old for the job": {
			jobs: jobs{weekly}, backups: saved("/etc", -100), agent: states{{Job: "full", Cause: api.CauseOldAgent}},
			want: "missed: old-agent [full missed: old-agent]",
		},

		"a job that was set after the window": {
			jobs: jobs{setAt(8, central("dump", "22:00-06:00"))}, backups: timer,
			want: "ok [dump waiting] [ ok]",
		},
		"M4: a new job's first run has failed": {
			jobs: jobs{setAt(9, central("dump", "08:00-12:00"))}, backups: timer, agent: states{failing("dump", "killed", 9.5, 9.5)}, rolling: true,
			want: "incomplete: killed [dump missed: killed] [ ok]",
		},
		"a source that was enrolled after the window": {
			jobs: both, backups: saved("files", 9),
			want: "new [dump waiting] [files waiting]",
		},
		"an agent that first called after it": {
			jobs: jobs{dump}, agent: states{{Job: "dump", Given: hour(9)}},
			want: "new [dump waiting]",
		},
		"a source that only its job names": {
			jobs: jobs{{Name: "dump", Sources: []string{"db"}, Window: "22:00-06:00"}},
			want: "missed: no-agent [dump missed: no-agent]",
		},
		"a weekly job was saved on its day": {
			jobs: jobs{weekly}, backups: saved("full", -71),
			want: "ok [full ok]",
		},
		"a weekly job was not": {
			jobs: jobs{weekly, files}, backups: slices.Concat(saved("full", -71-168), filesSaved), agent: states{failing("full", "stalled", -70, -70)},
			want: "incomplete: stalled [full missed: stalled] [files ok]",
		},
		"a weekly job does not excuse the timer": {
			jobs: jobs{weekly}, backups: slices.Concat(saved("full", -71), timer[:2]), rolling: true,
			want: "missed: no-agent [full ok] [ waiting]",
		},
		"a job runs at noon": {
			jobs: jobs{central("dump", "12:00-14:00")}, backups: saved("dump", -11),
			want: "ok [dump ok]",
		},
		"a job's hours are its machine's": {
			jobs: jobs{dump}, backups: saved("dump", -10), agent: dumpRan, utcOffset: &tokyo,
			want: "ok [dump ok]",
		},
		"a job's hours outlast the window, and are not up": {
			jobs: jobs{central("dump", "22:00-12:00")}, backups: saved("dump", -22),
			want: "waiting [dump waiting]",
		},
		"but it has failed in them": {
			jobs: jobs{central("dump", "22:00-12:00")}, backups: saved("dump", -22), agent: states{failing("dump", "refused", 1, 9)},
			want: "missed: refused [dump missed: refused]",
		},
		"they are up": {
			jobs: jobs{central("dump", "22:00-12:00")}, backups: saved("dump", -22), at: 13,
			want: "missed: no-agent [dump missed: no-agent]",
		},
		"it was saved late in them": {
			jobs: jobs{central("dump", "22:00-12:00")}, backups: saved("dump", -22, 9),
			want: "ok [dump ok]",
		},
		"its hours were moved in the night, and it failed": {
			jobs: jobs{movedAt(-1, dump, "22:00-07:00")}, backups: saved("dump", -22), agent: states{failing("dump", "command-failed", -1.5, 9)},
			want: "missed: command-failed [dump missed: command-failed]",
		},
		"they were moved in the night, and it has not run": {
			jobs: jobs{movedAt(-1, dump, "21:00-05:00")}, backups: saved("dump", -22),
			want: "waiting [dump waiting]",
		},
		"they were moved in the night, and it was saved": {
			jobs: jobs{movedAt(-1, dump, "21:00-05:00")}, backups: saved("dump", -22, 2),
			want: "ok [dump ok]",
		},
		"to move them in the morning does not mend the night": {
			jobs: jobs{movedAt(8, dump, "05:00-12:00")}, backups: saved("dump", -22, 9),
			want: "missed: no-agent, caught up [dump missed: no-agent, caught up]",
		},
		"nor does it spoil it": {
			jobs: jobs{movedAt(8, dump, "05:00-12:00")}, backups: saved("dump", -22, 2),
			want: "ok [dump ok]",
		},
		"each part of its hours has a backup": {
			jobs: sixHourly, backups: saved("dump", -23, -17, -11, -5, 1, 7),
			want: "ok [dump ok]",
		},
		"a part in the day has none": {
			jobs: sixHourly, backups: saved("dump", -23, -17, -5, 1),
			agent: states{{Job: "dump", Ended: hour(1), Spells: []client.FailureSpell{spell("command-failed", -11, -7)}}},
			want:  "incomplete: command-failed, caught up [dump incomplete: command-failed, caught up]",
		},
		"its last part has none": {
			jobs: sixHourly, backups: saved("dump", -23, -17, -11, -5), agent: states{failing("dump", "command-failed", 1, 9)}, rolling: true,
			want: "incomplete: command-failed [dump incomplete: command-failed]",
		},
		"a long backup serves each part in which it ran": {
			jobs: sixHourly, backups: slices.Concat(saved("dump", -23, -17, 1), with(saved("dump", -5), func(l *client.Listing) { l.Took = 6 * time.Hour })),
			want: "ok [dump ok]",
		},
		"each backup expires before the next": {
			jobs: keptFor("5h"), backups: with(saved("dump", 1), sinceLastWeek),
			want: "ok [dump ok]",
		},
		"a part has none that would still be kept": {
			jobs: keptFor("15h"), backups: with(saved("dump", 1), sinceLastWeek),
			want: "incomplete: no-agent, caught up [dump incomplete: no-agent, caught up]",
		},
		"a source owes no part from before its time": {
			jobs: sixHourly, backups: saved("dump", -5, 1),
			want: "ok [dump ok]",
		},
		"a job that was removed": {
			jobs: jobs{files}, removed: []string{"dump"}, backups: dumpStopped, agent: states{failing("dump", "command-failed", 2, 3)},
			want: "ok [files ok]",
		},
		"cron uses the name of other machines' job": {
			jobs: jobs{{Name: "dump", Sources: []string{"x*"}, Window: "22:00-06:00"}}, backups: dumpStopped,
			want: "incomplete: silent [dump missed: silent] [files ok]",
		},

		"M1: cron's dump has been silent for twice its interval": {
			backups: slices.Concat(timer, saved("/p", -70, -46)), rolling: true,
			want: "incomplete: silent [ missed: silent] [ ok]",
		},
		"M1: cron's nightly dump has missed one night": {
			backups: slices.Concat(timer, saved("/p", -46, -22, 8)),
			want:    "incomplete: silent, caught up [ ok] [ missed: silent, caught up]",
		},
		"cron's weekly job is not due": {
			backups: slices.Concat(timer, saved("/p", -190, -22)),
			want:    "ok [ waiting] [ ok]",
		},
		"nor is it after two runs by hand": {
			backups: slices.Concat(saved("/etc", -600), timer, saved("/p", -598, -430, -262, -94, -60, -59.9)),
			want:    "ok [ waiting] [ ok]",
		},
		"but they do not excuse it for good": {
			backups: slices.Concat(saved("/etc", -999), timer, saved("/p", -998, -830, -662, -494, -460, -459.9)),
			want:    "incomplete: silent [ missed: silent] [ ok]",
		},
		"an outage does not make a nightly job a weekly one": {
			backups: slices.Concat(timer, saved("/p", -238, -214, -190, -22)),
			want:    "incomplete: silent [ missed: silent] [ ok]",
		},
		"nor does a policy that has thinned its records from below level 4": {
			backups: slices.Concat(timer, with(saved("/p", -550, -382, -214, -46), unlabelled), saved("/p", -22)),
			want:    "incomplete: silent [ missed: silent] [ ok]",
		},
		"nor is its job at noon": {
			backups: slices.Concat(timer, saved("/p", -36, -12)),
			want:    "ok [ waiting] [ ok]",
		},
		"one backup is no job": {
			backups: slices.Concat(timer, saved("/p", -22)),
			want:    "ok [ ok]",
		},

		"M7: the jobs cannot be listed": {
			jobs: both, backups: filesSaved, jobsUnknown: true, agentUnknown: true,
			want: "unknown [files ok]",
		},
		"M7: so a job that has stopped may have been removed": {
			jobs: both, backups: dumpStopped, jobsUnknown: true, agentUnknown: true,
			want: "unknown [dump unknown] [files ok]",
		},
		"M7: a source with no backup is missed all the same": {
			backups: saved("/etc", -23), jobsUnknown: true, agentUnknown: true,
			want: "missed: unknown",
		},
		"M7: unless its job may be a weekly one": {
			backups: saved("full", -71-168, -71), jobsUnknown: true, agentUnknown: true,
			want: "unknown [full waiting]",
		},
		"the agents cannot be listed": {
			jobs: both, backups: dumpStopped, agentUnknown: true,
			want: "incomplete: unknown [dump missed: unknown] [files ok]",
		},
		"a backup from below level 4 may be any job's": {
			jobs: both, backups: with(saved("/etc", 1), unlabelled), agent: dumpRan,
			want: "unknown [dump unknown] [files unknown]",
		},
		"but not that of a job which still fails": {
			jobs: both, backups: with(saved("/etc", 1), unlabelled), agent: states{{Job: "dump", Cause: "command-failed", Ended: hour(3)}},
			want: "incomplete: command-failed [dump missed: command-failed] [files unknown]",
		},
		"a failed run is shown beside it, if a retry may have been saved": {
			jobs: both, backups: with(saved("/etc", 1), unlabelled), agent: states{{Job: "dump", Ended: hour(3), Failed: hour(2), Failure: "command-failed"}},
			want: "unknown [dump unknown: command-failed] [files unknown]",
		},
		"one that is older than the window saves no job": {
			jobs: jobs{dump}, backups: with(saved("/etc", -23), unlabelled),
			want: "missed: no-agent [dump missed: no-agent]",
		},

		"M3: a delete marker saves nothing": {
			bucket:  true,
			backups: with(slices.Concat(saved("/o", -70), with(saved("/o", 1), func(l *client.Listing) { l.DeleteMarker = true })), inBucket),
			want:    "missed: no-agent",
		},
		"M3: nor does what may be one": {
			bucket: true, backups: with(with(saved("/o", 1), func(l *client.Listing) { l.LogicalBytes = 0 }), inBucket),
			want: "missed: no-agent",
		},
		"M3: an emptied bucket": {bucket: true, want: "missed: no-agent"},
		"a bucket in use":       {bucket: true, backups: with(saved("/o", 1), inBucket), want: "ok"},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fake{status: client.Status{Time: hour(cmp.Or(test.at, 10))}, jobs: test.jobs, removed: test.removed}
			for _, l := range slices.SortedStableFunc(slices.Values(test.backups), func(a, b *client.Listing) int { return a.Created.Compare(b.Created) }) {
				if l.Parked {
					f.unshared.Parked = append(f.unshared.Parked, l)
				} else {
					f.listings = append(f.listings, l)
				}
			}
			if test.agent != nil {
				called := time.Now().Add(-time.Duration(test.silent) * time.Hour)
				f.machines = []*client.Machine{{Source: "db", LastContact: called, Jobs: test.agent, UTCOffset: test.utcOffset}}
			}
			if test.bucket {
				f.buckets = map[string]time.Time{"s3:db": hour(-100)}
			}
			if test.jobsUnknown {
				f.jobs, f.jobsErr = nil, vault.Unavailable
			}
			if test.agentUnknown {
				f.machinesErr = vault.Unavailable
			}
			r, err := MakeWithCatalogue(t.Context(), f, map[bool]Period{false: Night, true: LastDay}[test.rolling], time.UTC)
			require.NoError(t, err)
			require.Len(t, r.Catalogue.Sources, 1)
			s := r.Catalogue.Sources[0]
			got := standing(s.State, s.Cause, s.CaughtUp)
			for _, job := range s.Jobs {
				got += fmt.Sprintf(" [%s %s]", job.Name, standing(job.State, job.Cause, job.CaughtUp))
			}
			require.Equal(t, test.want, got)
			for _, finding := range r.Findings() {
				listed := finding.Kind == s.State || s.State == "damaged" && s.Cause != "" && finding.Kind == Incomplete
				require.Equal(t, listed, len(finding.Sources) == 1, finding.Kind)
			}
			require.Equal(t, s.State == Unknown || r.Jobs[Unknown] > 0 || test.agentUnknown, len(r.Unread) > 0, "it says what is not known")
		})
	}
}

func standing(state, cause string, caughtUp bool) string {
	if cause != "" {
		state += ": " + cause
	}
	if caughtUp {
		state += ", caught up"
	}
	return state
}

func TestEveryFormNamesTheJobThatWasMissed(t *testing.T) {
	f := &fake{status: client.Status{Time: now}, listings: saved("files", 1), jobs: []*client.Job{central("dump", "22:00-06:00")}}
	f.machines = []*client.Machine{{Source: "db", LastContact: time.Now(), Jobs: []client.JobState{failing("dump", "command-failed", 2, 3)}}}
	r, err := Make(t.Context(), f, Night, time.UTC)
	require.NoError(t, err)
	require.Equal(t, []Job{{Name: "dump", Central: true, State: Missed, Cause: "command-failed"}}, r.Incomplete[0].Jobs)
	var out strings.Builder
	r.WriteText(&out, 20)
	require.NoError(t, r.WriteCSV(&out))
	require.Regexp(t, `db +dump +missed +command-failed +none`, out.String())
	require.Contains(t, out.String(), "\njob-missed,db,,,,,,dump,command-failed\n")
}
