//go:build unix

package changes_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// lateCopy is a client whose first try at a change is held up in its network, while the later ones get through.
type lateCopy struct {
	*client.Client
	s       *nodetest.Steered
	network *nodetest.Jam
}

// late jams the client's connections once its next ticket is on its way back, so that what they hold is the change itself.
func late(s *nodetest.Steered, siteName string) *lateCopy {
	return lateAs(s, siteName, vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
}

func lateAs(s *nodetest.Steered, siteName string, who vault.Identity) *lateCopy {
	l := &lateCopy{s: s, network: &nodetest.Jam{Network: &s.Network}}
	config, err := s.Secrets.Client(who)
	require.NoError(s.T, err)
	l.Client, err = client.New(config, client.Options{Site: siteName, Cache: client.NoCache{}, Network: l.network})
	require.NoError(s.T, err)
	s.Clients = append(s.Clients, l.Client)
	var once sync.Once
	s.Steer(func(h *nodetest.HeldCall) error {
		if h.Method == "twin.ticket" {
			defer once.Do(l.network.Begin)
		}
		return h.Send()
	})
	return l
}

// arrive delivers the copy, which must make a node call a method.
func (l *lateCopy) arrive(method string) {
	var seen atomic.Bool
	l.s.Steer(func(h *nodetest.HeldCall) error {
		if h.Method == method {
			seen.Store(true)
		}
		return h.Send()
	})
	l.network.Clear()
	time.Sleep(5 * time.Second)
	require.True(l.s.T, seen.Load(), "the change was not what was held up")
}

// resend returns what makes the call later, whatever has become of its caller.
func resend(h *nodetest.HeldCall) func() error {
	request := proto.Clone(h.Request.(proto.Message)).(wire.Message)
	return func() error {
		return h.To.Call(context.Background(), wire.Spec{Name: h.Method}, request, new(api.Empty))
	}
}

func TestR18_ARefusedErasureStaysRefusedThoughItsHomeGoesBack(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, east, id := t.Context(), s.Site(0), s.Save("east", "records")
				_, err := s.Client("").Lock(ctx, id, client.Span{Duration: 20 * time.Second})
				require.NoError(t, err)
				rollBack := s.Snapshot(east)

				officer := late(s, "west")
				_, err = officer.Erase(ctx, id)
				require.ErrorIs(t, err, client.Locked)
				rollBack()
				for _, m := range east {
					if disks == "empty" {
						m.Disk = disktest.New()
					}
				}
				s.Boot(east)
				s.Healthy()
				time.Sleep(requests.TicketLife / 2) // the lock ends, and the ticket would not have
				officer.arrive("twin.change")
				require.NoError(t, s.ReadAt("west", id), "the erasure that was refused has been carried out")
				_, err = officer.Erase(ctx, id)
				require.NoError(t, err, "only its ticket stood in the copy's way")
			})
		})
	}
}

// No node or disk fails here, and each copy is only seconds late.
func TestR18_ALateCopyUndoesNoLaterChange(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, other, id := t.Context(), s.Client(""), s.Save("east", "laptop")

		clerk := late(s, "east")
		_, err := clerk.ReleaseSources(ctx, "laptop", "matter", "tidying up")
		require.ErrorIs(t, err, client.NotFound)
		_, err = other.HoldSources(ctx, "laptop", "matter", "court order")
		require.NoError(t, err)
		clerk.arrive("settings.fetch")
		_, err = other.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked, "a release that exited 4 has lifted a hold that was placed afterwards")

		clerk = late(s, "west")
		require.NoError(t, clerk.SetQuota(ctx, client.Quota{Sources: "laptop", Bytes: 1 << 10}))
		require.NoError(t, other.SetQuota(ctx, client.Quota{Sources: "laptop"}))
		clerk.arrive("records.prepare")
		quotas, err := other.Quotas(ctx)
		require.NoError(t, err)
		require.Empty(t, quotas, "a quota that was removed is back")

		for _, grant := range []client.Grant{{Name: "desk", Roles: client.RoleSource}, {Name: "web", Roles: client.RoleSource, Recovery: time.Hour}} {
			revoke := (*client.Client).Revoke
			if grant.Recovery != 0 {
				revoke = (*client.Client).RevokeRecovery
			}
			_, err = s.Client("east").Issue(ctx, []client.Grant{grant})
			require.NoError(t, err)
			clerk = late(s, "east")
			_, err = revoke(clerk.Client, ctx, grant.Name)
			require.NoError(t, err)
			_, err = s.Client("east").Issue(ctx, []client.Grant{grant})
			require.NoError(t, err)
			clerk.arrive("enrol.find")
			listed, err := other.Credentials(ctx, grant.Name)
			require.NoError(t, err)
			require.Len(t, listed, 2)
			require.ElementsMatch(t, []string{"revoked", "enrolled"}, []string{listed[0].State, listed[1].State})
		}
	})
}

