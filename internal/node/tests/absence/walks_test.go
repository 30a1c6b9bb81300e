package absence_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func (c *packCell) whatWorks() string {
	status, err := c.Client("east").Status(c.T.Context())
	require.NoError(c.T, err)
	return status.Advice.Works
}

// steerWalks has a hook carry the calls that ask a catalog what its backups need.
func (c *packCell) steerWalks(hook func(*nodetest.HeldCall) error) {
	c.Steer(func(h *nodetest.HeldCall) error {
		if strings.HasPrefix(h.Method, "rebuild.reach") {
			return hook(h)
		}
		return h.Send()
	})
}

func TestR16_StatusDoesNotTakeDisksThatOutcountNewMarksForWhole(t *testing.T) {
	withPackCell(t, func(c *packCell) {
		older, walked := c.outcounted(), make(chan struct{})
		c.steerWalks(func(h *nodetest.HeldCall) error { return h.Until(walked) })
		c.standAloneOn(older)
		require.Contains(c.T, c.whatWorks(), "it is not known yet whether all will")
		close(walked)
		time.Sleep(nodetest.SettleTime)
		require.Contains(c.T, c.whatWorks(), "Some backups cannot be restored")

		c.Boot(c.Site(1))
		c.Healthy()
		c.Halt(c.Machines)
		c.BootAndSettle(c.Site(0))
		require.Contains(c.T, c.whatWorks(), "Every backup can be restored")
	})
}

func TestR8_AReplacementWaitsOutALongWalkOfTheCatalogs(t *testing.T) {
	withPackCell(t, func(c *packCell) {
		c.addPacks(1)
		c.Halt(c.Site(1))
		c.steerWalks(func(h *nodetest.HeldCall) error {
			done := make(chan struct{})
			time.AfterFunc(2*requests.TicketLife, func() { close(done) })
			return h.Until(done)
		})
		require.NoError(c.T, c.replaceWest())
	})
}

// Both catalogs hang, and the first to be given up is named.
func TestR8_AReplacementNamesACatalogThatHangs(t *testing.T) {
	withPackCell(t, func(c *packCell) {
		c.Halt(c.Site(1))
		c.Steer(func(h *nodetest.HeldCall) error {
			if from := h.From.Config.Self().CellID(); from == vault.CellID(1) && (h.Method == "rebuild.reach" || h.Method == "rebuild.cycle") {
				return h.Until(nil)
			}
			return h.Send()
		})
		err := c.replaceWest()
		require.ErrorContains(c.T, err, "cell 1 at east cannot show that it has all that backups need")
		require.Regexp(c.T, "cell [01] says at neither site what its backups need", err.Error())
	})
}
