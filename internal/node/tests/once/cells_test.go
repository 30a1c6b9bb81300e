//go:build unix

package once_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withSplitSource runs a test while a source's first backup, of "first", waits in cell 0. Its second is in a cell that was added since.
func withSplitSource(t *testing.T, firstIsOnce bool, test func(s *nodetest.Steered, save func(name string, seed uint64) error, finishFirst func() error)) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.CatalogCells = 2 }, func(t *testing.T, s *nodetest.Steered) {
		grown, source := s.Secrets.Map.CloneVT(), ""
		grown.Cells = append(grown.Cells, &site.Cell{Opened: 1})
		for i := 0; source == "" || grown.CellFor(source) != 1; i++ {
			source = fmt.Sprint("db-", i)
		}
		data, producer := io.Pipe()
		ended := make(chan error, 1)
		go func() {
			_, err := s.Client("west").Backup(t.Context(), client.Stream("first", data), client.BackupOptions{Source: source, Once: firstIsOnce})
			ended <- err
		}()
		_, err := producer.Write(segment(1))
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		s.Boot(s.Reshape(s.WithNodes(s.WithNodes(new(client.Reshaping), 0, 1, config.MinCellNodes), 1, 1, config.MinCellNodes)))
		s.Healthy()
		time.Sleep(nodetest.SettleTime)
		backUp := func(name string, seed uint64) (*client.BackupResult, error) {
			return s.Client("west").Backup(t.Context(), client.Stream(name, bytes.NewReader(segment(seed))), client.BackupOptions{Source: source, Once: true})
		}
		second, err := backUp("second", 1)
		require.NoError(t, err)
		require.EqualValues(t, 1, second.ID.Cell())
		test(s, func(name string, seed uint64) error {
			_, err := backUp(name, seed)
			return err
		}, func() error { return errors.Join(producer.Close(), <-ended) })
	})
}

func TestF40_ANameIsTakenInEachCellOfItsSource(t *testing.T) {
	var taken error
	withSplitSource(t, false, func(s *nodetest.Steered, save func(string, uint64) error, finishFirst func() error) {
		require.NoError(s.T, finishFirst())
		taken = save("first", 2)
	})
	require.ErrorIs(t, taken, client.Locked)
}

func TestQ3_RivalsInTwoCellsDoNotBothSaveAName(t *testing.T) {
	withSplitSource(t, true, func(s *nodetest.Steered, save func(string, uint64) error, finishFirst func() error) {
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
