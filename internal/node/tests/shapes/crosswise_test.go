package shapes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// rival is one of two clusters whose cells 0 have replaced each other in a crosswise cut, without the tiebreaker. Both list the same cell 1.
type rival struct {
	s     *nodetest.Steered
	m     *site.Map
	saved []client.BackupID
}

// use makes it the cluster that new clients and changes are for.
func (r *rival) use() *nodetest.Steered {
	r.s.Secrets.Map = r.m
	return r.s
}

// save backs up new sources until four have been acknowledged. Those that need a cell which is out of reach are refused.
func (r *rival) save(by *client.Client, name string) {
	for try, want := 0, len(r.saved)+4; len(r.saved) < want; try++ {
		source := fmt.Sprint(name, try)
		done, err := by.Backup(r.s.T.Context(), nodetest.Text(source), client.BackupOptions{Source: source})
		if err == nil {
			r.saved = append(r.saved, done.ID)
		}
		require.Less(r.s.T, try, 100, "%v", err)
	}
}

func (r *rival) requireRestores() {
	for _, id := range r.saved {
		for _, name := range nodetest.SiteNames {
			require.NoError(r.s.T, r.use().ReadAt(name, id))
		}
	}
}

// hasCellOne reports whether a node of cell 1 goes by this cluster's cell 0.
func (r *rival) hasCellOne() bool {
	reply, err := api.GetMap.Call(r.s.T.Context(), r.s.Local(r.s.Site(0)[config.MinCellNodes]), new(api.GetMapRequest))
	require.NoError(r.s.T, err)
	return reply.Map.Members(0, 0)[0].Address == r.m.Members(0, 0)[0].Address
}

// repeatAHold has cell 0 at each site trade maps with cell 1.
func (r *rival) repeatAHold() {
	for range 2 {
		for _, name := range nodetest.SiteNames {
			_, err := r.use().Client(name).HoldSources(r.s.T.Context(), "*", "inquest", "the coroner asks")
			require.ErrorIs(r.s.T, err, client.Unknown, "it cannot get into cell 1")
		}
	}
	time.Sleep(time.Minute)
}

// afterACrosswiseCut runs a test once the cut has ended, and cell 1 has gone to one of the clusters. Each has taken backups.
func afterACrosswiseCut(t *testing.T, test func(t *testing.T, with, without *rival)) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		sides, first := sidesOf(s, true), s.Secrets.Map
		nodetest.Split(sides[0], sides[1])
		time.Sleep(nodetest.SettleTime)
		var rivals []*rival
		for at, name := range nodetest.SiteNames {
			s.Secrets.Map = first
			change := s.WithNodes(&client.Reshaping{Lost: true, WithoutTiebreaker: true}, vault.Site(at).Other(), 0, config.MinCellNodes)
			for _, n := range change.Add {
				n.Address = name + "s-" + n.Address
			}
			added := s.ReshapeBy(s.ClientAmong(name, sides[at]), change)
			s.Boot(added)
			sides[at] = append(sides[at], added...)
			nodetest.Split(sides[0], sides[1])
			time.Sleep(time.Minute)
			rivals = append(rivals, &rival{s: s, m: s.Secrets.Map})
			rivals[at].save(s.ClientAmong(name, sides[at]), name)
		}
		nodetest.Join(sides[0], sides[1])
		time.Sleep(time.Minute)
		if rivals[0].hasCellOne() {
			test(t, rivals[0], rivals[1])
		} else {
			test(t, rivals[1], rivals[0])
		}
	})
}

