package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOrdersRiseWithDatesThatTheCellHasPassed(t *testing.T) {
	cell := orderAt(dawn)
	last := cell
	for lag := 2 * year; lag > -time.Minute; lag -= max(lag/1000, time.Second) {
		order := orderAfter(cell, dawn-lag.Milliseconds())
		require.Greater(t, order, last, lag)
		last = order
	}
	require.Equal(t, orderAt(dawn+2000), orderAfter(cell, dawn+2000))
}

// The other site may be placing one of the time between, which this site has yet to see.
func TestR24_AParkedBackupThatTiesWithTheNextStaysAtItsDate(t *testing.T) {
	w := newWorld(t)
	w.date += 10 * time.Minute.Milliseconds()
	w.backup(east, laptop(), refsOf(1))
	w.date -= 10 * time.Minute.Milliseconds()
	for _, ago := range []int64{3000, 0, 0} {
		command := w.groupOfOne(true)
		commit := command.GetCommitGroup().Members[0].Commit
		commit.Backup.Created, commit.Backup.Tracked, commit.Waived = w.date-ago, true, uint32(AnyName|NoQuota)
		w.do(east, command)
	}
	ids := slices.Collect(ParkedIDs(w.at(east), nil))
	require.Len(t, ids, 3)
	wanted := orderAfter(GetParked(w.at(east), ids[0]).Parking.CellOrder, w.date-3000)
	for _, id := range slices.Backward(ids[1:]) {
		w.do(east, ToUnpark(id, &Unpark{Date: w.date, TwinsWrap: new(Wrap), Clocks: new(Clocks)}))
	}
	require.IsIncreasing(t, []uint64{wanted, GetBackup(w.at(east), ids[1]).Order, GetBackup(w.at(east), ids[2]).Order})
}

func TestR24_AnObjectThatComesFirstAfterACutLeavesRoomForWhatWasParked(t *testing.T) {
	w := newWorld(t)
	w.date += 10 * time.Minute.Milliseconds()
	ahead := w.backup(east, laptop(), refsOf(1))
	w.date -= 10 * time.Minute.Milliseconds()
	u := w.begin(east, &Upload{Source: "bucket"})
	command := w.commitCommands(u, 1, refsOf(1))[0]
	c := command.GetCommit()
	c.Backup.Object, c.Backup.NameHash, c.BucketFence = new(ObjectState), []byte("ab"), new(uint64)
	c.Waived = uint32(NamesItsWaivers | AnyName | NoQuota | InNoUpload)
	w.do(east, command)
	w.carry(u.ID())
	require.Greater(t, GetBackup(w.at(east), u.ID()).Order, orderAfter(GetBackup(w.at(east), ahead).Order, w.date-1000))
}
