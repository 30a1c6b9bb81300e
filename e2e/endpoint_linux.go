package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

// S3 is a cluster with an endpoint's credential, and a key for every bucket.
type S3 struct {
	*Cluster
	EndpointConfig string
	EndpointCache  string
	Key            client.S3Key
}

// WithS3 issues both, as docs/s3.md says.
func (c *Cluster) WithS3() *S3 {
	s := &S3{Cluster: c, EndpointConfig: filepath.Join(c.T.TempDir(), "s3.json"), EndpointCache: c.T.TempDir()}
	c.OK("credential", "issue", "s3-east-1", "--role", "source", "--source", "s3:*", "--out", s.EndpointConfig)
	c.JSON(&s.Key, "s3-key", "issue", "tester", "--bucket", "*")
	return s
}

// Endpoint is a running lockvault-s3.
type Endpoint struct {
	Address string
	process *exec.Cmd
}

// Start runs an endpoint on loopback until the test ends.
func (s *S3) Start(flags ...string) *Endpoint {
	e := &Endpoint{Address: fmt.Sprint("127.0.0.1:", FreePorts(s.T, 1))}
	e.process = exec.Command(S3Binary(s.T), append([]string{"--config", s.EndpointConfig, "--listen", e.Address}, flags...)...)
	e.process.Env = append(os.Environ(), "XDG_CACHE_HOME="+s.EndpointCache)
	e.process.Stderr, e.process.SysProcAttr = s.T.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(s.T, e.process.Start())
	s.T.Cleanup(e.Kill)
	Eventually(s.T, "the endpoint to listen", func() bool {
		conn, err := net.Dial("tcp", e.Address)
		return err == nil && conn.Close() == nil
	})
	return e
}

// PID returns that of the endpoint's process.
func (e *Endpoint) PID() int { return e.process.Process.Pid }

// Kill ends the endpoint at once.
func (e *Endpoint) Kill() {
	_ = e.process.Process.Kill()
	_ = e.process.Wait()
}

// Recipes starts an endpoint with TLS, whose certificate it puts in a folder. It returns the code blocks of docs/s3-clients.md
// by their headings, with the examples' names replaced by that endpoint's. The block before the first heading is under "".
func (s *S3) Recipes(dir string) map[string][]string {
	certFile, keyFile := certify(s.T, dir)
	_, port, _ := net.SplitHostPort(s.Start("--tls-cert", certFile, "--tls-key", keyFile).Address)
	page, err := os.ReadFile("../../docs/s3-clients.md")
	require.NoError(s.T, err)
	names := strings.NewReplacer("s3.example.org:9000", "localhost:"+port, "/etc/ssl/s3-ca.crt", certFile,
		"YOUR-ACCESS-KEY", s.Key.AccessKey, "YOUR-SECRET-KEY", s.Key.SecretKey)
	blocks, heading := map[string][]string{}, ""
	for _, match := range regexp.MustCompile("(?s)\n## ([^\n]+)|```[a-z]+\n(.*?)```").FindAllStringSubmatch(names.Replace(string(page)), -1) {
		if match[1] != "" {
			heading = match[1]
		} else {
			blocks[heading] = append(blocks[heading], match[2])
		}
	}
	blocks[""][0] += "export AWS_EC2_METADATA_DISABLED=true\n"
	return blocks
}

// certify writes a certificate for loopback that is its own authority, and its key.
func certify(t testing.TB, dir string) (certFile, keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "localhost"}, DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certFile, keyFile = filepath.Join(dir, "s3.crt"), filepath.Join(dir, "s3.key")
	require.NoError(t, os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644))
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	return certFile, keyFile
}
