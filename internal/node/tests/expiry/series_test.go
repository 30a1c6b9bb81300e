package expiry_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR17_APolicyKeepsTheNewestBackupOfEachThingThatASourceSaves(t *testing.T) {
	underPolicy(t, &client.PolicyRules{Within: int64(time.Second), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		save := func(input client.Input) client.BackupID {
			made, err := admin.Backup(ctx, input, client.BackupOptions{Source: "db"})
			require.NoError(t, err)
			return made.ID
		}
		dump := func(name string) client.BackupID { return save(client.Stream(name, bytes.NewReader([]byte("rows")))) }
		today := time.Now().UTC()

		dump("a.dump")
		only := dump("b.dump")
		dump("c-" + today.Format(time.DateOnly))
		dated := dump("c-" + today.AddDate(0, 0, 1).Format(time.DateOnly))
		ward, otherWard := dump(today.Format("d_20060102_")+"1002"), dump(today.Format("d_20060102_")+"1003")
		dump(time.Now().Format("e_20060102T150405"))
		port := dump(time.Now().Format("f_20060102_1504")) // its number is its start, and still may be no time
		time.Sleep(time.Minute)
		timed := dump(time.Now().Format("e_20060102T150405"))
		otherPort := dump(time.Now().Format("f_20060102_1504"))
		newest := dump("a.dump")
		folder := save(client.FromFS(fleet.New(1, 0.0001, fleet.Laptops).Machines[0]))

		time.Sleep(time.Hour) // past the skew that is allowed
		_, err := admin.GC(ctx)
		require.NoError(t, err)
		var left []client.BackupID
		for _, listing := range nodetest.Collect(t, admin.List(ctx, "db")) {
			left = append(left, listing.ID)
		}
		require.Equal(t, []client.BackupID{only, dated, ward, otherWard, port, timed, otherPort, newest, folder}, left)
	})
}

func TestR17_ABackupHasShrunkOnlyAgainstItsOwnSeries(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		for i, step := range []struct {
			name       string
			size, from int
		}{
			{"large", 9000, 0},
			{"small", 100, 0}, // a second job's first backup has nothing to shrink from
			{"large", 9000, 0}, {"small", 100, 0},
			{"large", 4000, 9000}, {"small", 100, 0},
			{"large", 4000, 9000}, {"small", 10, 100},
		} {
			input := client.Stream(step.name, bytes.NewReader(make([]byte, step.size)))
			made, err := s.Client("").Backup(t.Context(), input, client.BackupOptions{Source: "db"})
			require.NoError(t, err)
			require.EqualValues(t, step.from, made.ShrunkFrom, "step %d", i)
			if i == 3 {
				time.Sleep(61 * time.Minute) // past the first stretch that is searched
			}
		}
	})
}
