//go:build unix

package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestAHoldThatIsSpreadingDoesNotFailErasuresOfOtherSources(t *testing.T) {
	inOffice(t, func(o office) {
		o.save(text("f"), client.BackupOptions{Source: "db"})
		var ids []client.BackupID
		for i := range 40 {
			ids = append(ids, o.save(text("f"), client.BackupOptions{Source: fmt.Sprint("laptop-", i)}))
		}
		o.cluster.ail(&ailment{sync: 5 * time.Millisecond}) // so that the change takes time to spread
		var erasing sync.WaitGroup
		for i, id := range ids {
			erasing.Go(func() {
				time.Sleep(time.Duration(i) * 2 * time.Millisecond)
				var err error
				if i%2 == 0 {
					_, err = o.Erase(o.ctx, id)
				} else {
					_, _, err = o.Redact(o.ctx, id, []string{"f"})
				}
				assert.NoError(o, err)
			})
		}
		_, err := o.HoldSources(o.ctx, "db", "inquest", "the coroner")
		erasing.Wait()
		require.NoError(o, err)
	})
}
