//go:build unix

package casework_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestARedactionBetweenTwoPagesIsListedOnce(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, officer := t.Context(), s.Client("east")
		var saving errgroup.Group
		saving.SetLimit(100)
		for i := range api.MaxListPage + 1 {
			saving.Go(func() error {
				_, err := officer.Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: fmt.Sprint("ward-", i)})
				return err
			})
		}
		require.NoError(t, saving.Wait())
		time.Sleep(time.Second)
		at, sources := api.MaxListPage, map[string]int{}
		for b, err := range officer.List(ctx, "") {
			require.NoError(t, err)
			if sources[b.Source]++; len(sources) == at && sources[b.Source] == 1 {
				_, _, err := officer.Redact(ctx, b.ID, []string{"notes"})
				require.NoError(t, err)
			}
			require.Equal(t, 1, sources[b.Source], "the listing has both a backup and its copy")
		}
	})
}

func TestAFindSearchesTheCopyOfABackupThatIsRedactedMeanwhile(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, officer := t.Context(), s.Client("")
		var ids []client.BackupID
		for _, source := range []string{"first", "second"} {
			saved, err := officer.Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: source})
			require.NoError(t, err)
			ids = append(ids, saved.ID)
		}
		var found []client.BackupID
		require.NoError(t, officer.Find(ctx, "rota", client.FindOptions{}, func(in *client.Listing, _ *client.Entry) error {
			if found = append(found, in.ID); len(found) > 1 {
				return nil
			}
			_, _, err := officer.Redact(ctx, ids[1], []string{"notes"})
			return err
		}))
		copied, err := officer.Resolve(ctx, client.Latest, "second")
		require.NoError(t, err)
		require.Equal(t, []client.BackupID{ids[0], copied}, found)
	})
}
