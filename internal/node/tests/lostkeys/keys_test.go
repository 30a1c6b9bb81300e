//go:build unix

package lostkeys_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// hideKeys returns what has a site's holders answer as if they had lost every shard that they have stored so far.
// each sees every call before it is sent.
func hideKeys(c nodetest.TwoSites, at vault.Site, each func(*nodetest.HeldCall)) (lose func()) {
	var (
		mu           sync.Mutex
		stored, lost = map[string]bool{}, map[string]bool{}
	)
	c.Steer(func(call *nodetest.HeldCall) error {
		each(call)
		blob, isBlob := call.Request.(*keys.Blob)
		if !isBlob || !slices.ContainsFunc(c.At(at), func(m *nodetest.Machine) bool { return m.Config.Self().NodeID() == call.Node }) {
			return call.Send()
		}
		mu.Lock()
		hidden := false
		switch call.Method {
		case "keys.store":
			for raw := range slices.Chunk(blob.Items, keys.SlotSize) {
				slot, err := keys.ParseSlot(raw)
				assert.NoError(c.T, err)
				stored[string(binary.BigEndian.AppendUint64(slot.Backup[:], slot.Secret))] = true
			}
		case "keys.fetch":
			hidden = lost[string(blob.Items)]
		}
		mu.Unlock()
		if hidden {
			return vault.Errorf(vault.Unavailable, "the disk is lost")
		}
		return call.Send()
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(lost, stored)
	}
}

// loseKeysBefore holds up the first call that matches, while a site loses its shards.
func loseKeysBefore(c nodetest.TwoSites, at vault.Site, delay time.Duration, matches func(*nodetest.HeldCall) bool) (happened *atomic.Bool) {
	var lose func()
	happened = new(atomic.Bool)
	lose = hideKeys(c, at, func(call *nodetest.HeldCall) {
		if matches(call) && happened.CompareAndSwap(false, true) {
			lose()
			time.Sleep(delay)
		}
	})
	return happened
}

func atEachSite(t *testing.T, test func(t *testing.T, c nodetest.TwoSites, at vault.Site)) {
	for at, name := range nodetest.SiteNames {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) { test(t, c, vault.Site(at)) })
		})
	}
}

func TestV1_NoBackupIsAcknowledgedWithoutItsKeyAtBothSites(t *testing.T) {
	for kind, input := range map[string]func() client.Input{"small": nodetest.Rota, "stream": func() client.Input { return nodetest.Noise(1, nodetest.ParkedBytes) }} {
		t.Run(kind, func(t *testing.T) {
			atEachSite(t, func(t *testing.T, c nodetest.TwoSites, at vault.Site) {
				loseKeysBefore(c, at, 3*time.Second, nodetest.AsksForADecision) // longer than word of a backup counts
				_, err := c.Client("east").Backup(c.Ctx, input(), client.BackupOptions{Source: "db"})
				require.ErrorIs(t, err, client.Unknown)
				require.ErrorContains(t, err, nodetest.SiteNames[at]+" cannot read its key")
			})
		})
	}
}

func TestV1_ARedactionSwapsInNoCopyThatHasLostItsKey(t *testing.T) {
	atEachSite(t, func(t *testing.T, c nodetest.TwoSites, at vault.Site) {
		saved, err := c.Client("east").Backup(c.Ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		lost := loseKeysBefore(c, at, 0, nodetest.AsksForADecision) // the leader would cancel a redaction that lingered
		_, _, err = c.Client("east").Redact(c.Ctx, saved.ID, []string{"notes"})
		require.NoError(t, err)
		require.True(t, lost.Load())
		require.Equal(t, map[string]string{"": "", "rota": "text"}, nodetest.ContentsOf(t, c.Client(nodetest.SiteNames[at]), c.Saved("east")[0]))
	})
}

func TestV1_AParkedBackupIsCommittedOnlyWithItsKeyAtTheTwin(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		id := c.ParkNoise("east", "db", 1)
		lost := loseKeysBefore(c, nodetest.West, 0, func(call *nodetest.HeldCall) bool { return strings.HasPrefix(call.Method, "claim.") })
		c.Heal()
		require.True(t, lost.Load())
		c.Restores("west", id, 1)
	})
}

func TestQ8_AParkedBackupThatDoesNotFitHoldsUpNoOtherAndTakesNoKeySlots(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		before, large, after := c.ParkNoise("east", "db", 1), c.ParkNoise("east", "db", 2), c.ParkNoise("east", "db", 3)
		var tooMuch refset.Set
		c.ViewCurrent(c.At(nodetest.East)[0], func(r rsm.Reader) { tooMuch, _ = catalog.Union(catalog.GetParked(r, large).EncodedRefs(r)) })
		var wraps atomic.Int32
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "keys.wrap" && bytes.Contains(call.Request.(*keys.Blob).Items, large[:]) {
				wraps.Add(1)
			}
			if call.Method != "rebuild.take" {
				return call.Send()
			}
			asked, err := refset.Decode(call.Request.(*rebuild.Page).Items)
			if assert.NoError(t, err) && asked.Without(tooMuch).Len() < asked.Len() {
				return vault.Errorf(vault.Full, "there is no room")
			}
			return call.Send()
		})
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		time.Sleep(time.Minute)
		require.Equal(t, []client.BackupID{before, after}, c.Saved("west"))
		require.Zero(t, wraps.Load())
	})
}
