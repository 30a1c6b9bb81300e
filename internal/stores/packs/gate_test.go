package packs

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadsGoInOrderOfPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		admitted := make(chan Priority, 100)
		hold := map[Priority]chan struct{}{}
		for _, priority := range []Priority{Background, Backup, Restore, Critical} {
			release := make(chan struct{})
			hold[priority] = release
			for range 20 {
				go func() {
					leave, err := g.enter(t.Context(), priority, mostCost)
					assert.NoError(t, err)
					admitted <- priority
					<-release
					leave()
				}()
			}
			synctest.Wait()
			require.Equal(t, gateRoom, g.running[priority], "lower priorities do not hold it up")
		}
		close(hold[Restore])
		close(hold[Backup])
		for range 10 {
			hold[Background] <- struct{}{}
			synctest.Wait()
		}
		require.Equal(t, mostCost, g.running[Background], "one at a time while critical reads go on")
		close(hold[Critical])
		close(hold[Background])
		synctest.Wait()
		require.Len(t, admitted, 80)
	})
}
