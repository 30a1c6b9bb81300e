package olddisks_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// startApart starts machines that are down, with the link cut.
func startApart(s *nodetest.Steered, machines []*nodetest.Machine) {
	s.Prepare(machines)
	nodetest.Split(s.Site(0), s.Site(1))
	s.Run(machines)
	time.Sleep(nodetest.SettleTime)
}

// anySite has several clients without a site, since each asks either first.
var anySite = []string{"east", "west", "", "", "", "", "", "", "", ""}

func TestR16_ImagesOfAnAbandonedHistoryOutcountNoBackupAndNoErasure(t *testing.T) {
	for name, c := range map[string]struct{ twinRestarts, erases bool }{
		"a backup": {}, "a backup, and the twin restarts": {twinRestarts: true},
		"an erasure": {erases: true}, "an erasure, and the twin restarts": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, east, west := t.Context(), s.Site(0), s.Site(1)
				source, newest := "records", s.Save("east", "notes")
				erased := s.Save("east", "notes")
				later := abandonMore(s)
				if c.erases {
					source = "notes"
					_, err := s.Client("").Erase(ctx, erased)
					require.NoError(t, err)
				} else {
					newest = s.Save("east", source)
				}
				time.Sleep(nodetest.SettleTime)
				starting := east
				if s.PutBack(east, later); c.twinRestarts {
					s.Halt(west)
					starting = s.Machines
				}
				startApart(s, starting)
				for _, site := range anySite {
					if latest, err := s.Client(site).Resolve(ctx, client.Latest, source); err == nil {
						require.Equal(t, newest, latest, site)
					} else {
						require.ErrorIs(t, err, client.Unavailable, site)
					}
				}
				require.NoError(t, s.ReadAt("west", newest), "a restore by ID needs no listing")

				nodetest.Join(east, west)
				for _, site := range nodetest.SiteNames {
					s.Await("the histories have met at "+site, func() bool {
						latest, err := s.Client(site).Resolve(ctx, client.Latest, source)
						return err == nil && latest == newest
					})
				}
			})
		})
	}
}

// Whichever message of a change is the last to cross the link, neither site lacks what the other calls confirmed.
func TestR16_SitesThatRestartApartInTheMiddleOfAChangeBothList(t *testing.T) {
	for _, change := range []string{"backup", "erasure", "redaction"} {
		for messages := 1; messages <= 6; messages++ { // each call and its answer
			t.Run(fmt.Sprint(change, " ", messages), func(t *testing.T) {
				t.Parallel()
				nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
					ctx, options := t.Context(), client.BackupOptions{Source: "records"}
					earlier, err := s.Client("east").Backup(ctx, nodetest.Rota(), options)
					require.NoError(t, err)
					kept := s.Save("west", "records")
					time.Sleep(nodetest.SettleTime)
					var crossed atomic.Int32
					cut := vault.Errorf(vault.Unknown, "the link is cut")
					s.Steer(func(h *nodetest.HeldCall) error {
						if h.Method != "twin.relay" && h.Method != "twin.shred" {
							return h.Send()
						}
						answer := int(crossed.Add(2))
						if answer-1 > messages {
							return cut
						}
						if err := h.Send(); answer <= messages {
							return err
						}
						return cut
					})
					switch admin := s.Client("east"); change { // it may end in any way
					case "backup":
						_, _ = admin.Backup(ctx, nodetest.Text("rota"), options)
					case "erasure":
						_, _ = admin.Erase(ctx, earlier.ID)
					default:
						_, _, _ = admin.Redact(ctx, earlier.ID, []string{"notes"})
					}
					require.Positive(t, crossed.Load())
					s.Halt(s.Machines)
					s.Steer(nil)
					startApart(s, s.Machines)
					for at, site := range nodetest.SiteNames {
						require.True(t, slices.ContainsFunc(s.ListedAt(at), func(b *client.Listing) bool { return b.ID == kept }), site)
					}
					for _, site := range anySite {
						_, err := s.Client(site).Resolve(ctx, client.Latest, "records")
						require.NoError(t, err, site)
					}
				})
			})
		}
	}
}
