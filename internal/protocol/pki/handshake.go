package pki

import (
	"crypto/tls"
	"crypto/x509"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// postQuantum keeps recorded traffic, which holds backups' keys, from a quantum computer.
const postQuantum = tls.SecP256r1MLKEM768

var (
	fullExchanges    = []tls.CurveID{postQuantum}
	resumedExchanges = []tls.CurveID{tls.CurveP256}
)

// ServerTLS returns settings that accept connections with a certificate that is never renewed. Nodes use a Renewer.
func (t *Trust) ServerTLS(own *Credential) *tls.Config {
	config := t.serverTLS(func() int64 { return 0 })
	config.Certificates = []tls.Certificate{*own.forTLS()}
	return config
}

// ClientTLS returns the settings for dialling any node of the cluster, by one who does not know its date.
func (t *Trust) ClientTLS(own *Credential) *tls.Config { return t.ClientTLSAt(own, 0) }

// ClientTLSAt is ClientTLS that refuses working certificates which ended before a date of the cluster's.
func (t *Trust) ClientTLSAt(own *Credential, date int64) *tls.Config {
	config := t.clientTLS(func() int64 { return date }, func(int64) {})
	config.Certificates = []tls.Certificate{*own.forTLS()}
	return config
}

func (t *Trust) serverTLS(date func() int64) *tls.Config {
	config := baseTLS(fullExchanges, vault.Protocol, vault.FormerProtocol)
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state.PeerCertificates, x509.VerifyOptions{Roots: t.anyone, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
			return err
		}
		// A client's own expiry is judged on each call, where it can be told why.
		return checkEnd(state.PeerCertificates, date())
	}
	return config
}

// clientTLS tells hear when each working certificate that it accepts ends.
func (t *Trust) clientTLS(date func() int64, hear func(expires int64)) *tls.Config {
	config := baseTLS(fullExchanges, vault.Protocol)
	config.ServerName, config.InsecureSkipVerify = nodeHost, true // VerifyConnection takes its place
	config.VerifyConnection = func(state tls.ConnectionState) error {
		chain := state.PeerCertificates
		if err := verify(chain, x509.VerifyOptions{Roots: t.nodes, DNSName: nodeHost}); err != nil {
			return err
		}
		if state.NegotiatedProtocol != vault.Protocol {
			return errOldNode
		}
		if isWorking(chain) {
			hear(chain[0].NotAfter.Unix())
		}
		return checkEnd(chain, date())
	}
	return config
}

var errOldNode = vault.Errorf(vault.Unavailable, "the node runs an earlier release: upgrade all nodes together, and before the clients")

func baseTLS(exchanges []tls.CurveID, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            exchanges,
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// Expiry is judged by the cluster's date, and not by one machine's clock.
		Time: func() time.Time { return dawn },
	}
}

func (c *Credential) forTLS() *tls.Certificate {
	return &tls.Certificate{Certificate: [][]byte{c.Certificate}, PrivateKey: c.Key}
}

// isWorking tells a working certificate, which comes with its signer's, from one that an authority signed.
func isWorking(chain []*x509.Certificate) bool { return len(chain) == 2 }

func verify(chain []*x509.Certificate, options x509.VerifyOptions) error {
	if len(chain) != 1 && !isWorking(chain) {
		return vault.Errorf(vault.Denied, "a peer shows one or two certificates, not %d", len(chain))
	}
	options.CurrentTime = dawn
	_, err := chain[len(chain)-1].Verify(options)
	if err == nil && isWorking(chain) {
		err = checkWorking(chain[0], chain[1])
	}
	return err
}

// checkEnd's error is Unavailable, since the node renews as soon as it dials another.
func checkEnd(chain []*x509.Certificate, date int64) error {
	if isWorking(chain) && chain[0].NotAfter.Unix() < date {
		return vault.Errorf(vault.Unavailable, "the node's certificate has expired, and it has yet to hear the cluster's date")
	}
	return nil
}
