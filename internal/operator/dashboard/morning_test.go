package dashboard

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/health"
)

// ward is a made-up cluster whose servers each have two jobs. A test changes it while a dashboard looks on.
type ward struct {
	clinic
	mu       sync.Mutex // guards all of it
	date     time.Time
	agents   map[string]*client.Machine
	waiting  []*client.Listing
	failures []*health.Rehearsal
	// alone stands for one site that has restarted while the other is dead, and down for both being dead.
	alone, down bool
}

func at(hour int) time.Time { return now.Truncate(day).Add(time.Duration(hour) * time.Hour) }

func (w *ward) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *ward) save(source, job string, hour int) {
	w.add(client.Listing{Source: source, Job: job, Series: uint32(len(job)), Created: at(hour), Took: 12 * time.Minute, LogicalBytes: 3 << 30})
}

// ran has a source's agent tell of a run, as a node would pass that on.
func (w *ward) ran(source, job string, hour int, cause string) {
	m := w.agents[source]
	if m == nil {
		m = &client.Machine{Source: source, Release: "0.8.0", Jobs: []client.JobState{{Job: "dump"}, {Job: "files"}}}
	}
	m = &client.Machine{Source: source, Release: m.Release, LastContact: time.Now(), Jobs: slices.Clone(m.Jobs)}
	state := &m.Jobs[slices.IndexFunc(m.Jobs, func(s client.JobState) bool { return s.Job == job })]
	state.Ended, state.Cause = at(hour), cause
	if cause != "" {
		state.Spells = append(slices.Clone(state.Spells), client.FailureSpell{Cause: cause, First: at(hour), Last: at(hour)})
	}
	w.agents[source] = m
}

func (w *ward) Status(ctx context.Context) (*client.Status, error) {
	if w.down {
		return nil, vault.Errorf(vault.Unavailable, "no node answers")
	}
	status, err := w.hospital.Status(ctx)
	if w.alone {
		status = outage(8, 0)
	}
	status.Time, status.Sites[0].Parked, status.FailedRehearsals = w.date, uint64(len(w.waiting)), w.failures
	return status, err
}

func (w *ward) refusal() error {
	if w.alone || w.down {
		return vault.Errorf(vault.Unavailable, "east has not reached the other site")
	}
	return nil
}

func (w *ward) Jobs(context.Context) (jobs []*client.Job, _ error) {
	for _, name := range []string{"dump", "files"} {
		jobs = append(jobs, &client.Job{Name: name, Sources: []string{"db-*"}, Window: "22:00-06:00"})
	}
	return jobs, w.refusal()
}

func (w *ward) Machines(context.Context) (all []*client.Machine, _ error) {
	if err := w.refusal(); err != nil {
		return nil, err
	}
	for _, m := range w.agents {
		all = append(all, m)
	}
	return all, nil
}

func (w *ward) Unshared(_ context.Context, source string) (*client.Unshared, error) {
	if w.down {
		return nil, w.refusal()
	}
	of := slices.DeleteFunc(slices.Clone(w.waiting), func(l *client.Listing) bool { return source != "" && l.Source != source })
	return &client.Unshared{Parked: of}, nil
}

// openWard returns the servers that are named at 05:00, with both jobs saved on the night before.
func openWard(t *testing.T, servers ...string) (*ward, *Dashboard) {
	w := &ward{date: at(5), agents: map[string]*client.Machine{}}
	for _, source := range servers {
		w.save(source, "dump", -23)
		w.save(source, "files", -23)
	}
	config := configFor(t, nil)
	config.Connect = func(_ context.Context, use func(report.Cluster) error) (err error) {
		w.change(func() { err = use(w) })
		return err
	}
	d, err := New(config)
	require.NoError(t, err)
	d.status.ctx, d.report.ctx = t.Context(), t.Context()
	return w, d
}

// readAgain has a dashboard take both readings now, and keep them.
func readAgain(t *testing.T, d *Dashboard) {
	restUntil(t, &d.status, time.Time{})
	restUntil(t, &d.report, time.Time{})
	pin(t, d)
}

