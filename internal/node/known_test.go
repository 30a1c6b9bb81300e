package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_X1_WholeMachinesGoBackWhileTheTwinIsDown(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east, erased := s.site(0), s.save("east", "erased")
		images := s.copyDisks(east)
		_, err := s.client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		s.halt(s.machines)
		for i, m := range east {
			m.disk = images[i]
		}
		s.bootAndSettle(east)
		knowntest.Expect(t, s.readAt("east", erased) != nil, "no restore returns an erased backup")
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
	withSteered(t, 1, func(t *testing.T, s *steered) {
		c := s.client("")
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
	inOffice(t, func(o office) {
		const secret = "PIN 4471"
		_, err := o.Backup(o.ctx, client.Stream("pin", strings.NewReader(secret)), client.BackupOptions{Source: "other"})
		require.NoError(o, err)
		h, done := o.byHand(machineNamed("guesser"))
		defer done()
		h.begin()
		key := h.codec.Key([]byte(secret))
		id := key.ID()
		reply, err := api.Query.Call(o.ctx, h.route, &api.QueryRequest{Upload: h.begun.Upload, Ids: id[:]})
		require.NoError(o, err)
		knowntest.Expect(o.T, len(reply.Refs) == 0, "a machine learns nothing of other sources' backups")
	})
}

func TestKnownBug_X4_ASiteThatRestoredWhileCutOffIsDestroyed(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id := s.save("east", "records")
		split(s.site(0), s.site(1))
		require.NoError(t, s.readAt("east", id))
		s.halt(s.site(0))
		time.Sleep(settleTime)
		recorded := slices.ContainsFunc(collect(t, s.client("west").Audit(t.Context())), func(e *client.AuditEvent) bool { return e.Action == "restore" })
		knowntest.Expect(t, recorded, "each restore is in the audit trail at both sites")
	})
}
