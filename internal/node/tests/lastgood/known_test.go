package lastgood_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_F414_NoBackupOfOneWindowsPathExpiresBeforeTheUpgradeIsFinished(t *testing.T) {
	unfinished := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.LineLevel - 1) }
	nodetest.WithSteeredMap(t, 1, unfinished, func(t *testing.T, s *nodetest.Steered) {
		c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
		expiring := func(source, path string) int {
			h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(nodetest.MachineNamed(source))
			defer done()
			for night := range 3 {
				time.Sleep(time.Second)
				h.Begin()
				manifest := &api.Manifest{Paths: [][]byte{[]byte(path)}, Coverage: &api.Coverage{TopBytes: uint32(len(path))}}
				c.Must(h.Commit(manifest, nodetest.FileOf("chart", 0, nodetest.WholeChunk(h.Put(fmt.Append(nil, "night ", night))))))
			}
			return len(expiringAt(c, nodetest.East, source))
		}
		require.Positive(t, expiring("unix", "/data"))
		knowntest.Expect(t, expiring("windows", `C:\Data`) > 0, "a policy expires the old backups of one Windows path")
	})
}
