//go:build unix

package access_test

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
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// liveImages copies the disks of machines that go on running.
func liveImages(machines []*nodetest.Machine) (images []*disktest.Disk) {
	for _, m := range machines {
		images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return images
}

func TestR16_ARecoveryCredentialThatHasEndedStaysSo(t *testing.T) {
	const life = 2 * time.Minute
	// Each is called before the credential ends, and returns what makes east forget that.
	forgettings := map[string]func(*nodetest.Steered) func(){
		"old disks, and the twin never heard": func(s *nodetest.Steered) func() {
			old := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
			for i, image := range liveImages(s.Site(0)) {
				old.Images[s.Site(0)[i]] = image
			}
			s.Halt(s.Site(1))
			return func() {
				s.Halt(s.Site(0))
				old.PutBack(s.Site(0))
				s.BootAndSettle(s.Site(0))
			}
		},
		"images of whole machines": func(s *nodetest.Steered) func() {
			images := liveImages(s.Site(0))
			return func() {
				s.PutBack(s.Site(0), images)
				s.Boot(s.Site(0))
				s.Healthy()
			}
		},
		"images of whole machines, and the twin never heard": func(s *nodetest.Steered) func() {
			images := liveImages(s.Site(0))
			s.Halt(s.Site(1))
			return func() {
				s.PutBack(s.Site(0), images)
				s.BootAndSettle(s.Site(0))
			}
		},
		"a new site, and the twin never heard": func(s *nodetest.Steered) func() {
			s.Snapshot(s.Site(1)) // it copies the record
			s.Steer(func(h *nodetest.HeldCall) error {
				if h.ToCell && h.Method == "enrol.log" && h.Request.(*enrol.Command).Copied {
					return vault.Unavailable
				}
				return h.Send()
			})
			return func() { s.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true}) }
		},
	}
	for name, prepare := range forgettings {
		for _, ending := range []string{"expired", "revoked"} {
			t.Run(name+"/"+ending, func(t *testing.T) {
				nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
					ctx, admin, id := t.Context(), s.Client("east"), s.Save("east", "web")
					issued, err := admin.Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: life}})
					require.NoError(t, err)
					read := func() error {
						cfg := *issued[0]
						cfg.Map = s.Secrets.Map
						holder, err := client.New(&cfg, client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
						require.NoError(t, err)
						defer holder.Close()
						return holder.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil)
					}
					forget := prepare(s)
					require.NoError(t, read())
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
