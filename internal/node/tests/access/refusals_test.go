//go:build unix

package access_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestRefusedChangesToSourcesAndCasesAreInTheTrail(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "ward"})
		open := o.Opened("DSR-1", "chart")
		_, err := o.OpenCase(o.Ctx, "DSR-1", []string{"chart"}, []string{"*"}, time.Time{})
		require.ErrorIs(o, err, client.Failed)
		require.ErrorIs(o, o.CloseCase(o.Ctx, open), client.Failed)
		_, err = o.HoldSources(o.Ctx, "ward", "court", "an order")
		require.NoError(o, err)
		for range 2 {
			_, err = o.HoldSources(o.Ctx, "ward", "court", "again")
			require.ErrorIs(o, err, client.Failed)
		}
		_, err = o.ReleaseSources(o.Ctx, "ward", "other", "settled")
		require.ErrorIs(o, err, client.NotFound)

		var done, refused []string
		events := nodetest.Collect(t, o.Audit(o.Ctx))
		for _, e := range events {
			if require.NotContains(o, e.Refused+e.Detail, "chart"); e.Refused != "" {
				refused = append(refused, e.Action)
			} else {
				done = append(done, e.Action)
			}
		}
		require.ElementsMatch(o, []string{"case open", "hold"}, done)
		require.ElementsMatch(o, []string{"case open", "case close", "hold", "hold", "release"}, refused)
		require.Len(o, slices.DeleteFunc(events, func(e *client.AuditEvent) bool { return !e.Concerns("w*") }), 4)
	})
}
