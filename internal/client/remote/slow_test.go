package remote

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// thinLink sends so many bytes a second on each connection, and closes each after its life if that is not 0.
type thinLink struct {
	testnet.Memory
	rate int
	life time.Duration
}

type thinConn struct {
	net.Conn
	rate int
}

func (l *thinLink) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.Memory.Dial(ctx, address)
	if err == nil && l.life > 0 {
		time.AfterFunc(l.life, func() { _ = conn.Close() })
	}
	return thinConn{conn, l.rate}, err
}

func (c thinConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[written:min(written+1<<10, len(p))])
		written += n
		time.Sleep(time.Duration(n) * time.Second / time.Duration(c.rate))
	}
	return written, err
}

var takeBytes = wire.NewMethod[api.PutRequest, api.Empty]("test.take", vault.RoleRestore, 1<<20)

// over runs a test in simulated time, with the route of a backup to the east.
func (l *thinLink) over(t *testing.T, test func(t *testing.T, route Route)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the bytes on their way
		route := asBackup(threeNodes(t, l, func(_ *site.Node, server *wire.Server) {
			takeBytes.Handle(server, func(context.Context, *vault.Identity, *api.PutRequest) (*api.Empty, error) {
				return new(api.Empty), nil
			})
		})).At(0)
		test(t, route.With(route.Retry.OverSlowLinks()))
	})
}

func putChunk(ctx context.Context, route Route, bytes int) error {
	transfer := route.Upload(func(int) int { return bytes })
	return route.Do(ctx, func(_ vault.Site, node wire.Caller) error {
		return transfer.Try(ctx, 1, func(ctx context.Context, _ int) error {
			_, err := takeBytes.Call(ctx, node, &api.PutRequest{Sealed: make([]byte, bytes)})
			return err
		})
	})
}

func TestTU2_ADownloadDoesNotWaitForTheTurnsOfUploads(t *testing.T) {
	(&thinLink{rate: 20 << 10}).over(t, func(t *testing.T, route Route) {
		require.NoError(t, putChunk(t.Context(), route, 300<<10))
		require.True(t, route.IsSlow())
		size := func(int) int { return 1 }
		for range 10 {
			go func() {
				_ = route.Upload(size).Try(t.Context(), 1, func(ctx context.Context, _ int) error {
					pace.Sleep(ctx, pieceTime)
					return nil
				})
			}()
		}
		synctest.Wait()
		began := time.Now()
		require.NoError(t, route.Download(size).Try(t.Context(), 1, func(context.Context, int) error { return nil }))
		require.Zero(t, time.Since(began))
	})
}

// silenceAfterCrawl returns how long a call waits for a site that falls silent just after the link was found slow.
func silenceAfterCrawl(t *testing.T, rate int, policy func(RetryPolicy) RetryPolicy) (waited time.Duration) {
	link := &thinLink{rate: rate}
	link.over(t, func(t *testing.T, route Route) {
		require.NoError(t, putChunk(t.Context(), route, 900<<10))
		require.True(t, route.IsSlow())
		defer link.Pause("a:1")()
		defer link.Pause("b:1")()
		began := time.Now()
		require.True(t, vault.Transient(putChunk(t.Context(), route.With(policy(route.Retry)), 1)))
		waited = time.Since(began)
	})
	return waited
}

func TestTU3_AThinLinkDoesNotExplainMinutesOfSilence(t *testing.T) {
	waited := silenceAfterCrawl(t, 200<<10, RetryPolicy.OverSlowLinks)
	require.Greater(t, waited, OverloadPatience)
	require.Less(t, waited, 2*OverloadPatience)
}

func TestKnownBug_TU3_AThinnerLinkStillExplainsMinutesOfSilence(t *testing.T) {
	waited := silenceAfterCrawl(t, 20<<10, RetryPolicy.OverSlowLinks)
	knowntest.Expect(t, waited < 2*OverloadPatience, "a backup leaves a silent site within two minutes")
}

func TestKnownBug_TU4_APromptCallWaitsLongerAfterACrawl(t *testing.T) {
	waited := silenceAfterCrawl(t, 20<<10, func(RetryPolicy) RetryPolicy { return Reading.Prompt() })
	knowntest.Expect(t, waited < 2*readingPatience, "a mount's read fails after about 15 s of an outage")
}

func TestTU5_AChunkThatCannotCrossIsGivenUpOnceNoOthersDo(t *testing.T) {
	for _, othersFor := range []time.Duration{0, 2 * MostPatience} {
		(&thinLink{rate: 12 << 10, life: 5 * time.Second}).over(t, func(t *testing.T, route Route) {
			ctx, cancel := context.WithTimeout(t.Context(), othersFor+MostPatience+time.Minute)
			defer cancel()
			began := time.Now()
			go func() {
				for pace.Sleep(ctx, 10*time.Second) {
					if time.Since(began) < othersFor {
						_ = putChunk(ctx, route, 1<<10)
					} else {
						_ = reach(t, route) // as a lease's renewal would
					}
				}
			}()
			err := putChunk(ctx, route, 200<<10)
			require.NoError(t, ctx.Err())
			require.ErrorIs(t, err, vault.Unavailable)
			require.Greater(t, time.Since(began), othersFor+MostPatience-time.Minute)
		})
	}
}
