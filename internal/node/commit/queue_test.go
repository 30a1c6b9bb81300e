package commit

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/node/group"
)

// groupSizes returns those of the groups that members make, each of a source of its own, which join a millisecond apart.
func groupSizes(t *testing.T, members int, roundTime time.Duration) (sizes []int) {
	synctest.Test(t, func(t *testing.T) {
		var q *queue
		c, left := &Committer{cutOffWatch: cutOffWatch{isCutOff: func() bool { return false }}}, make(chan int, members)
		q = newQueue(c, func(_ context.Context, members []*member, prepared func()) {
			left <- len(members)
			q.timeRound(time.Now().Add(-roundTime))
			prepared()
			time.Sleep(longestGathering)
		})
		for i := range members {
			q.arrivals.expect(strconv.Itoa(i), time.Now())
		}
		for i := range members {
			go func() { _ = q.join(t.Context(), &member{Member: group.Member{Source: strconv.Itoa(i)}}, 1) }()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Minute)
		for len(left) > 0 {
			sizes = append(sizes, <-left)
		}
	})
	return sizes
}

func TestTheFirstOfARushWaitsForThoseThatAreReading(t *testing.T) {
	require.Len(t, groupSizes(t, enoughMembers/2, 0), 1)
}

func TestAGroupWithEnoughMembersDoesNotWaitForASlowOneAhead(t *testing.T) {
	require.Less(t, slices.Max(groupSizes(t, 5*enoughMembers, 2*slowRound)), 2*enoughMembers)
}