func TestR18_ARefusedClosingOfACaseStaysRefused(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, officer := t.Context(), s.Client("")
		saved, err := officer.Backup(ctx, nodetest.Text("chart"), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		_, err = officer.Hold(ctx, saved.ID, "matter", "court order")
		require.NoError(t, err)
		open, err := officer.OpenCase(ctx, "DSR", []string{"chart"}, []string{"*"}, time.Time{})
		require.NoError(t, err)

		clerk := late(s, "east")
		require.ErrorIs(t, clerk.CloseCase(ctx, open), client.Locked)
		_, err = officer.Release(ctx, saved.ID, "matter", "settled")
		require.NoError(t, err)
		_, err = officer.Erase(ctx, saved.ID)
		require.NoError(t, err)
		clerk.arrive("cases.merge")
		now, err := officer.Case(ctx, "DSR")
		require.NoError(t, err)
		require.Zero(t, now.Closed, "the closing that exited 3 has been carried out")
	})
}

// The client hears nothing, and cannot withdraw its requests either.
func TestR18_AnUnknownOutcomeIsSettledOnceItsTicketHasPerished(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id, officer := t.Context(), s.Save("east", "records"), s.Client("")
		var held []func() error
		var mu sync.Mutex
		s.Steer(func(h *nodetest.HeldCall) error {
			command, _ := h.Request.(*settings.Command)
			if command.GetRequest() == nil && h.Method != "records.change" && h.Method != "twin.change" && h.Method != "twin.withdraw" {
				return h.Send()
			}
			mu.Lock()
			defer mu.Unlock()
			if h.Method != "twin.withdraw" {
				held = append(held, resend(h))
			}
			return vault.Errorf(vault.Unknown, "the call is held up")
		})
		_, err := officer.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unknown)
		require.ErrorIs(t, officer.SetQuota(ctx, client.Quota{Sources: "records", Bytes: 1}), client.Unknown)
		mu.Lock()
		quota := held[len(held)-1]
		mu.Unlock()
		_, err = officer.HoldSources(ctx, "records", "matter", "a change to the map")
		require.ErrorIs(t, err, client.Unknown)
		s.Steer(nil)
		time.Sleep(3 * time.Minute)
		for _, send := range []func() error{held[0], quota, held[len(held)-1]} {
			require.ErrorIs(t, send(), vault.Stale)
		}
		require.NoError(t, s.ReadAt("west", id))
		quotas, err := officer.Quotas(ctx)
		require.NoError(t, err)
		require.Empty(t, quotas)
	})
}

// cutJam is a jam that also takes no new connections once it has begun.
type cutJam struct {
	nodetest.Jam
	cut atomic.Bool
}

func (c *cutJam) Dial(ctx context.Context, address string) (net.Conn, error) {
	if c.cut.Load() {
		return nil, syscall.ECONNREFUSED
	}
	return c.Jam.Dial(ctx, address)
}

// reading is an empty stream, or a folder of one file, that does something as it is read.
type reading struct {
	nodetest.Archive
	do func()
}

func (r reading) Read([]byte) (int, error) {
	r.do()
	return 0, io.EOF
}

func (r reading) Open(path string) (io.ReaderAt, error) {
	r.do()
	return r.Archive.Open(path)
}

