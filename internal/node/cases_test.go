//go:build unix

package node_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// office is a healthy cluster and a client with every role.
type office struct {
	*testing.T
	*client.Client
	cluster *cluster
	ctx     context.Context
}

func inOffice(t *testing.T, run func(o office)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		defer c.close()
		o := office{t, c.client(""), c, t.Context()}
		require.NoError(t, o.WaitHealthy(o.ctx, patience))
		run(o)
	})
}

func (o office) save(input client.Input, options client.BackupOptions) client.BackupID {
	o.Helper()
	saved, err := o.Backup(o.ctx, input, options)
	require.NoError(o, err)
	return saved.ID
}

func (o office) open(reference string, paths ...string) *client.Case {
	o.Helper()
	opened, err := o.OpenCase(o.ctx, reference, paths, []string{"*"}, time.Now().AddDate(0, -2, 0))
	require.NoError(o, err)
	return opened
}

func (o office) found(pattern, source string) (paths []string) {
	o.Helper()
	require.NoError(o, o.Find(o.ctx, pattern, client.FindOptions{Source: source}, func(_ *client.Listing, e *client.Entry) error {
		paths = append(paths, e.Path)
		return nil
	}))
	return paths
}

func (o office) actions() map[string]int {
	actions := map[string]int{}
	for event, err := range o.Audit(o.ctx) {
		require.NoError(o, err)
		if event.Refused == "" {
			actions[event.Action]++
		}
	}
	return actions
}

func (o office) as(who vault.Identity) office {
	config, err := o.cluster.secrets.Client(who)
	require.NoError(o, err)
	o.Client, err = client.New(config, client.Options{Cache: client.NoCache{}, Network: &o.cluster.network})
	require.NoError(o, err)
	o.cluster.clients = append(o.cluster.clients, o.Client)
	return o
}

// folder returns a new folder with a small file at each path.
func (o office) folder(paths ...string) string {
	top, err := filepath.EvalSymlinks(o.TempDir())
	require.NoError(o, err)
	for _, path := range paths {
		require.NoError(o, os.MkdirAll(filepath.Dir(filepath.Join(top, path)), 0o700))
		require.NoError(o, os.WriteFile(filepath.Join(top, path), []byte(path), 0o600))
	}
	return top
}

func text(name string) client.Input { return client.Stream(name, strings.NewReader("text")) }

// running starts the backup of a stream, which lasts until finish is called.
func (o office) running(site, name string) (finish func() client.BackupID) {
	reader, writer := io.Pipe()
	saved, from := make(chan client.BackupID, 1), o.cluster.client(site)
	go func() {
		defer close(saved)
		if result, err := from.Backup(o.ctx, client.Stream(name, reader), client.BackupOptions{Source: name}); assert.NoError(o, err) {
			saved <- result.ID
		}
	}()
	_, err := writer.Write([]byte("text"))
	require.NoError(o, err)
	return func() client.BackupID {
		require.NoError(o, writer.Close())
		return <-saved
	}
}

func TestClosingACaseWaitsForEarlierUploadsAndNoOthers(t *testing.T) {
	inOffice(t, func(o office) {
		open, closing := o.open("DSR", "chart"), make(chan error, 1)
		startClosing := func() {
			go func() { closing <- o.CloseCase(o.ctx, open) }()
			time.Sleep(30 * time.Second)
			require.Empty(o, closing)
		}
		for _, site := range siteNames {
			finish := o.running(site, "chart")
			startClosing()
			id := finish()
			require.ErrorIs(o, <-closing, client.Failed)
			require.ErrorIs(o, o.CloseCase(o.ctx, &client.Case{Reference: "DSR", Paths: []string{"a lie"}}), client.Failed)
			_, err := o.Erase(o.ctx, id)
			require.NoError(o, err)
		}
		earlier := o.running("west", "earlier")
		startClosing()
		later := o.running("west", "later")
		earlier()
		require.NoError(o, <-closing)
		later()

		_, err := o.as(vault.Identity{Name: "ann", Roles: vault.RoleAuditor | vault.RoleAdmin}).Case(o.ctx, "DSR")
		require.ErrorIs(o, err, client.Denied)
	})
}