func TestM6_TheNightsVerdictOutlastsTheMorning(t *testing.T) {
	w, d := openWard(t, "db-good", "db-retried", "db-off", "db-parked")
	for _, source := range []string{"db-good", "db-retried", "db-off"} {
		w.save(source, "files", 1)
	}
	w.save("db-good", "dump", 2)
	w.ran("db-good", "dump", 2, "")
	w.waiting = []*client.Listing{{ID: client.BackupID{9}, Source: "db-parked", Job: "files", Series: 5, Created: at(3), Parked: true}}
	w.ran("db-parked", "files", 3, "parked")
	for _, source := range []string{"db-retried", "db-off", "db-parked"} {
		w.ran(source, "dump", 2, "command-failed")
	}
	readAgain(t, d)
	b := browse(t, d.handler(), "")
	require.Regexp(t, `(?s)4 of 4.*0 missed, 0 incomplete`, b.text("#night"), "the night before")

	w.change(func() { w.date = at(7) })
	readAgain(t, d)
	sources := func() string { return b.textAt("/sources", "table") }
	require.Regexp(t, `(?s)db-good\s+ok.*db-off\s+incomplete: command-failed dump.*db-parked\s+missed dump: command-failed, files: parked`+
		`.*db-retried\s+incomplete: command-failed dump`, sources())
	require.Regexp(t, `(?s)files\s+missed: parked.*parked, on 4 May`, b.textAt("/source?name=db-parked", "#jobs"))
	metrics := func() string { return (&visitor{Handler: d.metricsHandler()}).get("/metrics").Body.String() }
	require.Contains(t, metrics(), "_incomplete_sources 2\n")

	w.change(func() {
		w.date = at(10)
		w.ran("db-good", "dump", 9, "quota-full")
		w.ran("db-retried", "dump", 8, "quota-full")
		w.ran("db-retried", "dump", 9, "")
		w.save("db-retried", "dump", 9)
		w.agents["db-off"] = new(*w.agents["db-off"])
		w.agents["db-off"].LastContact = time.Now().Add(-3 * time.Hour)
		w.waiting = nil
		w.save("db-parked", "files", 3)
	})
	readAgain(t, d)
	require.Regexp(t, `(?s)db-good\s+ok.*db-off\s+incomplete: command-failed dump.*db-parked\s+incomplete: command-failed dump\s`+
		`.*db-retried\s+incomplete: command-failed, caught up`, sources())
	require.NotContains(t, b.textAt("/source?name=db-parked", "#jobs"), "parked")
	require.Regexp(t, `dump\s+missed: command-failed, caught up\s+4 May 2031 09:00`, b.textAt("/source?name=db-retried", "#jobs"))
	require.Regexp(t, `4 May 2031 09:00\s+dump\s+\w+\s+12 min`, b.text("#backups"))
	require.Contains(t, metrics(), "_incomplete_sources 2\n", "one has caught up, and one has joined them")
	require.Contains(t, metrics(), `_jobs{state="missed"} 3`)

	b.follow(`header [href="/jobs"]`)
	b.follow(`td [href$="state=missed"]`)
	require.Equal(t, "3", b.text("#found"))
	b.follow(`header [href="/backups/parked"]`)
	require.Equal(t, "0", b.text("#found"))
	for name, page := range map[string]string{"morning": "/", "morning-jobs": "/jobs", "morning-source": "/source?name=db-retried"} {
		b.do(chromedp.Navigate(b.url + page))
		for suffix, width := range map[string]int64{"": 1280, "-phone": 360} {
			b.do(chromedp.EmulateViewport(width, 800))
			b.picture(name + suffix)
			b.holds(`[...document.querySelectorAll('html, .card')].every(e => e.scrollWidth <= e.clientWidth)`)
		}
	}
}

func TestM7_NoSourceIsGreenWhileItsJobsCannotBeListed(t *testing.T) {
	w, d := openWard(t)
	w.date, w.alone = at(8), true
	w.save("db-1", "files", 1)
	readAgain(t, d)
	b := browse(t, d.handler(), "")
	require.Regexp(t, `(?s)0 of 1.*1 not known`, b.text("#night"))
	require.Contains(t, b.text("main"), "The jobs cannot be listed")
	b.holds(`!document.querySelector('#night.good')`)
	b.picture("lone-site")
	require.Regexp(t, `db-1\s+not known`, b.textAt("/sources", "table"))
	b.holds(`!document.querySelector('.good')`)
	require.Contains(t, b.textAt("/sources/incomplete", "main"), "Not known")
	require.Empty(t, ask(b, chromedp.Evaluate[string](`document.querySelector('#found').textContent`)))
	metrics := (&visitor{Handler: d.metricsHandler()}).get("/metrics").Body.String()
	require.Contains(t, metrics, `_sources{kind="unknown"} 1`)
	require.Contains(t, metrics, "_unread 2\n")
}

func TestM8_TheListsFollowTheHealthOrSayThatTheyAreOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, d := openWard(t, "db-1")
		take := d.report.take
		d.report.take = func(ctx context.Context) (*report.Report, error) {
			time.Sleep(time.Second) // so that it would rest for 100 seconds
			return take(ctx)
		}
		v := &visitor{Handler: d.handler()}
		v.logIn(password)
		page := func(path string) string { return v.get(path).Body.String() }
		require.Contains(t, page("/backups/parked"), `id="found">0<`)

		w.change(func() {
			w.waiting = []*client.Listing{{ID: client.BackupID{9}, Source: "db-1", Created: at(3), Parked: true}}
		})
		time.Sleep(statusLife)
		require.Contains(t, page("/backups/parked"), `id="found">1<`)

		w.change(func() { w.date = at(6) })
		time.Sleep(statusLife)
		require.Contains(t, page("/"), "1 missed", "the window has ended")
		require.NotContains(t, page("/"), "may no longer be true")

		w.change(func() { w.down = true })
		time.Sleep(statusLife)
		for _, path := range []string{"/sources/incomplete", "/sources?q=db-2", "/backups/held"} {
			require.Regexp(t, `(?s)may no longer be true.*id="found"></span>.*Not known`, page(path), path)
		}
		require.Contains(t, page("/report.csv"), `unread,"This report is out of date`)
		for _, path := range []string{"/holds.csv", "/locks.csv"} {
			reply := v.get(path)
			require.Equal(t, http.StatusServiceUnavailable, reply.Code)
			require.Contains(t, reply.Body.String(), "has not reached")
			require.Empty(t, reply.Header().Get("Content-Disposition"))
		}
		d.report.get(t.Context())
	})
}

func TestM5_AFailedRehearsalIsShownBesideALaterPass(t *testing.T) {
	w, d := openWard(t)
	w.failures = []*health.Rehearsal{{Plan: "servers.yaml", Site: "west", Finished: at(-200), Sources: 201, Failed: 1}}
	readAgain(t, d)
	b := browse(t, d.handler(), "")
	require.Regexp(t, `(?s)servers.yaml from west failed.*1 of 201 sources`, b.text("#rehearsal"))
	b.holds(`!document.querySelector('#rehearsal .good')`)
}
