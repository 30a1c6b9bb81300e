package storage_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// laptop is a client's machine, with a backup under way whose input has yet to end.
type laptop struct {
	*nodetest.Process
	input *io.PipeWriter
	ended chan error

	mu    sync.Mutex
	conns []net.Conn
}

func (l *laptop) Dial(ctx context.Context, address string) (net.Conn, error) {
	if l.Dead.Load() {
		return nil, net.ErrClosed
	}
	conn, err := l.Process.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = append(l.conns, conn)
	return laptopConn{conn, l}, nil
}

type laptopConn struct {
	net.Conn
	of *laptop
}

// Close is not heard of while the laptop is muted.
func (c laptopConn) Close() error {
	go func() {
		c.of.WaitWhileMuted()
		_ = c.Conn.Close()
	}()
	return nil
}

// hangUp closes its connections, and makes no more until it is revived.
func (l *laptop) hangUp() {
	l.Dead.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
}

func (l *laptop) finish() error {
	_ = l.input.Close()
	return <-l.ended
}

func startLaptop(c *nodetest.Cluster) *laptop {
	l := &laptop{Process: &nodetest.Process{Network: &c.Network}, ended: make(chan error, 1)}
	var stream io.Reader
	stream, l.input = io.Pipe()
	own := c.ClientOn(nodetest.SiteNames[0], l)
	go func() {
		_, err := own.Backup(c.T.Context(), client.Stream("data", stream), client.BackupOptions{Source: "laptop"})
		l.ended <- err
	}()
	_, err := l.input.Write(nodetest.NoiseBytes(1, 40<<10))
	require.NoError(c.T, err)
	time.Sleep(5 * time.Second)
	return l
}

func withLaptop(t *testing.T, test func(t *testing.T, c *nodetest.Cluster, l *laptop)) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{UploadTimeout: time.Duration(site.DefaultSettings().UploadTimeout)})
		defer c.Close()
		require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		test(t, c, startLaptop(c))
	})
}

func TestR7_AKilledClientHoldsCleanupUpForAboutAMinute(t *testing.T) {
	withLaptop(t, func(t *testing.T, c *nodetest.Cluster, l *laptop) {
		l.hangUp()
		began := time.Now()
		_, err := c.Client("").GC(t.Context())
		require.NoError(t, err)
		t.Log("cleanup took", time.Since(began))
		assert.Less(t, time.Since(began), 90*time.Second)
		l.Dead.Store(false)
		assert.ErrorContains(t, l.finish(), "no backup was made")
	})
}

// In a flood, a live client can go unheard for over a minute.
func TestR7_AClientThatIsLostInACrowdKeepsItsUpload(t *testing.T) {
	withLaptop(t, func(t *testing.T, c *nodetest.Cluster, l *laptop) {
		others := c.Client(nodetest.SiteNames[0])
		rest, more := io.Pipe()
		var backups sync.WaitGroup
		for i := range 300 {
			backups.Go(func() {
				_, err := others.Backup(t.Context(), client.Stream("data", io.MultiReader(strings.NewReader("x"), rest)), client.BackupOptions{Source: fmt.Sprint("source-", i)})
				assert.NoError(t, err)
			})
		}
		l.hangUp()
		time.Sleep(80 * time.Second)
		l.Dead.Store(false)
		assert.NoError(t, l.finish())
		_ = more.Close()
		backups.Wait()
	})
}

func TestR7_AClientThatComesBackKeepsItsUpload(t *testing.T) {
	for name, absence := range map[string]func(*laptop){
		"slow to read": func(*laptop) { time.Sleep(time.Minute) },
		"asleep": func(l *laptop) {
			defer l.Mute()()
			time.Sleep(130 * time.Second)
		},
		"hung up": func(l *laptop) {
			l.hangUp()
			time.Sleep(50 * time.Second)
			l.Dead.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withLaptop(t, func(t *testing.T, _ *nodetest.Cluster, l *laptop) {
				absence(l)
				time.Sleep(30 * time.Second)
				assert.NoError(t, l.finish())
			})
		})
	}
}

func TestChunksThatWereBeingStoredAtAHangUpAreNotSentAgain(t *testing.T) {
	withLaptop(t, func(t *testing.T, c *nodetest.Cluster, l *laptop) {
		data := nodetest.NoiseBytes(2, 1<<20)
		c.Ail(&nodetest.Ailment{Sync: time.Second})
		_, err := l.input.Write(data)
		require.NoError(t, err)
		require.NoError(t, l.input.Close())
		time.Sleep(time.Second / 2)
		l.hangUp()
		c.Ail(nil)
		time.Sleep(10 * time.Second)

		again, err := c.Client(nodetest.SiteNames[0]).Backup(t.Context(), client.Stream("data", bytes.NewReader(data)), client.BackupOptions{Source: "again"})
		require.NoError(t, err)
		require.Less(t, int(again.NewBytes), len(data)/10)
		require.Error(t, l.finish())
	})
}
