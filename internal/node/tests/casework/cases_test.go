//go:build unix

package casework_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestClosingACaseWaitsForEarlierUploadsAndNoOthers(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		open, closing := o.Opened("DSR", "chart"), make(chan error, 1)
		startClosing := func() {
			go func() { closing <- o.CloseCase(o.Ctx, open) }()
			time.Sleep(30 * time.Second)
			require.Empty(o, closing)
		}
		for _, site := range nodetest.SiteNames {
			finish := nodetest.Running(o, site, "chart")
			startClosing()
			id := finish()
			require.ErrorIs(o, <-closing, client.Failed)
			require.ErrorIs(o, o.CloseCase(o.Ctx, &client.Case{Reference: "DSR", Paths: []string{"a lie"}}), client.Failed)
			_, err := o.Erase(o.Ctx, id)
			require.NoError(o, err)
		}
		earlier := nodetest.Running(o, "west", "earlier")
		startClosing()
		later := nodetest.Running(o, "west", "later")
		earlier()
		require.NoError(o, <-closing)
		later()

		_, err := o.As(vault.Identity{Name: "ann", Roles: vault.RoleAuditor | vault.RoleAdmin}).Case(o.Ctx, "DSR")
		require.ErrorIs(o, err, client.Denied)
	})
}

func TestACaseThatOnlyLocksHoldUpIsRetainedUntilTheFirstEnds(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "a", Lock: client.Span{Duration: time.Hour}})
		soon, err := o.Describe(o.Ctx, o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "b", Lock: client.Span{Duration: time.Minute}}))
		require.NoError(o, err)
		open := o.Opened("DSR", "chart")
		require.Equal(o, soon.LockedUntil, open.RetainedUntil)
		state := func(closing vault.Kind) string {
			if closing != 0 {
				require.ErrorIs(o, o.CloseCase(o.Ctx, open), closing)
			}
			now, err := o.Case(o.Ctx, "DSR")
			require.NoError(o, err)
			return now.State()
		}
		due := o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "c"})
		require.Equal(o, "overdue", state(client.Failed))
		_, err = o.Hold(o.Ctx, due, "inquest", "the coroner")
		require.NoError(o, err)
		require.Equal(o, "overdue", state(client.Locked), "a hold has no date")
		_, err = o.Release(o.Ctx, due, "inquest", "over")
		require.NoError(o, err)
		_, err = o.Erase(o.Ctx, due)
		require.NoError(o, err)
		require.Equal(o, "retained", state(client.Locked))
		time.Sleep(time.Minute)
		require.Equal(o, "overdue", state(0))
	})
}

func TestACaseFollowsHardLinksAndARestoreHearsOfIt(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		top := nodetest.Folder(o, "patients/9/chart", "by-date/other")
		at := func(path string) string { return filepath.Join(top, path) }
		save := func() client.BackupID { return o.Save(client.Paths(top), client.BackupOptions{Source: "records"}) }
		require.NoError(o, os.Link(at("patients/9/chart"), at("by-date/1")))
		both := save()
		require.NoError(o, os.RemoveAll(at("patients/9")))
		otherName := save()
		require.NoError(o, os.Remove(at("by-date/1")))
		require.NoError(o, os.WriteFile(at("by-date/1"), []byte("somebody else's"), 0o600))
		unrelated := save()

		open := o.Opened("DSR", at("patients/9"))
		require.Equal(o, []string{at("by-date/1")}, open.OtherNames)
		restorer := o.As(vault.Identity{Name: "rob", Roles: vault.RoleRestore})
		cases := func(id client.BackupID, paths ...string) int {
			references, err := restorer.OpenCasesIn(o.Ctx, id, paths...)
			require.NoError(o, err)
			return len(references)
		}
		require.Equal(o, []int{1, 1, 1, 0, 1, 0}, []int{
			cases(both), cases(both, "patients"), cases(both, at("patients/9/chart")), cases(both, "by-date/other"), cases(otherName), cases(unrelated),
		})

		_, _, err := o.Redact(o.Ctx, both, open.Paths)
		require.NoError(o, err)
		require.ErrorIs(o, o.CloseCase(o.Ctx, open), client.Failed)
		_, _, err = o.RedactCase(o.Ctx, otherName, open)
		require.NoError(o, err)
		require.NoError(o, o.CloseCase(o.Ctx, open))
		require.Equal(o, []string{"by-date/other", "by-date/other", "by-date/1", "by-date/other"}, nodetest.Found(o, "by-date/*", ""))
	})
}

