package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// impatientDump fails as a database does, if a socket's worth of its output is not read within a minute.
type impatientDump struct {
	*strings.Reader
	drained time.Time
	since   int
}

func (d *impatientDump) Read(into []byte) (int, error) {
	const pipeBytes, socketBytes = 64 << 10, 512 << 10
	if time.Since(d.drained) > time.Minute {
		return 0, errors.New("the server has dropped the dump")
	}
	n, err := d.Reader.Read(into[:min(len(into), pipeBytes)])
	if d.since += n; d.since >= socketBytes {
		d.drained, d.since = time.Now(), 0
	}
	return n, err
}

func TestZ13_ADumpIsReadSteadilyHoweverSlowlyItIsSent(t *testing.T) {
	data := randomText(1, 120<<20)
	for name, c := range map[string]struct {
		limit   int64
		putTime time.Duration
	}{
		"a limit of 128 KiB/s": {limit: 128 << 10},
		"a limit of 64 KiB/s":  {limit: 64 << 10},
		"a slow link":          {putTime: 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, link := newGateway(t, 64<<10), make(chan struct{}, 1)
				g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
					if method == api.Put.Name {
						link <- struct{}{}
						time.Sleep(c.putTime)
						<-link
					}
					return serve()
				}
				job := g.job()
				job.StreamName, job.BytesPerSecond = "dump", c.limit
				job.Stream = func() (io.Reader, error) {
					return &impatientDump{Reader: strings.NewReader(data), drained: time.Now()}, nil
				}
				_, err := Run(t.Context(), job)
				require.NoError(t, err)
				require.True(t, g.files()["dump"] == data)
			})
		})
	}
}

func TestReadingAheadIsBoundedAndKeepsOrderAndErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, broken := randomText(2, aheadBytes+1<<20), errors.New("broken")
		stream := strings.NewReader(data)
		s := newSteadyReader(io.MultiReader(stream, iotest.ErrReader(broken)))
		var running sync.WaitGroup
		running.Go(s.keepReading)
		defer running.Wait()
		defer s.end()

		time.Sleep(3*time.Hour + aheadEvery/2)
		synctest.Wait()
		require.InDelta(t, aheadBytes*3/4, len(data)-stream.Len(), aheadBytes/4)
		start := make([]byte, aheadBytes-1<<20)
		_, err := io.ReadFull(s, start)
		require.NoError(t, err)
		time.Sleep(time.Hour)
		synctest.Wait()
		require.Zero(t, stream.Len())
		rest, err := io.ReadAll(s)
		require.ErrorIs(t, err, broken)
		require.True(t, string(slices.Concat(start, rest)) == data)
	})
}
