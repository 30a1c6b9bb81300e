//go:build unix

package once_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// beforeACellIsAdded runs a test on one cell, with a source that would start in the second.
func beforeACellIsAdded(t *testing.T, test func(t *testing.T, s *nodetest.Steered, source string)) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.CatalogCells = 2 }, func(t *testing.T, s *nodetest.Steered) {
		grown, source := s.Secrets.Map.CloneVT(), ""
		grown.Cells = append(grown.Cells, &site.Cell{Opened: 1})
		for i := 0; source == "" || grown.CellFor(source) != 1; i++ {
			source = fmt.Sprint("db-", i)
		}
		test(t, s, source)
	})
}

func addCell(s *nodetest.Steered) {
	s.Boot(s.Reshape(s.WithNodes(s.WithNodes(new(client.Reshaping), 0, 1, config.MinCellNodes), 1, 1, config.MinCellNodes)))
	s.Healthy()
	time.Sleep(nodetest.SettleTime)
}

// startFirst begins a backup of the stream "first" at west, which waits for its end.
func startFirst(s *nodetest.Steered, content []byte, options client.BackupOptions) (finish func() error) {
	data, producer := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		_, err := s.Client("west").Backup(s.T.Context(), client.Stream("first", data), options)
		ended <- err
	}()
	s.T.Cleanup(func() { _ = producer.Close() })
	_, err := producer.Write(content)
	require.NoError(s.T, err)
	time.Sleep(3 * time.Second)
	return func() error { return errors.Join(producer.Close(), <-ended) }
}

// hideUncommitted has clients choose a cell as those of 0.6.0 do, or as any does while the other site is away.
func hideUncommitted(s *nodetest.Steered) {
	s.Steer(func(call *nodetest.HeldCall) error {
		if asked, is := call.Request.(*api.ListRequest); is && asked.Begun && call.From.Config.Self().Cell == 0 {
			return nil
		}
		return call.Send()
	})
}

// withSplitSource runs a test while a source's first backup, of "first", waits in cell 0. Its second is in a cell that was added since.
func withSplitSource(t *testing.T, first client.BackupOptions, test func(s *nodetest.Steered, save func(name string, seed uint64) error, finishFirst func() error)) {
	withSplitSourceOf(t, segment(1), first, test)
}

func withSplitSourceOf(t *testing.T, content []byte, first client.BackupOptions, test func(*nodetest.Steered, func(string, uint64) error, func() error)) {
	beforeACellIsAdded(t, func(t *testing.T, s *nodetest.Steered, source string) {
		first.Source = source
		finishFirst := startFirst(s, content, first)
		addCell(s)
		backUp := func(name string, seed uint64) (*client.BackupResult, error) {
			return s.Client("west").Backup(t.Context(), client.Stream(name, bytes.NewReader(segment(seed))), client.BackupOptions{Source: source, Once: true})
		}
		hideUncommitted(s)
		second, err := backUp("second", 1)
		require.NoError(t, err)
		require.EqualValues(t, 1, second.ID.Cell())
		s.Steer(nil)
		test(s, func(name string, seed uint64) error {
			_, err := backUp(name, seed)
			return err
		}, finishFirst)
	})
}

func TestF40_ANameIsTakenInEachCellOfItsSource(t *testing.T) {
	var taken error
	withSplitSource(t, client.BackupOptions{}, func(s *nodetest.Steered, save func(string, uint64) error, finishFirst func() error) {
		require.NoError(s.T, finishFirst())
		taken = save("first", 2)
	})
	require.ErrorIs(t, taken, client.Locked)
}

func TestQ3_RivalsInTwoCellsDoNotBothSaveAName(t *testing.T) {
	withSplitSource(t, once, func(s *nodetest.Steered, save func(string, uint64) error, finishFirst func() error) {
		var (
			rivalled atomic.Bool
			rival    error
		)
		s.BeforeProposals(func(p *nodetest.Proposal) { // the first has found the name free in both cells
			var c catalog.Command
			if p.Machine == rsm.Catalog && c.UnmarshalVT(p.Command[1:]) == nil && c.GetCommit() != nil && rivalled.CompareAndSwap(false, true) {
				rival = save("first", 2)
			}
		})
		first := finishFirst()
		time.Sleep(time.Minute)
		require.True(s.T, rivalled.Load())
		require.Error(s.T, errors.Join(first, rival))
	})
}

func TestR24_AParkedNameClashesWithARivalInAnotherCell(t *testing.T) {
	withSplitSource(t, client.BackupOptions{Once: true, Park: true}, func(s *nodetest.Steered, save func(string, uint64) error, finishFirst func() error) {
		require.NoError(s.T, save("first", 2))
		var sites [vault.Sites][]*nodetest.Machine
		for _, m := range s.Machines {
			at := m.Config.Self().SiteID()
			sites[at] = append(sites[at], m)
		}
		nodetest.Split(sites[0], sites[1])
		time.Sleep(nodetest.SettleTime)
		s.Steer(func(call *nodetest.HeldCall) error {
			if asked, is := call.Request.(*commit.NameRequest); is {
				asked.Name = []byte("another") // as if only the other site had the rival
			}
			return call.Send()
		})
		require.ErrorIs(s.T, finishFirst(), client.OneSite)
		s.Steer(nil)
		nodetest.Join(sites[0], sites[1])
		s.Healthy()
		listed := nodetest.Collect(s.T, s.Client("").List(s.T.Context(), ""))
		require.True(s.T, slices.ContainsFunc(listed, func(l *client.Listing) bool { return l.Clashes }))
	})
}