func TestOneFindIsOneEntryInTheTrail(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		var many []string
		for i := range 400 { // several pages
			many = append(many, fmt.Sprintf("b/%0200d", i))
		}
		top := nodetest.Folder(o, append(many, "a/x.txt", "a/deep/x.txt", "a.txt")...)
		for range 3 {
			o.Save(client.Paths(top), client.BackupOptions{Source: "many"})
		}
		o.Save(client.Paths(top), client.BackupOptions{Source: "one"})
		officer := o.As(vault.Identity{Name: "carol", Roles: vault.RoleCompliance})
		require.NoError(o, officer.Register(o.Ctx))
		require.Equal(o, map[string]int{"officer": 1, "read": 2}, o.Actions(), "without a cache, a backup reads its parent")
		require.Len(o, nodetest.Found(officer, "x.txt", ""), 8)
		require.Equal(o, map[string]int{"officer": 1, "read": 2, "search": 1}, o.Actions())
		for pattern, want := range map[string][]string{
			"a/x.txt": {"a/x.txt"}, "/a/*.txt": {"a/x.txt"}, top + "/a/deep": {"a/deep"}, "*/x.txt": {"a/x.txt"}, "a/y/z": nil,
			"a/**/x.*": {"a/deep/x.txt", "a/x.txt"}, "{a/deep,a}/x.txt": {"a/deep/x.txt", "a/x.txt"}, "b/*": many, "/**/a.txt": {"a.txt"},
		} {
			require.Equal(o, want, nodetest.Found(officer, pattern, "one"), pattern)
		}
		require.ErrorIs(o, o.Find(o.Ctx, strings.Repeat("{a,a}", 40), client.FindOptions{}, nil), client.Invalid)
		require.Len(o, nodetest.Found(o.As(vault.Identity{Name: "one", Roles: vault.RoleSource, Source: "one"}), "a.txt", ""), 1)
	})
}

func TestAHoldOnASourceCoversItsFutureBackupsUntilItIsReleased(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		first := o.Save(nodetest.Text("f"), client.BackupOptions{Source: "db-1"})
		_, err := o.HoldSources(o.Ctx, "bd-*", "inquest", "a slip")
		require.ErrorIs(o, err, client.Invalid)
		_, err = o.HoldSources(o.Ctx, "db-*", "inquest", "the coroner")
		require.NoError(o, err)
		_, err = o.Erase(o.Ctx, first)
		require.ErrorIs(o, err, client.Locked)
		brief, err := o.Cluster.Client("west").Backup(o.Ctx, nodetest.Text("f"), client.BackupOptions{Source: "db-2", Keep: client.Span{Duration: time.Second}})
		require.NoError(o, err)
		_, _, err = o.Redact(o.Ctx, brief.ID, []string{"f"})
		require.ErrorIs(o, err, client.Locked)
		_, err = o.Erase(o.Ctx, o.Save(nodetest.Text("f"), client.BackupOptions{Source: "laptop"}))
		require.NoError(o, err)

		outlastSkew := func() { time.Sleep(time.Duration(o.Cluster.Secrets.Map.Settings.MaxSkew) + time.Minute) }
		outlastSkew()
		listing, err := o.Describe(o.Ctx, brief.ID)
		require.NoError(o, err)
		holds, err := o.SourceHolds(o.Ctx)
		require.NoError(o, err)
		require.Equal(o, holds, listing.Holds)
		require.Len(o, holds, 1)

		_, err = o.ReleaseSources(o.Ctx, "db-*", "inquest", "over")
		require.NoError(o, err)
		time.Sleep(10 * time.Second)
		_, err = o.Describe(o.Ctx, brief.ID)
		require.ErrorIs(o, err, client.NotFound)
		require.Equal(o, map[string]int{"hold": 1, "release": 1, "erase": 1, "expire": 1}, o.Actions())
	})
}

