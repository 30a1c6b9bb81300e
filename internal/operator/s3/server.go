// Package s3 serves a cluster's buckets over Amazon's S3 protocol.
//
// versitygw parses requests, checks signatures and writes answers. This package is its back end, and asks the cluster
// about everything else: it keeps nothing between requests but the secrets of keys, which never change.
// So any number of endpoints give the same answers. A 503 says that nothing has changed, and a 500 that something may have.
package s3

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/client/objects"
)

const (
	// Region is the only one that an endpoint serves.
	Region = "us-east-1"

	maxConnections = 16 << 10
	maxParts       = 10_000
	// longestSilence is how long a connection may carry nothing while the endpoint waits to read or write.
	longestSilence = 2 * time.Minute
)

// Config is what an endpoint needs.
type Config struct {
	Store  *objects.Store
	Logger *slog.Logger

	Address string
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// Domain follows a bucket's name in a host's, as in BUCKET.DOMAIN.
	Domain string
	// Listening is called once requests are taken.
	Listening func([]net.Addr)
}

// Serve answers requests until ctx ends, and then gives those that are under way a few seconds.
func Serve(ctx context.Context, config Config) error {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	// The library insists on a root user. Nobody learns this one's key.
	root := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	accounts := &accounts{IAMService: auth.NewIAMServiceSingle(auth.Account{Access: root.Access}), life: life, store: config.Store}
	var server *s3api.S3ApiServer
	stopped := make(chan error, 1)
	server, err := s3api.New(newEndpoint(life, config), root, Region, accounts, nil, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithMpMaxParts(maxParts), s3api.WithHostStyle(config.Domain),
		s3api.WithConcurrencyLimiter(maxConnections, maxConnections), s3api.WithWrapListener(config.wrap),
		s3api.WithMiddleware("/", endLastDownload), s3api.WithMiddleware("/", noteRoute), s3api.WithMiddleware("/", restoreKeys),
		s3api.WithMiddleware("/", admitUnsized), s3api.WithMiddleware("/", demandLastChunk), s3api.WithMiddleware("/", mendAttributesDate),
		s3api.WithOnListenAddrs(func(addresses []net.Addr) {
			context.AfterFunc(ctx, func() { stopped <- server.ShutDown() })
			config.Listening(addresses)
		}))
	if err != nil {
		return err
	}
	if err := server.ServeMultiPort([]string{config.Address}); ctx.Err() == nil {
		return err
	}
	return <-stopped
}

func (c Config) wrap(l net.Listener) net.Listener {
	l = impatientListener{l, semaphore.NewWeighted(maxLingering)}
	if c.TLS == nil {
		return l
	}
	return tls.NewListener(l, c.TLS)
}

// impatientListener's connections fail after longestSilence, so that a dead client holds no upload, lease or memory for good.
type impatientListener struct {
	net.Listener
	lingering *semaphore.Weighted
}

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return impatientConn{&leasedConn{TCPConn: conn.(*net.TCPConn), lingering: l.lingering}}, nil
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Read(into []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(longestSilence)) // if it fails, so does the read
	n, err := c.Conn.Read(into)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.Close() // or the library sends a 500, which the client may take for the answer to its next request
	}
	return n, err
}

func (c impatientConn) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(longestSilence))
	return c.Conn.Write(data)
}

// accounts gives the library the secret with which to check a signature. Whether the key is still in force, and what it
// may do, is asked of the cluster for each request: see endpoint.request.
type accounts struct {
	auth.IAMService
	life    context.Context
	store   *objects.Store
	secrets sync.Map // by access key
}

func (a *accounts) GetUserAccount(accessKey string) (auth.Account, error) {
	secret, known := a.secrets.Load(accessKey)
	if !known {
		session, err := a.store.Open(a.life, accessKey, "")
		if err != nil {
			return auth.Account{}, answerTo(err)
		}
		if session == nil {
			return auth.Account{}, auth.ErrNoSuchUser
		}
		secret = session.Key.SecretKey
		a.secrets.Store(session.Key.AccessKey, secret)
	}
	// The role only tells the library to leave all decisions to the back end. Its calls for administrators are not served.
	return auth.Account{Access: accessKey, Secret: secret.(string), Role: auth.RoleAdmin}, nil
}