func TestACaseThatOnlyLocksHoldUpIsRetainedUntilTheFirstEnds(t *testing.T) {
	inOffice(t, func(o office) {
		o.save(text("chart"), client.BackupOptions{Source: "a", Lock: client.Span{Duration: time.Hour}})
		soon, err := o.Describe(o.ctx, o.save(text("chart"), client.BackupOptions{Source: "b", Lock: client.Span{Duration: time.Minute}}))
		require.NoError(o, err)
		open := o.open("DSR", "chart")
		require.Equal(o, soon.LockedUntil, open.RetainedUntil)
		state := func(closing vault.Kind) string {
			if closing != 0 {
				require.ErrorIs(o, o.CloseCase(o.ctx, open), closing)
			}
			now, err := o.Case(o.ctx, "DSR")
			require.NoError(o, err)
			return now.State()
		}
		due := o.save(text("chart"), client.BackupOptions{Source: "c"})
		require.Equal(o, "overdue", state(client.Failed))
		_, err = o.Hold(o.ctx, due, "inquest", "the coroner")
		require.NoError(o, err)
		require.Equal(o, "overdue", state(client.Locked), "a hold has no date")
		_, err = o.Release(o.ctx, due, "inquest", "over")
		require.NoError(o, err)
		_, err = o.Erase(o.ctx, due)
		require.NoError(o, err)
		require.Equal(o, "retained", state(client.Locked))
		time.Sleep(time.Minute)
		require.Equal(o, "overdue", state(0))
	})
}

func TestACaseFollowsHardLinksAndARestoreHearsOfIt(t *testing.T) {
	inOffice(t, func(o office) {
		top := o.folder("patients/9/chart", "by-date/other")
		at := func(path string) string { return filepath.Join(top, path) }
		save := func() client.BackupID { return o.save(client.Paths(top), client.BackupOptions{Source: "records"}) }
		require.NoError(o, os.Link(at("patients/9/chart"), at("by-date/1")))
		both := save()
		require.NoError(o, os.RemoveAll(at("patients/9")))
		otherName := save()
		require.NoError(o, os.Remove(at("by-date/1")))
		require.NoError(o, os.WriteFile(at("by-date/1"), []byte("somebody else's"), 0o600))
		unrelated := save()

		open := o.open("DSR", at("patients/9"))
		require.Equal(o, []string{at("by-date/1")}, open.OtherNames)
		restorer := o.as(vault.Identity{Name: "rob", Roles: vault.RoleRestore})
		cases := func(id client.BackupID, paths ...string) int {
			references, err := restorer.OpenCasesIn(o.ctx, id, paths...)
			require.NoError(o, err)
			return len(references)
		}
		require.Equal(o, []int{1, 1, 1, 0, 1, 0}, []int{
			cases(both), cases(both, "patients"), cases(both, at("patients/9/chart")), cases(both, "by-date/other"), cases(otherName), cases(unrelated),
		})

		_, _, err := o.Redact(o.ctx, both, open.Paths)
		require.NoError(o, err)
		require.ErrorIs(o, o.CloseCase(o.ctx, open), client.Failed)
		_, _, err = o.RedactCase(o.ctx, otherName, open)
		require.NoError(o, err)
		require.NoError(o, o.CloseCase(o.ctx, open))
		require.Equal(o, []string{"by-date/other", "by-date/other", "by-date/1", "by-date/other"}, o.found("by-date/*", ""))
	})
}

