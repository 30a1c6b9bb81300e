package wire

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpproxy"
)

// ProxyPatience replaces DefaultPatience behind a proxy, where a dial takes several round trips and a lookup of the proxy's own.
const ProxyPatience = 3 * time.Second

// maxProxyReply bounds a proxy's status line and headers.
const maxProxyReply = 64 << 10

var proxyPorts = map[string]string{"http": "80", "https": "443"}

// errBadProxy does not show the value, which may hold a password.
var errBadProxy = errors.New("HTTPS_PROXY must be like http://HOST:PORT or https://USER:PASSWORD@HOST:PORT, with a password's special characters percent-encoded")

// Proxied is a Network whose connections are tunnels that an HTTP proxy makes on CONNECT. TLS runs inside them,
// so the proxy sees only addresses and sizes. It is for clients: nodes always dial each other directly.
type Proxied struct {
	Network
	proxyFor func(*url.URL) (*url.URL, error)
}

// ProxyFromEnvironment returns a network that obeys HTTPS_PROXY and NO_PROXY, or nil if no proxy is named.
// As in other Go programs, loopback addresses are always dialled directly.
func ProxyFromEnvironment(direct Network) *Proxied {
	config := httpproxy.FromEnvironment()
	if config.HTTPSProxy == "" {
		return nil
	}
	if always := (&Proxied{proxyFor: (&httpproxy.Config{HTTPSProxy: config.HTTPSProxy}).ProxyFunc()}); !always.Carries("node:1") {
		config.HTTPSProxy = "malformed://value" // the library would take it for none
	}
	return &Proxied{direct, config.ProxyFunc()}
}

// Carries reports whether connections to an address go through the proxy.
func (p *Proxied) Carries(address string) bool { return p.proxy(address) != nil }

func (p *Proxied) proxy(address string) *url.URL {
	proxy, _ := p.proxyFor(&url.URL{Scheme: "https", Host: address}) // it fails only for plain HTTP
	return proxy
}

// Dial implements Network. Its errors wrap none of the proxy's, so that a proxy which refuses connections is not taken for a stopped node.
func (p *Proxied) Dial(ctx context.Context, address string) (net.Conn, error) {
	proxy := p.proxy(address)
	if proxy == nil {
		return p.Network.Dial(ctx, address)
	}
	// An unescaped "/", "?" or "#" in a password ends the host early, and what passes for the host is then a secret.
	if proxyPorts[proxy.Scheme] == "" || proxy.Hostname() == "" || len(proxy.Path) > 1 || proxy.RawQuery+proxy.Fragment != "" {
		return nil, errBadProxy
	}
	at := net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), proxyPorts[proxy.Scheme]))
	if via, asked := ctx.Value(viaKey{}).(*atomic.Pointer[string]); asked {
		via.Store(&at)
	}
	conn, err := p.Network.Dial(ctx, at)
	if err != nil {
		return nil, fmt.Errorf("the proxy %s of HTTPS_PROXY cannot be reached: %s", at, err.Error())
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	opened, err := openTunnel(conn, proxy, address)
	if !keep() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("the proxy %s of HTTPS_PROXY made no connection: %s", at, err.Error())
	}
	return tunnel{opened}, nil
}

// viaKey is that of a dial's context under which Proxied notes the proxy's address, for the errors that come later.
type viaKey struct{}

// blameProxy adds to the account of a silence the proxy that may be its cause, if there is one. The caller holds mu.
func (c *outbound) blameProxy(silence string) error {
	switch via := c.via.Load(); {
	case via == nil:
		return errors.New(silence)
	case c.socket.Conn == nil:
		return fmt.Errorf("the proxy %s of HTTPS_PROXY does not answer, or cannot reach it", *via)
	default:
		return fmt.Errorf("%s, through the proxy %s of HTTPS_PROXY", silence, *via)
	}
}

// tunnel hides the type of the connection to the proxy, whose round trip is not the node's.
type tunnel struct{ net.Conn }

func openTunnel(conn net.Conn, proxy *url.URL, address string) (net.Conn, error) {
	if proxy.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: proxy.Hostname()})
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {"lockvault"}}}
	if user := proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	// A node says nothing before the client does, so the buffer takes none of its bytes.
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyReply)), request) //nolint:bodyclose // The body is the tunnel.
	switch {
	case err != nil:
		return nil, err
	case reply.StatusCode == http.StatusProxyAuthRequired || reply.StatusCode == http.StatusUnauthorized:
		return nil, errors.New("it wants a valid user and password, as in HTTPS_PROXY=http://USER:PASSWORD@HOST:PORT")
	case reply.StatusCode/100 != 2:
		return nil, fmt.Errorf("it answered %d %s; it must allow CONNECT to the nodes' ports, or NO_PROXY must list them",
			reply.StatusCode, http.StatusText(reply.StatusCode))
	}
	return conn, nil
}
