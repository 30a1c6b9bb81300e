//go:build unix

package node_test

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func TestR16_ARecoveryCredentialThatHasEndedStaysSo(t *testing.T) {
	const life = 2 * time.Minute
	// Each is called before the credential ends, and returns what makes east forget that.
	forgettings := map[string]func(*steered) func(){
		"old disks, and the twin never heard": func(s *steered) func() {
			rollBack := s.snapshot(s.site(0))
			s.halt(s.site(1))
			return func() {
				rollBack()
				s.boot(s.site(0))
				time.Sleep(settleTime)
			}
		},
		"images of whole machines": func(s *steered) func() {
			var images []*disktest.Disk
			for _, m := range s.site(0) {
				images = append(images, m.disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return func() {
				s.putBack(s.site(0), images)
				s.boot(s.site(0))
				s.healthy()
			}
		},
		"a new site, and the twin never heard": func(s *steered) func() {
			s.snapshot(s.site(1)) // it copies the record
			s.steer(func(h *heldCall) error {
				if h.toCell && h.method == "enrol.log" && h.request.(*enrol.Command).Copied {
					return vault.Unavailable
				}
				return h.send()
			})
			return func() { s.replaceEast(&client.Reshaping{Lost: true, WholeSite: true}) }
		},
	}
	for name, prepare := range forgettings {
		for _, ending := range []string{"expired", "revoked"} {
			t.Run(name+"/"+ending, func(t *testing.T) {
				withSteered(t, 1, func(t *testing.T, s *steered) {
					ctx, admin, id := t.Context(), s.client("east"), s.save("east", "web")
					issued, err := admin.Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: life}})
					require.NoError(t, err)
					read := func() error {
						cfg := *issued[0]
						cfg.Map = s.secrets.Map
						holder, err := client.New(&cfg, client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.network})
						require.NoError(t, err)
						defer holder.Close()
						return holder.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil)
					}
					forget := prepare(s)
					require.NoError(t, read(), "a restart alone does not end it")
					if ending == "expired" {
						time.Sleep(life + 5*time.Second)
					} else {
						_, err = admin.RevokeRecovery(ctx, "web")
						require.NoError(t, err)
					}
					require.ErrorIs(t, read(), client.Denied)
					forget()
					require.ErrorIs(t, read(), client.Denied, "once east has forgotten")
				})
			})
		}
	}
}
