//go:build unix

package access_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Only a change crosses the link, or only its audit entry, and then the first site is destroyed.
func TestAChangeAndItsEntryOutliveTheFirstSiteTogether(t *testing.T) {
	for crosses, lost := range map[string]func(*nodetest.HeldCall) bool{
		"the change": func(h *nodetest.HeldCall) bool { return h.Method == "twin.relay" },
		"the entry": func(h *nodetest.HeldCall) bool {
			return strings.HasPrefix(h.Method, "settings.") || slices.Contains([]string{"leaderless.map", "cases.merge", "enrol.log"}, h.Method)
		},
	} {
		t.Run(crosses, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, west := t.Context(), s.Client("west")
				s.Save("east", "ward")
				interrupt := func(action string, change func(context.Context, *client.Client) error) {
					var logged atomic.Bool
					s.Steer(func(h *nodetest.HeldCall) error {
						if logged.Load() && lost(h) {
							return vault.Unavailable
						}
						command, _ := h.Request.(interface{ GetRequest() *requests.Request })
						if command != nil && len(command.GetRequest().GetEvents()) > 0 && h.Method != "settings.fetch" {
							logged.Store(true)
						}
						return h.Send()
					})
					brief, cancel := context.WithTimeout(ctx, 10*time.Second)
					defer cancel()
					err := change(brief, s.Client("east")) // the listings show what became of it
					require.True(t, logged.Load(), "%s: %v", action, err)
					loseEast(s)
					require.Equal(t, 1, s.Recorded("east", action), action)
				}

				interrupt("hold", func(ctx context.Context, c *client.Client) error {
					_, err := c.HoldSources(ctx, "ward", "matter", "court order")
					return err
				})
				holds, err := west.SourceHolds(ctx)
				require.NoError(t, err)
				require.Len(t, holds, 1)

				interrupt("case open", func(ctx context.Context, c *client.Client) error {
					_, err := c.OpenCaseAllowing(ctx, client.AnyMayBeAbsent, "DSR", []string{"chart"}, []string{"*"}, time.Time{})
					return err
				})
				open, err := west.Case(ctx, "DSR")
				require.NoError(t, err)

				interrupt("case close", func(ctx context.Context, c *client.Client) error { return c.CloseCase(ctx, open) })
				export, err := west.ExportCase(ctx, open)
				require.NoError(t, err)
				require.Equal(t, "closed", export.State)

				interrupt("credential-issue", func(ctx context.Context, c *client.Client) error {
					_, err := c.Issue(ctx, []client.Grant{{Name: "reader", Roles: client.RoleRestore}})
					return err
				})

				s.Halt(s.Machines)
				s.Boot(s.Machines)
				s.Healthy()
				for _, action := range []string{"hold", "case open", "case close", "credential-issue"} {
					require.Equal(t, 1, s.Recorded("west", action), "%s, after a restart", action)
				}
				_, err = s.Client("").VerifyAudit(ctx, nil)
				require.NoError(t, err)
			})
		})
	}
}

// The first site logs an issue, the twin copies its entry, and the first site is on old disks when the client tries again.
func TestN72_AnIssueThatIsRepeatedOnOldDisksIsRecordedOnce(t *testing.T) {
	for name, grant := range map[string]client.Grant{
		"at both sites": {Name: "reader", Roles: client.RoleRestore},
		"for recovery":  {Name: "ward", Roles: client.RoleSource, Source: "ward", Recovery: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				s.Save("east", "ward")
				rollBack := s.Snapshot(s.Site(0))
				var logged atomic.Bool
				s.Steer(func(h *nodetest.HeldCall) error {
					if h.Method != "enrol.log" {
						return h.Send()
					}
					if h.Request.(*enrol.Command).Issues && h.Send() == nil {
						logged.Store(true)
					}
					return h.Until(nil)
				})
				east, issued := s.Client("east"), make(chan error, 1)
				go func() {
					_, err := east.Issue(t.Context(), []client.Grant{grant})
					issued <- err
				}()
				s.Await("the first site has logged the issue", logged.Load)
				require.Equal(t, 1, s.Recorded("west", "credential-issue"))

				rollBack()
				s.Steer(nil)
				s.Boot(s.Site(0))
				require.NoError(t, <-issued)
				s.Healthy()
				for _, siteName := range []string{"east", "west"} {
					require.Equal(t, 1, s.Recorded(siteName, "credential-issue"), siteName)
				}
			})
		})
	}
}
