package olddisks_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_X1_WholeMachinesGoBackWhileTheTwinIsDown(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, erased := s.Site(0), s.Save("east", "erased")
		images := s.CopyDisks(east)
		_, err := s.Client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		s.Halt(s.Machines)
		for i, m := range east {
			m.Disk = images[i]
		}
		s.BootAndSettle(east)
		knowntest.Expect(t, s.ReadAt("east", erased) != nil, "no restore returns an erased backup")
	})
}

// frozenWriter stands for a process that is frozen as it enters a write.
type frozenWriter struct {
	entered, thawed chan struct{}
	written         int
}

func (w *frozenWriter) Write(p []byte) (int, error) {
	if w.written == 0 {
		close(w.entered)
		<-w.thawed
	}
	w.written += len(p)
	return len(p), nil
}

func TestKnownBug_X2_ARestoreIsFrozenAfterItsLastCheck(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		c := s.Client("")
		saved, err := c.Backup(t.Context(), client.Stream("record", strings.NewReader("patient 4471")), client.BackupOptions{Source: "s"})
		require.NoError(t, err)
		out, ended := &frozenWriter{entered: make(chan struct{}), thawed: make(chan struct{})}, make(chan error)
		go func() { ended <- c.WriteFile(t.Context(), out, saved.ID, "record", client.ReadOptions{}) }()
		<-out.entered
		_, err = c.Erase(t.Context(), saved.ID)
		require.NoError(t, err)
		close(out.thawed)
		require.ErrorIs(t, <-ended, client.NotFound)
		knowntest.Expect(t, out.written == 0, "no byte is written after an erasure's acknowledgement")
	})
}

func TestKnownBug_X3_AMachineGuessesAnothersShortFile(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const secret = "PIN 4471"
		_, err := o.Backup(o.Ctx, client.Stream("pin", strings.NewReader(secret)), client.BackupOptions{Source: "other"})
		require.NoError(o, err)
		h, done := o.ByHand(nodetest.MachineNamed("guesser"))
		defer done()
		h.Begin()
		key := h.Codec.Key([]byte(secret))
		id := key.ID()
		reply, err := api.Query.Call(o.Ctx, h.Route, &api.QueryRequest{Upload: h.Begun.Upload, Ids: id[:]})
		require.NoError(o, err)
		knowntest.Expect(o.T, len(reply.Refs) == 0, "a machine learns nothing of other sources' backups")
	})
}

func TestKnownBug_X4_ASiteThatRestoredWhileCutOffIsDestroyed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		s.Halt(s.Site(1)) // neither the first site nor the client reaches it
		require.NoError(t, s.ReadAt("east", id))
		s.Halt(s.Site(0))
		s.BootAndSettle(s.Site(1))
		recorded := slices.ContainsFunc(nodetest.Collect(t, s.Client("west").Audit(t.Context())), func(e *client.AuditEvent) bool { return e.Action == "restore" })
		knowntest.Expect(t, recorded, "each restore is in the audit trail at both sites")
	})
}
