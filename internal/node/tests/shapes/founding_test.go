package shapes_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// One site opens while the other is still comparing itself with it.
func TestABackupBegunAsTheClusterIsFoundedSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		var backups sync.WaitGroup
		for i := range 40 {
			own := c.Client(nodetest.SiteNames[i%2])
			backups.Go(func() {
				_, err := own.Backup(t.Context(), nodetest.Noise(uint64(i), 9<<10), client.BackupOptions{Source: fmt.Sprint("source-", i)})
				assert.NoError(t, err)
			})
			time.Sleep(time.Millisecond)
		}
		backups.Wait()
	})
}
