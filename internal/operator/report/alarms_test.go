package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestManyOtherSeriesDoNotHideTheLastNormalBackup(t *testing.T) {
	normal, attacked := client.BackupID{7}, now.Add(-time.Hour)
	f := &fake{status: client.Status{Time: now}, listings: []*client.Listing{{ID: normal, Source: "db", Series: 1, Created: now.Add(-day)}}}
	for i := range uint32(2000) {
		f.listings = append(f.listings, &client.Listing{Source: "db", Series: 2 + i, Created: now.Add(-2 * time.Hour)})
	}
	f.listings = append(f.listings, &client.Listing{Source: "db", Series: 1, Created: attacked, Alarmed: attacked, Churn: new(client.Churn)})
	r, err := Make(t.Context(), f, LastDay, time.UTC)
	require.NoError(t, err)
	require.Equal(t, normal.String(), r.Unusual[0].Alarm.LastNormal)
}
