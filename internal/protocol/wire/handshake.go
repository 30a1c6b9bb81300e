package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Sessions gives a client the settings for each of its handshakes.
type Sessions interface {
	// Resume returns settings that succeed only by resuming a session at that node, or nil.
	Resume(vault.NodeID) *tls.Config
	// Begin returns the settings for a full handshake.
	Begin(vault.NodeID) *tls.Config
}

func (c *outbound) connect(ctx context.Context) error {
	began := time.Now()
	if err := c.secure(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return errStale
	}
	c.established, c.handshakeTook = true, time.Since(began)
	close(c.dialled)
	return nil
}

// secure resumes a session if it can, and otherwise makes a full handshake on a new connection.
func (c *outbound) secure(ctx context.Context) error {
	config, node := &c.remote.pool.config, c.remote.node
	settings := config.TLS
	if config.Sessions != nil {
		if offer := config.Sessions.Resume(node); offer != nil {
			if refusal, err := c.shakeHands(ctx, offer); refusal == nil {
				return err
			}
		}
		settings = config.Sessions.Begin(node)
	}
	if refusal, err := c.shakeHands(ctx, settings); err != nil {
		return err
	} else if refusal != nil {
		if isAlert(refusal) { // a node judges certificates only after this point
			return fmt.Errorf("%w: it may run an earlier release than %s, and nodes must be upgraded first", c.unreachable(refusal), vault.Release)
		}
		if errors.Is(refusal, vault.Unavailable) {
			return c.unreachable(refusal)
		}
		return strangerError{vault.Errorf(vault.Denied,
			"%s is not a node of the cluster that this configuration is for: %s", c.remote.address, refusal.Error())}
	}
	peer, err := identify(c.tls, config.Identify)
	switch {
	case errors.Is(err, vault.Unavailable):
		return c.unreachable(err)
	case err != nil:
		return vault.Errorf(vault.Denied, "the certificate of %s is refused: %s", c.remote.address, err.Error())
	case !peer.Has(vault.RoleNode):
		return vault.Errorf(vault.Denied, "the certificate of %s is not a node's", c.remote.address)
	case node != 0 && peer.Node != node:
		return c.unreachable(fmt.Errorf("node %d answers there, not node %d", peer.Node, node))
	}
	return nil
}

// shakeHands replaces the connection by a new one. It returns either end's refusal of the other apart from a failure to get that far.
func (c *outbound) shakeHands(ctx context.Context, settings *tls.Config) (refusal, err error) {
	conn, err := c.remote.pool.config.Network.Dial(ctx, c.remote.address)
	if errors.Is(err, syscall.EMFILE) { // that passes, and is no fault of the node's
		return nil, vault.Rekind(vault.Busy, c.unreachable(err))
	} else if err != nil {
		return nil, c.unreachable(err)
	}
	c.mu.Lock()
	c.socket.Conn, c.socket.ahead, c.socket.unread = conn, nil, nil
	closed := c.closed
	c.mu.Unlock()
	if closed {
		_ = conn.Close()
		return nil, errStale
	}
	c.tls = tls.Client(&c.socket, settings)
	if err = c.handshake(); err == nil {
		return nil, nil
	}
	_ = c.socket.flush() // the alert is a courtesy
	_ = conn.Close()
	if _, notTLS := errors.AsType[tls.RecordHeaderError](err); notTLS {
		return nil, strangerError{c.unreachable(err)}
	}
	if isLinkError(err) && !isAlert(err) {
		return nil, c.unreachable(err)
	}
	return err, nil
}

type strangerError struct{ error }

func (e strangerError) Unwrap() error { return e.error }

// Stranger reports whether something other than a node took the connection, as a network's login page does.
func Stranger(err error) bool {
	_, stranger := errors.AsType[strangerError](err)
	return stranger
}

// isLinkError tells a broken connection from a bad certificate.
func isLinkError(err error) bool {
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.ErrClosedPipe)
}

// isAlert reports whether the other end broke off a handshake, and said so.
func isAlert(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error"
}

// accepted is a server's socket as its TLS settings see it. They tell it whose ticket they have opened.
type accepted struct {
	*socket
	resumer **vault.Identity
}

func (a accepted) ResumedBy(client *vault.Identity) { *a.resumer = client }

func (c *inbound) identify() (*vault.Identity, error) {
	if c.resumer != nil && c.tls.ConnectionState().DidResume {
		return c.resumer, nil
	}
	return identify(c.tls, c.server.config.Identify)
}

func identify(conn *tls.Conn, who Identify) (*vault.Identity, error) {
	state := conn.ConnectionState()
	if len(state.PeerCertificates) == 0 || state.DidResume {
		return nil, errors.New("none was presented")
	}
	return who(state.PeerCertificates[0])
}
