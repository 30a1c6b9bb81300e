//go:build unix

package changes_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAHoldThatIsSpreadingDoesNotFailErasuresOfOtherSources(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		o.Save(nodetest.Text("f"), client.BackupOptions{Source: "db"})
		var ids []client.BackupID
		for i := range 40 {
			ids = append(ids, o.Save(nodetest.Text("f"), client.BackupOptions{Source: fmt.Sprint("laptop-", i)}))
		}
		o.Cluster.Ail(&nodetest.Ailment{Sync: 5 * time.Millisecond}) // so that the change takes time to spread
		var erasing sync.WaitGroup
		for i, id := range ids {
			erasing.Go(func() {
				time.Sleep(time.Duration(i) * 2 * time.Millisecond)
				var err error
				if i%2 == 0 {
					_, err = o.Erase(o.Ctx, id)
				} else {
					_, _, err = o.Redact(o.Ctx, id, []string{"f"})
				}
				assert.NoError(o, err)
			})
		}
		_, err := o.HoldSources(o.Ctx, "db", "inquest", "the coroner")
		erasing.Wait()
		require.NoError(o, err)
	})
}
