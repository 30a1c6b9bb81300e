//go:build unix

package access_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// loseEast destroys the first site, and has it start empty.
func loseEast(s *nodetest.Steered) {
	s.Halt(s.Site(0))
	for _, m := range s.Site(0) {
		m.Disk = disktest.New()
	}
	s.Steer(nil)
	s.Boot(s.Site(0))
	s.Healthy()
}

func TestARestoreAndARefusalAreInTheTrailThoughTheirSiteIsLostAtOnce(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		for action, do := range map[string]func(client.BackupID){
			"restore": func(id client.BackupID) { require.NoError(t, s.ReadAt("east", id)) },
			"release": func(id client.BackupID) {
				_, err := s.Client("east").Release(t.Context(), id, "none", "a slip")
				require.ErrorIs(t, err, client.NotFound)
			},
		} {
			id := s.Save("east", action)
			time.Sleep(2 * time.Second)
			s.Steer(func(h *nodetest.HeldCall) error {
				if h.Method == "twin.relay" {
					time.Sleep(400 * time.Millisecond) // a long link
				}
				return h.Send()
			})
			do(id)
			loseEast(s)
			events := nodetest.Collect(t, s.Client("").Audit(t.Context()))
			require.NotEmpty(t, events)
			require.Equal(t, action, events[len(events)-1].Action)
		}
	})
}

// holdBackTheTrail makes the trail's copy lag.
func holdBackTheTrail(h *nodetest.HeldCall) error {
	if command, ok := h.Request.(*catalog.Command); ok && len(command.GetBatch().GetCommands()) > 0 && command.GetBatch().Commands[0].GetMirror() != nil {
		return vault.Unavailable
	}
	return h.Send()
}

func TestAnExpiryIsInTheTrailThoughItsHomeIsLostAtOnce(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Steer(holdBackTheTrail)
		saved, err := s.Client("east").Backup(t.Context(), nodetest.Text("chart"), client.BackupOptions{Source: "ward", Keep: client.Span{Duration: 3 * time.Second}})
		require.NoError(t, err)
		s.Await("the twin has let it expire", func() (gone bool) {
			s.View(s.Site(1)[0], func(r rsm.Reader) { gone = catalog.WasRemoved(r, saved.ID) })
			return gone
		})
		loseEast(s)
		require.Equal(t, 1, s.Recorded("east", "expire"))
	})
}

func TestTheTrailNamesEachMachineThatIsInvited(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		var grants []client.Grant
		for i := range 250 {
			grants = append(grants, client.Grant{Name: fmt.Sprint("laptop-", i), Roles: client.RoleSource})
		}
		_, err := o.Invite(o.Ctx, grants, time.Hour)
		require.NoError(o, err)
		var trail strings.Builder
		for _, event := range nodetest.Collect(o.T, o.Audit(o.Ctx)) {
			trail.WriteString(event.Detail)
		}
		for _, grant := range grants {
			require.Contains(o, trail.String(), fmt.Sprintf("%q (", grant.Name))
		}
	})
}

func TestAnExportIsValidOnlyAsBothSitesSignedIt(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "ward"})
		o.Opened("DSR-1", "chart")
		require.NoError(o, o.AddToCase(o.Ctx, "DSR-1", id))
		_, err := o.Erase(o.Ctx, id)
		require.NoError(o, err)
		open, err := o.Case(o.Ctx, "DSR-1")
		require.NoError(o, err)
		export, err := o.ExportCase(o.Ctx, open)
		require.NoError(o, err)
		require.Len(o, export.Receipts, 1)
		file, err := json.Marshal(export)
		require.NoError(o, err)
		cfg, err := o.Cluster.Secrets.Client(nodetest.MachineNamed("any"))
		require.NoError(o, err)
		verify := func(edit func(*receipt.Export)) error {
			e, err := receipt.ParseExport(file)
			require.NoError(o, err)
			edit(e)
			_, err = e.Verify(cfg.Trust)
			return err
		}
		require.NoError(o, verify(func(*receipt.Export) {}))
		for name, edit := range map[string]func(*receipt.Export){
			"reference":     func(e *receipt.Export) { e.Reference = "DSR-2" },
			"state":         func(e *receipt.Export) { e.State = "closed" },
			"sources":       func(e *receipt.Export) { e.Sources = nil },
			"opener":        func(e *receipt.Export) { e.OpenedBy = "dave" },
			"received":      func(e *receipt.Export) { e.Received = e.Deadline },
			"deadline":      func(e *receipt.Export) { e.Deadline = e.Deadline.Add(time.Hour) },
			"closed":        func(e *receipt.Export) { e.Closed = &e.Received },
			"retained":      func(e *receipt.Export) { e.RetainedUntil = &e.Received },
			"date":          func(e *receipt.Export) { e.ExportedAt = e.Deadline },
			"no receipt":    func(e *receipt.Export) { e.Receipts = nil },
			"other receipt": func(e *receipt.Export) { e.Receipts[0].Backup[15]++ },
			"one signature": func(e *receipt.Export) { e.Signatures[1] = e.Signatures[0] },
		} {
			require.ErrorContains(o, verify(edit), "not valid", name)
		}

		other := o.Save(nodetest.Text("other"), client.BackupOptions{Source: "desk"})
		_, err = o.Erase(o.Ctx, other)
		require.NoError(o, err)
		open.Backups = append(open.Backups, other)
		_, err = o.ExportCase(o.Ctx, open)
		require.ErrorIs(o, err, client.Invalid, "another erasure is no part of the case")
	})
}

func TestARestoreAtASiteThatIsCutOffIsRecordedAtTheOtherIfTheClientReachesThat(t *testing.T) {
	for name, since := range map[string]time.Duration{"just now": 0, "long ago": time.Minute} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				id := s.Save("east", "records")
				require.NoError(t, s.ReadAt("east", id))
				require.Equal(t, 1, s.Recorded("west", "restore"), "with the link whole")
				nodetest.Split(s.Site(0), s.Site(1))
				time.Sleep(since)
				require.NoError(t, s.ReadAt("east", id))
				s.Halt(s.Site(0))
				time.Sleep(nodetest.SettleTime)
				require.Equal(t, 2, s.Recorded("west", "restore"))
			})
		})
	}
}
