package witness_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func named(job string, options client.BackupOptions) client.BackupOptions {
	options.Job = job
	return options
}

// byAgent has the patterns that an agent or the packaged timer adds to a job's own.
func byAgent(job string) client.BackupOptions {
	return named(job, without("*.tmp", "/etc/lockvault", "/run/credentials"))
}

// emptySpool has a job save two folders, and then empties one.
func (w ward) emptySpool(jobs ...client.BackupOptions) client.Input {
	w.write("records/r", 9000)
	w.write("spool/s", 10)
	both := client.Paths(w.path("records"), w.path("spool"))
	for _, job := range jobs {
		w.save(both, job)
	}
	w.remove("spool/s")
	return both
}

func TestEX10_ARunByHandAcceptsALossForTheAgentsJob(t *testing.T) {
	for name, c := range map[string]struct{ job, byHand string }{"named": {"files", "files"}, "unnamed": {"files", ""}, "timer": {}} {
		t.Run(name, func(t *testing.T) {
			atBothLevels(t, noPeriods(), func(_ *testing.T, w ward) {
				both := w.emptySpool(byAgent(c.job))
				w.requireRefused(both, byAgent(c.job))
				w.save(both, accepting(named(c.byHand, without("*.tmp"))))
				w.save(both, byAgent(c.job))
			})
		})
	}
}

func TestEX10_AnotherJobAcceptsNothingForTheAgents(t *testing.T) {
	atBothLevels(t, noPeriods(), func(_ *testing.T, w ward) {
		cron := without("*.tmp")
		both := w.emptySpool(cron, byAgent("files"))
		for _, other := range []client.BackupOptions{cron, named("other", cron), named("files", full)} {
			w.save(both, accepting(other))
			w.requireRefused(both, byAgent("files"))
		}
		w.save(both, accepting(named("files", cron)))
		w.save(both, byAgent("files"))
	})
}

func TestF412_ACentralJobThatIsAlsoRunByHandIsOneJob(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("chart", 1000)
		byHand := named("charts", without("*.tmp"))
		var last client.BackupID
		for _, run := range []client.BackupOptions{byAgent("charts"), byHand, byAgent("charts"), byHand, byHand} {
			last = w.save(client.Paths(w.top), run)
		}
		normal, err := w.Client("east").Newest(w.Ctx, client.NewestOptions{Source: "ward", Job: "charts", Normal: true})
		require.NoError(t, err)
		require.Equal(t, last, normal.ID)
	})
}

func TestTP2_AFullRunByHandJoinsNoJobThatExcludesMoreAfterTheSecrets(t *testing.T) {
	for _, byHand := range []client.BackupOptions{named("nightly", full), accepting(full)} {
		atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
			w.write("docs/chart", 9000)
			w.write("scans/scan", 1000)
			srv, cron := client.Paths(w.top), named(byHand.Job, without("/etc/lockvault", "/run/credentials", "scans"))
			w.save(srv, cron)
			whole := w.save(srv, byHand)
			require.Equal(t, ids{whole, w.save(srv, cron)}, w.left())
		})
	}
}

func TestEX10_TheAgentMayExcludeOtherWaysToTheSecrets(t *testing.T) {
	atBothLevels(t, noPeriods(), func(_ *testing.T, w ward) {
		job := named("files", without("/etc/lockvault", "/run/credentials", "/host/etc/lockvault"))
		both := w.emptySpool(job)
		w.save(both, accepting(named("files", full)))
		w.save(both, job)
	})
}
