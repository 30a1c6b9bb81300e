package archives

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// An import begins in the middle of a closing, which does not wait for it, and its client dies as soon as the backup is committed.
func TestR31_ACaseDoesNotCloseOverAnImportWhoseClientDies(t *testing.T) {
	for name, searching := range map[string]bool{"after its first search": true, "before its last step": false} {
		t.Run(name, func(t *testing.T) {
			withSites(t, 1, func(o office, c nodetest.TwoSites) { importDuringClosing(o, c, searching) })
		})
	}
}

func importDuringClosing(o office, c nodetest.TwoSites, searching bool) {
	var dir string
	o.elsewhere(func(there office) {
		there.Save(nodetest.Rota(), from("ward"))
		dir, _ = there.written("jan", false)
	})
	o.Save(nodetest.Text("dump"), from("ward"))
	open, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, "DSR", []string{"notes"}, []string{"ward"}, time.Time{})
	require.NoError(o, err)

	dying, imported := o, make(chan error)
	ctx, die := context.WithCancel(o.Ctx)
	defer die()
	dying.Ctx = ctx
	admitted, admit := context.WithCancel(o.Ctx)
	defer admit()
	begin := sync.OnceFunc(func() { time.AfterFunc(time.Second/10, func() { imported <- errOf(dying.tryImport(dir)) }) })
	awaitImport := func() {
		begin()
		<-admitted.Done()
	}
	c.Steer(func(h *nodetest.HeldCall) error {
		command, _ := h.Request.(*cases.Command)
		switch told, _ := h.Request.(*cases.ReopenRequest); {
		case told.GetRemoved() != 0: // after the commit
			die()
			return vault.Errorf(vault.Unavailable, "lost")
		case told != nil:
			defer time.Sleep(5 * time.Second) // a closing that does not wait ends meanwhile
			defer admit()
		case searching && h.Method == "cases.review":
			defer awaitImport()
		case command.GetCase().GetClosed() != 0:
			awaitImport()
		}
		return h.Send()
	})
	closing := o.CloseCase(o.Ctx, open)
	require.Error(o, <-imported)
	c.Steer(nil)

	require.Equal(o, []string{"notes"}, nodetest.Found(o.Office, "notes", "ward"))
	now, err := o.Case(o.Ctx, "DSR")
	require.NoError(o, err)
	require.Equal(o, "open", now.State())
	require.ErrorIs(o, closing, client.Failed)
}
