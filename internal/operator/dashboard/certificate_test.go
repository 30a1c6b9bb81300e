package dashboard

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func selfSigned(t *testing.T, name string) (certificatePEM, keyPEM []byte) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

func TestARenewedCertificateIsServedOnceBothFilesAreThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &certificate{file: t.TempDir() + "/cert", keyFile: t.TempDir() + "/key", logger: slog.New(slog.DiscardHandler)}
		servedAfter := func(path string, content []byte) string {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			time.Sleep(certificateLife)
			pair, err := c.get(nil)
			require.NoError(t, err)
			return pair.Leaf.Subject.CommonName
		}
		oldCertificate, oldKey := selfSigned(t, "old")
		newCertificate, newKey := selfSigned(t, "new")
		require.NoError(t, os.WriteFile(c.file, oldCertificate, 0o600))
		require.Equal(t, "old", servedAfter(c.keyFile, oldKey))
		require.Equal(t, "old", servedAfter(c.file, newCertificate))
		require.Equal(t, "new", servedAfter(c.keyFile, newKey))
	})
}
