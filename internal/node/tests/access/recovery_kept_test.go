//go:build unix

package access_test

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// recoverer saves a backup of a source, and returns what restores it with a recovery credential from east.
func recoverer(t *testing.T, s *nodetest.Steered, source string, life time.Duration) (read func() error) {
	return recovererOf(t, s, source, s.Save("east", source), life)
}

func recovererOf(t *testing.T, s *nodetest.Steered, source string, id client.BackupID, life time.Duration) (read func() error) {
	issued, err := s.Client("east").Issue(t.Context(), []client.Grant{{Name: source, Roles: client.RoleSource, Recovery: life}})
	require.NoError(t, err)
	return func() error {
		cfg := *issued[0]
		cfg.Map = s.Secrets.Map
		holder, err := client.New(&cfg, client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer holder.Close()
		return holder.WriteTar(t.Context(), io.Discard, id, client.ReadOptions{}, nil)
	}
}

func TestR16_OldDisksEndOnlyTheRecoveryCredentialsThatHadEnded(t *testing.T) {
	const life = 5 * time.Minute
	for name, twinDown := range map[string]bool{"with the twin": false, "alone": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				older, olderRevoked := recoverer(t, s, "web", life), recoverer(t, s, "mail", life)
				db, wiki := s.Save("east", "db"), s.Save("east", "wiki-1")
				rollBack := s.Snapshot(s.Site(0))
				if twinDown {
					s.Halt(s.Site(1))
				}
				newer, newerRevoked := recovererOf(t, s, "db", db, time.Hour), recovererOf(t, s, "wiki-1", wiki, time.Hour)
				for _, name := range []string{"mail", "wiki-1"} {
					_, err := s.Client("east").RevokeRecovery(t.Context(), name)
					require.NoError(t, err)
				}
				time.Sleep(life / 2)
				rollBack()
				s.BootAndSettle(s.Site(0))

				require.NoError(t, older())
				require.NoError(t, newer())
				require.ErrorIs(t, olderRevoked(), client.Denied)
				require.ErrorIs(t, newerRevoked(), client.Denied)
				time.Sleep(life / 2)
				require.ErrorIs(t, older(), client.Denied, "old disks give no time back")
				require.NoError(t, newer())
			})
		})
	}
}

func TestR16_NodesThatMissedARevocationDoNotPutItsCredentialBack(t *testing.T) {
	// Nodes that stop at once have seen no more than the old disks.
	for _, stopAfter := range []time.Duration{0, time.Minute} {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			good := recoverer(t, s, "web", time.Hour)
			issued, err := s.Client("east").Issue(t.Context(), []client.Grant{{Name: "mail", Roles: client.RoleSource, Recovery: time.Hour}})
			require.NoError(t, err)
			east := s.Site(0)
			missed := east[:2]
			old := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
			for i, image := range s.CopyDisks(east) {
				old.Images[east[i]] = image
			}
			s.Halt(s.Site(1))
			time.Sleep(stopAfter)
			s.Halt(missed)
			_, err = s.Client("east").RevokeRecovery(t.Context(), "mail")
			require.NoError(t, err)
			s.Halt(east[2:])
			old.PutBack(east)

			// Those that know are slow to put it back.
			told := make(chan struct{})
			delay := sync.OnceFunc(func() { time.AfterFunc(4*time.Second, func() { close(told) }) })
			s.Steer(func(h *nodetest.HeldCall) error {
				if h.Method == "enrol.first" && !slices.Contains(missed, h.From) {
					delay()
					return h.Until(told)
				}
				return h.Send()
			})
			s.Boot(east)
			pool, node := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: issued[0].ClientTLS(), Identify: pki.Identify}), missed[0].Config.Self()
			defer pool.Close()
			s.Await("a node that missed the revocation has heard of it", func() bool {
				_, err := api.GetMap.Call(t.Context(), pool.At(node.Address, node.NodeID()), new(api.GetMapRequest))
				require.Error(t, err)
				return errors.Is(err, client.Denied)
			})
			require.NoError(t, good())
		})
	}
}
