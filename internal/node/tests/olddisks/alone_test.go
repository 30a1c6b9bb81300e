package olddisks_test

import (
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// wentBack is a cluster whose east has come back on old disks, and has served alone for a while.
type wentBack struct {
	*nodetest.Cluster
	erased, kept, forgotten client.BackupID
	east, revoked           *client.Client
	events                  int // in the audit trail before the rollback
	westReturns             func(nodes int)
}

// rollBackEast leaves west silent, as behind a dead link, or else refusing connections.
func rollBackEast(t *testing.T, silent bool) *wentBack {
	c, random, ctx := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 2}), rand.New(rand.NewPCG(1, 1)), t.Context()
	admin, east, west := c.Client(""), c.Site(0), c.Site(1)
	require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
	save := func(source string) client.BackupID {
		saved, err := admin.Backup(ctx, nodetest.Noise(uint64(len(source)), 9<<10), client.BackupOptions{Source: source})
		require.NoError(t, err)
		return saved.ID
	}
	w := &wentBack{Cluster: c, erased: save("erased"), kept: save("kept"), east: c.Client(nodetest.SiteNames[0])}
	issued, err := admin.Issue(ctx, []client.Grant{{Name: "leaver", Roles: client.RoleRestore}})
	require.NoError(t, err)
	w.revoked, err = client.New(issued[0], client.Options{Site: nodetest.SiteNames[0], Cache: client.NoCache{}, Network: &c.Network})
	require.NoError(t, err)
	c.Clients = append(c.Clients, w.revoked)
	var images []*disktest.Disk
	c.CutPower(east, 100, random)
	for _, m := range east {
		images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	c.Start(east)
	require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))

	w.forgotten = save("forgotten")
	_, err = admin.Erase(ctx, w.erased)
	require.NoError(t, err)
	_, err = admin.Revoke(ctx, "leaver")
	require.NoError(t, err)
	_, err = admin.OpenCase(ctx, "P-1", []string{"a"}, []string{"*"}, time.Time{})
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	w.events = len(nodetest.Collect(t, admin.Audit(ctx)))

	c.CutPower(c.Machines, 100, random)
	for i, m := range east {
		m.Disk = images[i]
	}
	c.Prepare(c.Machines)
	w.westReturns = func(nodes int) {
		c.Run(west[:nodes])
		synctest.Wait()
	}
	if c.Run(east); silent {
		nodetest.Split(east, west)
		w.westReturns = func(nodes int) { nodetest.Join(east, west[:nodes]) }
		c.Run(west)
	}
	time.Sleep(20*time.Second + 100*time.Millisecond)
	return w
}

func (w *wentBack) read(by *client.Client, id client.BackupID) error {
	return by.WriteTar(w.T.Context(), io.Discard, id, client.ReadOptions{}, nil)
}

func TestR16_TheFirstAnswerAfterTheTwinsReturnIsCurrent(t *testing.T) {
	questions := map[string]func(*testing.T, *wentBack){
		"restore": func(t *testing.T, w *wentBack) { require.ErrorIs(t, w.read(w.east, w.erased), client.NotFound) },
		"revoked": func(t *testing.T, w *wentBack) { require.ErrorIs(t, w.read(w.revoked, w.kept), client.Denied) },
		"cases":   func(t *testing.T, w *wentBack) { require.Len(t, nodetest.Collect(t, w.east.Cases(t.Context())), 1) },
		"audit": func(t *testing.T, w *wentBack) {
			require.GreaterOrEqual(t, len(nodetest.Collect(t, w.east.Audit(t.Context()))), w.events)
		},
		"list": func(t *testing.T, w *wentBack) {
			listed := nodetest.Collect(t, w.east.List(t.Context(), ""))
			require.Len(t, listed, 2)
			require.ElementsMatch(t, []client.BackupID{w.kept, w.forgotten}, []client.BackupID{listed[0].ID, listed[1].ID})
		},
	}
	returns := map[string]struct {
		silent bool
		nodes  int
	}{"the link": {true, 8}, "the link to one node": {true, 1}, "all nodes": {false, 8}, "one node": {false, 1}}
	for how, back := range returns {
		for name, ask := range questions {
			t.Run(how+"/"+name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := rollBackEast(t, back.silent)
					defer w.Close()
					w.westReturns(back.nodes)
					ask(t, w)
				})
			})
		}
	}
}

func TestR16_ACellAloneRestoresButConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, ctx := rollBackEast(t, true), t.Context()
		defer w.Close()
		require.NoError(t, w.read(w.east, w.kept))
		require.ErrorIs(t, w.read(w.east, w.forgotten), client.Unavailable)
		_, err := w.east.Describe(ctx, w.forgotten)
		require.ErrorIs(t, err, client.Unavailable)
		_, err = w.east.Receipt(ctx, w.erased)
		require.ErrorIs(t, err, client.Unavailable)
		for _, err := range w.east.Search(ctx, []string{"a"}, []string{"*"}) {
			require.ErrorIs(t, err, client.Unavailable)
			return
		}
		require.Fail(t, "a search of old state found nothing, and said so")
	})
}
