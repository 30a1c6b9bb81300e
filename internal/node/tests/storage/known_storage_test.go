//go:build unix

package storage_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_S16_TwoNodesAreDownAtEachSite(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		// A large backup finds most chunks through their packs' tables, so these are small ones.
		duplicates := duplicatesWithTwoDownAtEachSite(o, func(data []byte) {
			for piece := range slices.Chunk(data, 48<<10) {
				o.Save(client.Stream("piece", bytes.NewReader(piece)), client.BackupOptions{Source: "second"})
			}
		})
		knowntest.Expect(o.T, duplicates == 0, "every chunk is kept once")
	})
}
