package expiry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func saveToKeep(s *nodetest.Steered, siteName string, keep time.Duration) client.BackupID {
	options := client.BackupOptions{Source: "mail", Keep: client.Span{Duration: keep}}
	saved, err := s.Client(siteName).Backup(s.T.Context(), nodetest.Text("box"), options)
	require.NoError(s.T, err)
	return saved.ID
}

func TestR13_NothingExpiresUntilTheSitesHaveBeenInTouchAsLongAsTheyWereApart(t *testing.T) {
	const apart = 5 * time.Minute
	cut := func(s *nodetest.Steered) { nodetest.Split(s.Site(0), s.Site(1)) }
	heal := func(s *nodetest.Steered) { nodetest.Join(s.Site(0), s.Site(1)) }
	for name, fault := range map[string]struct{ begin, end func(*nodetest.Steered) }{
		"a cut": {cut, heal},
		"the home is down": {
			func(s *nodetest.Steered) { s.Halt(s.Site(0)) },
			func(s *nodetest.Steered) { s.Boot(s.Site(0)) },
		},
		"a cut that ends in a power cut, and fast clocks": {cut, func(s *nodetest.Steered) {
			s.Halt(s.Machines)
			s.Skew(s.Machines, 48*time.Hour)
			s.Boot(s.Machines)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, admin := t.Context(), s.Client("")
				evidence, other := saveToKeep(s, "east", 30*time.Second), saveToKeep(s, "east", 30*time.Second)
				fault.begin(s)
				time.Sleep(apart)
				fault.end(s)
				s.Healthy()

				time.Sleep(apart - time.Minute)
				done, err := admin.CleanUp(ctx)
				require.NoError(t, err)
				require.EqualValues(t, 2, done.PutOff)
				require.InDelta(t, time.Minute.Seconds(), done.PutOffFor.Seconds(), 30)
				_, err = admin.Hold(ctx, evidence, "court", "order")
				require.NoError(t, err)
				require.NoError(t, s.ReadAt("west", other))

				time.Sleep(2 * time.Minute)
				require.ErrorIs(t, s.ReadAt("west", other), client.NotFound, "it expires by itself")
				require.NoError(t, s.ReadAt("west", evidence))
			})
		})
	}
}

func TestR17_APolicyExpiresNothingJustAfterACut(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.SetPolicy(time.Minute, 0)
		ids := []client.BackupID{s.Save("east", "mail"), s.Save("east", "mail"), s.Save("east", "mail")}
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(5 * time.Minute)
		nodetest.Join(s.Site(0), s.Site(1))
		s.Healthy()
		done, err := s.Client("").CleanUp(t.Context())
		require.NoError(t, err)
		require.NotZero(t, done.PutOff)
		require.Len(t, s.ListedAt(1), len(ids))
		time.Sleep(7 * time.Minute)
		require.Len(t, s.ListedAt(1), len(ids)-int(done.PutOff))
	})
}

func TestR13_CleanupWaitsOutAShortPause(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := saveToKeep(s, "east", 10*time.Second)
		time.Sleep(5 * time.Second)
		s.Halt(s.Site(1))
		time.Sleep(10 * time.Second)
		s.Boot(s.Site(1))
		s.Healthy()
		time.Sleep(6 * time.Second)
		require.NoError(t, s.ReadAt("east", id))
		done, err := s.Client("").CleanUp(t.Context())
		require.NoError(t, err)
		require.Zero(t, done.PutOff)
		require.ErrorIs(t, s.ReadAt("east", id), client.NotFound)
	})
}

// A change of policy that waits out the pause has both sites tick several times a second, if its delay is short.
func TestF46_ThePauseRunsAtFullSpeedWhileAPolicyChangeWaits(t *testing.T) {
	t.Parallel()
	const apart = 30 * time.Second
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "mail")
		parted := time.Now()
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(apart)
		nodetest.Join(s.Site(0), s.Site(1))
		s.Healthy()
		s.SetPolicy(time.Hour, 0)
		require.WithinRange(t, time.Now(), parted.Add(2*apart), parted.Add(3*apart))
	})
}