func TestR8_ACellZeroIsNotRetiredByTheMapOfOneThatItHasReplaced(t *testing.T) {
	t.Parallel()
	afterACrosswiseCut(t, func(t *testing.T, with, without *rival) {
		without.repeatAHold()
		for _, r := range []*rival{with, without} {
			r.requireRestores()
			r.use().RequireProblem("", "second cluster")
		}

		s := with.use()
		s.Halt(slices.DeleteFunc(slices.Clone(s.Machines), func(m *nodetest.Machine) bool {
			self := m.Config.Self()
			return with.m.Node(self.NodeID()).GetAddress() == self.Address
		}))
		require.NoError(t, s.Client("").WaitHealthy(t.Context(), 10*time.Minute), "once the other's cells 0 are stopped")
		_, err := s.Client("").GC(t.Context())
		require.NoError(t, err)
		with.requireRestores()
	})
}

func TestR8_ASecondClusterCannotTakeAwayTheCellsThatBothList(t *testing.T) {
	t.Parallel()
	afterACrosswiseCut(t, func(t *testing.T, with, without *rival) {
		with.save(with.use().Client(""), "later")
		s := without.use()
		s.Boot(s.Reshape(s.WithNodes(new(client.Reshaping), 0, 0, 1))) // its map has now gone further
		without.repeatAHold()
		require.True(t, with.hasCellOne())
		with.requireRestores()
	})
}

// The second cluster's new nodes have IDs that the shared cells have never heard of, and its map has gone further.
func TestKE3_NewNodesOfASecondClusterTakeNoSharedCell(t *testing.T) {
	t.Parallel()
	afterACrosswiseCut(t, func(t *testing.T, with, without *rival) {
		with.save(with.use().Client(""), "later")
		s := without.use()
		added := s.Reshape(s.WithNodes(new(client.Reshaping), 0, 0, 3))
		s.Boot(added)
		time.Sleep(time.Minute)
		without.m = s.Secrets.Map
		for range 3 {
			_, err := s.ClientAmong("east", added).HoldSources(t.Context(), "*", "inquest", "the coroner asks")
			require.ErrorIs(t, err, client.Unknown, "it cannot get into cell 1")
		}
		time.Sleep(time.Minute)
		require.True(t, with.hasCellOne())
		holds, err := with.use().Client("").SourceHolds(t.Context())
		require.NoError(t, err)
		require.Empty(t, holds, "the other's changes pass into this cluster")
		with.requireRestores()
	})
}

// The second cluster's backups may have chunks in the shared cells, and no mark keeps those.
func TestKE3_NothingIsSweptWhileASecondClusterAnswers(t *testing.T) {
	t.Parallel()
	afterACrosswiseCut(t, func(t *testing.T, with, without *rival) {
		_, err := with.use().Client("").GC(t.Context())
		require.ErrorContains(t, err, "second cluster")
		time.Sleep(time.Minute)
		with.use().RequireProblem("", "erased bytes stay on disk")
		without.requireRestores()

		// These are too large for one call, and so claim chunks under the epoch that the other cluster has left in
		// cell 1.
		for i := range uint64(2) {
			options := client.BackupOptions{Source: fmt.Sprint("s", i)}
			_, err := with.use().Client("").Backup(t.Context(), nodetest.Noise(i, 12<<20), options)
			require.NoError(t, err)
		}
	})
}

func TestF370_AClientOfTheClusterThatWasLeftStaysWithIt(t *testing.T) {
	t.Parallel()
	afterACrosswiseCut(t, func(t *testing.T, with, without *rival) {
		c, own := without.use().Client(""), len(with.saved)
		for i := range 32 {
			m, err := c.Shape(t.Context())
			require.NoError(t, err)
			require.Equal(t, without.m.Members(0, 0)[0].Address, m.Members(0, 0)[0].Address)
			if source := fmt.Sprint("late", i); m.CellFor(source) == 1 {
				done, err := c.Backup(t.Context(), nodetest.Text(source), client.BackupOptions{Source: source})
				require.NoError(t, err)
				with.saved = append(with.saved, done.ID) // cell 1 saves it in the cluster that it serves
			}
		}
		require.Greater(t, len(with.saved), own)
		with.requireRestores()
		for _, id := range without.saved {
			_, err := c.Describe(t.Context(), id)
			require.NoError(t, err)
		}
	})
}