func TestOneFindIsOneEntryInTheTrail(t *testing.T) {
	inOffice(t, func(o office) {
		var many []string
		for i := range 400 { // several pages
			many = append(many, fmt.Sprintf("b/%0200d", i))
		}
		top := o.folder(append(many, "a/x.txt", "a/deep/x.txt", "a.txt")...)
		for range 3 {
			o.save(client.Paths(top), client.BackupOptions{Source: "many"})
		}
		o.save(client.Paths(top), client.BackupOptions{Source: "one"})
		officer := o.as(vault.Identity{Name: "carol", Roles: vault.RoleCompliance})
		require.Equal(o, map[string]int{"read": 2}, o.actions(), "without a cache, a backup reads its parent")
		require.Len(o, officer.found("x.txt", ""), 8)
		require.Equal(o, map[string]int{"read": 2, "search": 1}, o.actions())
		for pattern, want := range map[string][]string{
			"a/x.txt": {"a/x.txt"}, "/a/*.txt": {"a/x.txt"}, top + "/a/deep": {"a/deep"}, "*/x.txt": {"a/x.txt"}, "a/y/z": nil,
			"a/**/x.*": {"a/deep/x.txt", "a/x.txt"}, "{a/deep,a}/x.txt": {"a/deep/x.txt", "a/x.txt"}, "b/*": many, "/**/a.txt": {"a.txt"},
		} {
			require.Equal(o, want, officer.found(pattern, "one"), pattern)
		}
		require.ErrorIs(o, o.Find(o.ctx, strings.Repeat("{a,a}", 40), client.FindOptions{}, nil), client.Invalid)
		require.Len(o, o.as(vault.Identity{Name: "one", Roles: vault.RoleSource, Source: "one"}).found("a.txt", ""), 1)
	})
}

func TestAHoldOnASourceCoversItsFutureBackupsUntilItIsReleased(t *testing.T) {
	inOffice(t, func(o office) {
		first := o.save(text("f"), client.BackupOptions{Source: "db-1"})
		_, err := o.HoldSources(o.ctx, "bd-*", "inquest", "a slip")
		require.ErrorIs(o, err, client.Invalid)
		_, err = o.HoldSources(o.ctx, "db-*", "inquest", "the coroner")
		require.NoError(o, err)
		_, err = o.Erase(o.ctx, first)
		require.ErrorIs(o, err, client.Locked)
		brief, err := o.cluster.client("west").Backup(o.ctx, text("f"), client.BackupOptions{Source: "db-2", Keep: client.Span{Duration: time.Second}})
		require.NoError(o, err)
		_, _, err = o.Redact(o.ctx, brief.ID, []string{"f"})
		require.ErrorIs(o, err, client.Locked)
		_, err = o.Erase(o.ctx, o.save(text("f"), client.BackupOptions{Source: "laptop"}))
		require.NoError(o, err)

		outlastSkew := func() { time.Sleep(time.Duration(o.cluster.secrets.Map.Settings.MaxSkew) + time.Minute) }
		outlastSkew()
		listing, err := o.Describe(o.ctx, brief.ID)
		require.NoError(o, err)
		holds, err := o.SourceHolds(o.ctx)
		require.NoError(o, err)
		require.Equal(o, holds, listing.Holds)
		require.Len(o, holds, 1)

		_, err = o.ReleaseSources(o.ctx, "db-*", "inquest", "over")
		require.NoError(o, err)
		time.Sleep(10 * time.Second)
		_, err = o.Describe(o.ctx, brief.ID)
		require.ErrorIs(o, err, client.NotFound)
		require.Equal(o, map[string]int{"hold": 1, "release": 1, "erase": 1, "expire": 1}, o.actions())
	})
}

func TestRacingRedactionsAndErasuresLeaveWhatTheirAnswersSay(t *testing.T) {
	inOffice(t, func(o office) {
		const backups = 24
		top := o.folder("a", "b", "c")
		var (
			racing sync.WaitGroup
			errs   [backups][3]error
			ids    []client.BackupID
		)
		for i := range backups {
			ids = append(ids, o.save(client.Paths(top), client.BackupOptions{Source: fmt.Sprint("s", i)}))
		}
		for i, id := range ids {
			after := func(steps int, change func()) {
				racing.Go(func() { time.Sleep(time.Duration(steps) * 7 * time.Millisecond); change() })
			}
			after(0, func() { _, _, errs[i][0] = o.Redact(o.ctx, id, []string{"a"}) })
			after(i%3, func() { _, _, errs[i][1] = o.Redact(o.ctx, id, []string{"b"}) })
			after(i*i/8, func() { _, errs[i][2] = o.Erase(o.ctx, id) })
		}
		racing.Wait()
		won := map[string]int{}
		for i, answers := range errs {
			winners := 0
			for n, err := range answers {
				if err != nil {
					require.ErrorIs(o, err, client.NotFound)
					continue
				}
				winners++
				won[[]string{"redact", "redact", "erase"}[n]]++
				require.Equal(o, [][]string{{"b", "c"}, {"a", "c"}, nil}[n], o.found("*", fmt.Sprint("s", i)))
			}
			require.Equal(o, 1, winners)
		}
		won["search"] = won["redact"]
		require.Equal(o, won, o.actions())
	})
}

