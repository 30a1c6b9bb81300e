//go:build ignore

// Usage: ping ADDRESS TLS_VERSION [CREDENTIAL.pem]. It prints whether the node answers a ping.
// The step "installed" runs it, since Python lacks the key exchange that nodes demand.
package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"os"
	"time"
)

const ping, pong = 6, 7 // types of frame

func main() {
	versions := map[string]uint16{"1.2": tls.VersionTLS12, "1.3": tls.VersionTLS13}
	config := &tls.Config{ServerName: "node.lockvault.invalid", InsecureSkipVerify: true, MaxVersion: versions[os.Args[2]]}
	for _, path := range os.Args[3:] {
		credential, err := tls.LoadX509KeyPair(path, path)
		if err != nil {
			log.Fatal(err)
		}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &credential, nil }
	}
	fmt.Println(answers(os.Args[1], config))
}

func answers(address string, config *tls.Config) bool {
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(5 * time.Second))
	frame := [12]byte{1, ping}
	if _, err := conn.Write(frame[:]); err != nil {
		return false
	}
	_, err = io.ReadFull(conn, frame[:])
	return err == nil && frame[1] == pong
}
