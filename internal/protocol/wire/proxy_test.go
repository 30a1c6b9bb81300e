package wire_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// proxiedBy returns a network in memory, under an environment that has only these two values.
func proxiedBy(t *testing.T, proxy, exceptions string) (*wire.Proxied, *testnet.Memory) {
	for name, value := range map[string]string{"https_proxy": "", "no_proxy": "", "HTTPS_PROXY": proxy, "NO_PROXY": exceptions} {
		t.Setenv(name, value)
	}
	network := new(testnet.Memory)
	return wire.ProxyFromEnvironment(network), network
}

// answerOnce has a proxy answer one request, which it hands over, and then echo.
func answerOnce(t *testing.T, network *testnet.Memory, answer string) <-chan *http.Request {
	listener, err := network.Listen("proxy:3128")
	require.NoError(t, err)
	requests := make(chan *http.Request, 1)
	go func() {
		conn, _ := listener.Accept()
		defer func() { _ = conn.Close() }()
		request, _ := http.ReadRequest(bufio.NewReader(conn))
		requests <- request
		_, _ = io.WriteString(conn, answer)
		_, _ = io.Copy(conn, conn)
	}()
	return requests
}

func TestAProxyIsAskedForATunnelWithItsCredentials(t *testing.T) {
	proxied, network := proxiedBy(t, "ann:p%40ss@proxy:3128", "")
	requests := answerOnce(t, network, "HTTP/1.0 200 Connection established\r\n\r\n")
	conn, err := proxied.Dial(t.Context(), "east-a:7400")
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	request := <-requests
	require.Equal(t, []string{"CONNECT", "east-a:7400", "Basic YW5uOnBAc3M="}, []string{request.Method, request.RequestURI, request.Header.Get("Proxy-Authorization")})
	_, err = io.WriteString(conn, "hello")
	require.NoError(t, err)
	echo, err := io.ReadAll(io.LimitReader(conn, 5))
	require.NoError(t, err)
	require.Equal(t, "hello", string(echo))
}

func TestWhichAddressesAProxyCarries(t *testing.T) {
	none, _ := proxiedBy(t, "", "")
	require.Nil(t, none)
	proxied, _ := proxiedBy(t, "http://proxy:3128", ".inside.example, 10.1.0.0/16")
	for address, want := range map[string]bool{"a.inside.example:7400": false, "10.1.2.3:7400": false, "127.0.0.1:7400": false, "a.example:7400": true, "[fd00::1]:7400": true} {
		require.Equal(t, want, proxied.Carries(address), address)
	}
}

func TestAProxysFailuresAreNamedAndShowNoPassword(t *testing.T) {
	const good = "http://ann:secret@proxy:3128"
	for _, c := range []struct{ proxy, answer, want string }{
		{good, "", "proxy:3128 of HTTPS_PROXY cannot be reached"},
		{good, "HTTP/1.1 407 No\r\n\r\n", "user and password"},
		{good, "HTTP/1.1 403 \x1b[2J\r\n\r\n", "403 Forbidden; it must allow CONNECT"},
		{good, "SSH-2.0-OpenSSH\r\n", "malformed HTTP"},
		{"socks5://ann:secret@proxy:3128", "", "must be like"},
		{"http://ann:secret%zz@proxy:3128", "", "must be like"},
		{"http://ann:secret/x@proxy:3128", "", "must be like"},
		{"ann:secret word@proxy:3128", "", "must be like"},
	} {
		proxied, network := proxiedBy(t, c.proxy, "")
		if c.answer != "" {
			answerOnce(t, network, c.answer)
		}
		_, err := proxied.Dial(t.Context(), "east-a:7400")
		require.ErrorContains(t, err, c.want, c.proxy)
		require.NotContains(t, err.Error(), "secret")
		require.NotErrorIs(t, err, syscall.ECONNREFUSED, "that would say that the node has stopped")
	}
}

func TestADialThroughASilentProxyEndsWithItsContext(t *testing.T) {
	proxied, network := proxiedBy(t, "proxy:3128", "")
	requests := answerOnce(t, network, "HTTP/1.1 2")
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-requests; cancel() }()
	_, err := proxied.Dial(ctx, "east-a:7400")
	require.ErrorContains(t, err, "canceled")
}