func TestRacingRedactionsAndErasuresLeaveWhatTheirAnswersSay(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const backups = 24
		top := nodetest.Folder(o, "a", "b", "c")
		var (
			racing sync.WaitGroup
			errs   [backups][3]error
			ids    []client.BackupID
		)
		for i := range backups {
			ids = append(ids, o.Save(client.Paths(top), client.BackupOptions{Source: fmt.Sprint("s", i)}))
		}
		for i, id := range ids {
			after := func(steps int, change func()) {
				racing.Go(func() { time.Sleep(time.Duration(steps) * 7 * time.Millisecond); change() })
			}
			after(0, func() { _, _, errs[i][0] = o.Redact(o.Ctx, id, []string{"a"}) })
			after(i%3, func() { _, _, errs[i][1] = o.Redact(o.Ctx, id, []string{"b"}) })
			after(i*i/8, func() { _, errs[i][2] = o.Erase(o.Ctx, id) })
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
				require.Equal(o, [][]string{{"b", "c"}, {"a", "c"}, nil}[n], nodetest.Found(o, "*", fmt.Sprint("s", i)))
			}
			require.Equal(o, 1, winners)
		}
		won["search"] = won["redact"]
		require.Equal(o, won, o.Actions())
	})
}

func TestRedactionsAreWholeOrAbsentThroughFaults(t *testing.T) {
	for name, fault := range map[string]func(c *nodetest.Cluster){
		"the link fails": func(c *nodetest.Cluster) {
			nodetest.Split(c.Site(0), c.Site(1))
			time.Sleep(20 * time.Second)
			nodetest.Join(c.Site(0), c.Site(1))
		},
		"a site loses power": func(c *nodetest.Cluster) {
			c.CutPower(c.Site(0), 0, rand.New(rand.NewPCG(1, 1)))
			c.Start(c.Site(0))
		},
		"a site loses its disks": func(c *nodetest.Cluster) {
			c.CutPower(c.Site(0), 0, rand.New(rand.NewPCG(1, 1)))
			for _, m := range c.Site(0) {
				m.Disk = disktest.New()
			}
			c.Start(c.Site(0))
		},
	} {
		t.Run(name, func(t *testing.T) { nodetest.InOffice(t, func(o nodetest.Office) { redactThrough(o, fault) }) })
	}
}

// redactThrough starts many redactions in the time that one takes, so that the fault finds one at each step.
func redactThrough(o nodetest.Office, fault func(*nodetest.Cluster)) {
	const backups = 30
	top, ids, errs := nodetest.Folder(o, "a", "b"), make([]client.BackupID, backups), make([]error, backups)
	sites := []*client.Client{o.Cluster.Client("east"), o.Cluster.Client("west")}
	for i := range ids {
		saved, err := sites[i%2].Backup(o.Ctx, client.Paths(top), client.BackupOptions{Source: fmt.Sprint("s", i)})
		require.NoError(o, err)
		ids[i] = saved.ID
	}
	time.Sleep(5 * time.Second) // a new leader's erasures wait for earlier leases
	for _, m := range o.Cluster.Machines {
		m.Process.Ailing.Store(&nodetest.Ailment{Sync: time.Millisecond}) // so that each step takes time
	}
	began := time.Now()
	_, _, errs[0] = o.Redact(o.Ctx, ids[0], []string{"a"})
	gap := 8 * time.Since(began) / backups // under this load, each takes several times as long
	var redacting sync.WaitGroup
	for i := 1; i < backups; i++ {
		redacting.Go(func() { _, _, errs[i] = o.Redact(o.Ctx, ids[i], []string{"a"}) })
		time.Sleep(gap)
	}
	for _, m := range o.Cluster.Machines {
		m.Process.Ailing.Store(nil)
	}
	fault(o.Cluster)
	redacting.Wait()
	require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
	time.Sleep(10 * time.Second)

	swapped, answers := 0, map[vault.Kind]int{}
	for i, err := range errs {
		var seen [vault.Sites][]string
		for s, at := range sites {
			for listing, err := range at.List(o.Ctx, fmt.Sprint("s", i)) {
				require.NoError(o, err)
				require.False(o, listing.Unconfirmed)
				require.NoError(o, at.Read(o.Ctx, listing.ID, client.ReadOptions{}, func(e *client.Entry, content io.Reader) (err error) {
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
	require.Equal(o, swapped, o.Actions()["redact"])
}
