package dashboard

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"time"
)

// certificateLife is how long a certificate is served before its files are read again.
const certificateLife = time.Second

// certificate follows a pair of files that may be renewed in place.
type certificate struct {
	file, keyFile string
	logger        *slog.Logger

	mu      sync.Mutex // guards the rest
	pair    *tls.Certificate
	read    time.Time
	failing bool
}

func (c *certificate) load() error {
	c.read = time.Now()
	pair, err := tls.LoadX509KeyPair(c.file, c.keyFile)
	if err == nil {
		c.pair = &pair
	}
	return err
}

// get keeps to the last good pair while the files do not make one, as between the renewal of the two.
func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) >= certificateLife {
		err := c.load()
		if err != nil && !c.failing {
			c.logger.Warn("cannot read the certificate again, so the last one stays in use", "error", err)
		}
		c.failing = err != nil
	}
	return c.pair, nil
}