func TestR18_ACommitLastsAsLongAsItsClientWaitsAndNoLonger(t *testing.T) {
	inputs := map[string]func(reading) client.Input{
		"small": func(r reading) client.Input { return client.FromFS(r) },
		"large": func(r reading) client.Input { return client.Stream("dump", r) },
	}
	for name, input := range inputs {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, network := t.Context(), &cutJam{Jam: nodetest.Jam{Network: &s.Network}}
				_, err := s.ClientOn("east", network).Backup(ctx, input(reading{nodetest.Archive{Files: 1, FileBytes: 10}, sync.OnceFunc(func() {
					network.cut.Store(true)
					network.Begin()
				})}), client.BackupOptions{Source: "late", AllowEmpty: true})
				require.ErrorIs(t, err, client.Unknown)
				// A node drops a connection that is silent for a ticket's life, so this one perishes as at a restart.
				rig, _ := s.Rigs.Load(s.Site(0)[0])
				_, err = (*rig.(*nodetest.SteeringRig).Log.Load()).Propose(ctx, rsm.Requests, requests.ToVoid(1))
				require.NoError(t, err)
				network.Clear()
				time.Sleep(10 * time.Second)
				require.Empty(t, s.ListedAt(1), "a backup was made under a ticket that had perished")

				for _, delay := range []func(){func() { time.Sleep(2 * requests.TicketLife) }, func() { s.Snapshot(s.Site(0)) }} {
					_, err = s.Client("east").Backup(ctx, input(reading{nodetest.Archive{Files: 1, FileBytes: 10}, sync.OnceFunc(delay)}), client.BackupOptions{Source: fmt.Sprint(time.Now().Unix()), AllowEmpty: true})
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestR18_AClientThatStillWaitsTakesANewTicket(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		var restarted atomic.Bool
		s.Steer(func(h *nodetest.HeldCall) error {
			err := h.Send()
			if h.Method == "twin.ticket" && restarted.CompareAndSwap(false, true) {
				s.Snapshot(s.Site(0))
			}
			return err
		})
		_, err := s.Client("west").Erase(t.Context(), id)
		require.NoError(t, err)
	})
}

// The node that was asked repeats its command, and the client knows of no second try.
func TestR18_AChangeIsNotRefusedForItsOwnEffectThoughItsJudgeForgetsIt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, west := t.Context(), s.Client("west")
		s.Save("east", "laptop")
		rollBack := s.Snapshot(s.Site(0))
		var once sync.Once
		s.Steer(func(h *nodetest.HeldCall) (err error) {
			if command, _ := h.Request.(*settings.Command); command.GetRequest() != nil {
				once.Do(func() {
					err = resend(h)()
					s.Await("the twin has the map", func() bool { holds, _ := s.Client("west").SourceHolds(ctx); return len(holds) == 1 })
					rollBack()
					s.Boot(s.Site(0))
					s.Healthy()
				})
			}
			return cmp.Or(err, h.Send())
		})
		_, err := west.HoldSources(ctx, "laptop", "matter", "court order")
		if client.KindOf(err) == client.OneSite { // west took it alone while east was down
			for _, at := range nodetest.SiteNames {
				s.Await(at+" has the hold", func() bool { holds, _ := s.Client(at).SourceHolds(ctx); return len(holds) == 1 })
			}
		} else if err != nil {
			require.Equal(t, client.Unknown, client.KindOf(err), "the hold stands, and the client was told: %v", err)
		}
	})
}

// Of exit 8: "No backup was made or changed."
func TestR18_ADeniedRepeatDoesNotHideAnErasure(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, id := t.Context(), s.Client(""), s.Save("east", "records")
		issued, err := admin.Issue(ctx, []client.Grant{{Name: "officer", Roles: client.RoleCompliance}})
		require.NoError(t, err)
		officer, err := client.New(issued[0], client.Options{Site: "west", Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		s.Clients = append(s.Clients, officer)

		s.Steer(func(h *nodetest.HeldCall) error {
			err := h.Send()
			if h.Method != "twin.change" {
				return err
			}
			if _, err := admin.Revoke(ctx, "officer"); err != nil {
				t.Error(err)
			}
			return vault.Errorf(vault.Unknown, "the home's answer is lost")
		})
		_, err = officer.Erase(ctx, id)
		require.ErrorIs(t, s.ReadAt("east", id), client.NotFound)
		require.Equal(t, client.Unknown, client.KindOf(err), "the backup is erased, and the client was told: %v", err)
	})
}

func TestR18_AForbiddenChangeIsDeniedThoughItsFirstTryGotNoAnswer(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		for _, who := range []vault.Identity{{Name: "auditor", Roles: vault.RoleAuditor}, nodetest.MachineNamed("records")} {
			_, err := lateAs(s, "east", who).HoldSources(t.Context(), "*", "court", "an order")
			require.Equal(t, client.Denied, client.KindOf(err), "%v", err)
			_, err = lateAs(s, "east", who).Revoke(t.Context(), "tester")
			require.Equal(t, client.Denied, client.KindOf(err), "%v", err)
		}
	})
}