func TestRedactionsAreWholeOrAbsentThroughFaults(t *testing.T) {
	for name, fault := range map[string]func(c *cluster){
		"the link fails": func(c *cluster) {
			split(c.site(0), c.site(1))
			time.Sleep(20 * time.Second)
			join(c.site(0), c.site(1))
		},
		"a site loses power": func(c *cluster) {
			c.cutPower(c.site(0), 0, rand.New(rand.NewPCG(1, 1)))
			c.start(c.site(0))
		},
		"a site loses its disks": func(c *cluster) {
			c.cutPower(c.site(0), 0, rand.New(rand.NewPCG(1, 1)))
			for _, m := range c.site(0) {
				m.disk = disktest.New()
			}
			c.start(c.site(0))
		},
	} {
		t.Run(name, func(t *testing.T) { inOffice(t, func(o office) { redactThrough(o, fault) }) })
	}
}

// redactThrough starts many redactions in the time that one takes, so that the fault finds one at each step.
func redactThrough(o office, fault func(*cluster)) {
	const backups = 30
	top, ids, errs := o.folder("a", "b"), make([]client.BackupID, backups), make([]error, backups)
	sites := []*client.Client{o.cluster.client("east"), o.cluster.client("west")}
	for i := range ids {
		saved, err := sites[i%2].Backup(o.ctx, client.Paths(top), client.BackupOptions{Source: fmt.Sprint("s", i)})
		require.NoError(o, err)
		ids[i] = saved.ID
	}
	time.Sleep(5 * time.Second) // a new leader's erasures wait for earlier leases
	for _, m := range o.cluster.machines {
		m.process.ailing.Store(&ailment{sync: time.Millisecond}) // so that each step takes time
	}
	began := time.Now()
	_, _, errs[0] = o.Redact(o.ctx, ids[0], []string{"a"})
	gap := 8 * time.Since(began) / backups // under this load, each takes several times as long
	var redacting sync.WaitGroup
	for i := 1; i < backups; i++ {
		redacting.Go(func() { _, _, errs[i] = o.Redact(o.ctx, ids[i], []string{"a"}) })
		time.Sleep(gap)
	}
	for _, m := range o.cluster.machines {
		m.process.ailing.Store(nil)
	}
	fault(o.cluster)
	redacting.Wait()
	require.NoError(o, o.WaitHealthy(o.ctx, patience))
	time.Sleep(10 * time.Second)

	swapped, answers := 0, map[vault.Kind]int{}
	for i, err := range errs {
		var seen [vault.Sites][]string
		for s, at := range sites {
			for listing, err := range at.List(o.ctx, fmt.Sprint("s", i)) {
				require.NoError(o, err)
				require.False(o, listing.Unconfirmed)
				require.NoError(o, at.Read(o.ctx, listing.ID, client.ReadOptions{}, func(e *client.Entry, content io.Reader) (err error) {
					if e.Kind == client.File {
						var data []byte
						data, err = io.ReadAll(content)
						seen[s] = append(seen[s], string(data))
					}
					return err
				}))
			}
		}
		require.Equal(o, seen[0], seen[1])
		answers[vault.KindOf(err)]++
		if kind := vault.KindOf(err); kind == 0 || kind == vault.Unknown && len(seen[0]) == 1 {
			require.Equal(o, []string{"b"}, seen[0], err)
			swapped++
		} else {
			require.Equal(o, []string{"a", "b"}, seen[0], err)
			require.True(o, vault.Transient(err), err)
		}
	}
	o.Log("one every", gap, "answers by kind:", answers, "swapped:", swapped)
	require.Equal(o, swapped, o.actions()["redact"])
}
