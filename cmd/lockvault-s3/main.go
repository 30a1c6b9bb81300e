// Command lockvault-s3 serves a Lockvault cluster's buckets over S3. See docs/s3.md.
//
// It is a program of its own so that lockvault, which runs on every laptop, need not link an S3 server.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/daemon"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/s3"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

type options struct {
	config, site, listen, certFile, keyFile, domain string
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	log := daemon.Start(os.Stderr)
	var o options
	started := false
	command := &cobra.Command{
		Use:     "lockvault-s3 --config FILE --listen ADDRESS [--tls-cert FILE --tls-key FILE]",
		Short:   "Serve a Lockvault cluster's buckets over S3, in the region " + s3.Region,
		Example: "  lockvault-s3 --config /etc/lockvault/s3.json --listen :443 --tls-cert s3.crt --tls-key s3.key",
		Version: vault.Release, Args: cobra.NoArgs, SilenceUsage: true, SilenceErrors: true, DisableFlagsInUseLine: true,
		RunE: func(*cobra.Command, []string) error {
			started = true
			return o.serve(ctx, log.Logger)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.config, "config", "", "the endpoint's config `FILE` (default $LOCKVAULT_CONFIG)")
	flags.StringVar(&o.site, "site", "", "talk only to the site of this `NAME`")
	flags.StringVar(&o.listen, "listen", "", "the `ADDRESS` to listen on, such as 127.0.0.1:9000; without TLS it must be on loopback")
	flags.StringVar(&o.certFile, "tls-cert", "", "a `FILE` with the endpoint's certificate chain, in PEM")
	flags.StringVar(&o.keyFile, "tls-key", "", "a `FILE` with its private key, in PEM")
	flags.StringVar(&o.domain, "domain", "", "also serve buckets as BUCKET.`NAME` (default: the certificate's *.NAME, or localhost)")
	err := command.Execute()
	if err != nil {
		fmt.Fprintln(log, "lockvault-s3:", err)
	}
	log.Flush()
	switch kind := vault.KindOf(err); {
	case err == nil:
		return
	case !started:
		os.Exit(int(vault.Invalid))
	case kind == vault.Invalid || kind == vault.Denied:
		os.Exit(int(kind))
	}
	os.Exit(int(vault.Failed))
}

func (o *options) serve(ctx context.Context, logger *slog.Logger) error {
	configFile := cmp.Or(o.config, os.Getenv("LOCKVAULT_CONFIG"))
	if configFile == "" {
		return vault.Errorf(vault.Invalid, "name the endpoint's config with --config or LOCKVAULT_CONFIG")
	}
	secure, err := o.tlsConfig()
	if err != nil {
		return err
	}
	own, err := config.LoadClient(configFile)
	if err != nil {
		return err
	}
	c, err := client.New(own, client.Options{Site: o.site, Cache: newMemoryCache(own)})
	if err != nil {
		return err
	}
	defer c.Close()
	go c.FollowNodes(ctx)
	store := c.ObjectStore()
	// An endpoint may start before its cluster, but one with the wrong credential would refuse every request.
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		if _, err := store.Open(ctx, "", ""); vault.KindOf(err) == vault.Denied {
			fail(err)
		}
	}()
	err = s3.Serve(ctx, s3.Config{
		Store: store, Logger: logger, Address: o.listen, TLS: secure, Domain: strings.ToLower(cmp.Or(o.domain, wildcardIn(secure), "localhost")),
		Listening: func(addresses []net.Addr) {
			logger.Info("serving S3", "address", addresses[0].String(), "tls", secure != nil)
		},
	})
	if vault.KindOf(context.Cause(ctx)) == vault.Denied {
		return context.Cause(ctx)
	}
	return err
}

// tlsConfig returns nil for plain HTTP, which only this machine may reach.
func (o *options) tlsConfig() (*tls.Config, error) {
	host, _, err := net.SplitHostPort(o.listen)
	switch {
	case err != nil:
		return nil, vault.Errorf(vault.Invalid, "--listen needs a host and a port, such as 127.0.0.1:9000")
	case (o.certFile == "") != (o.keyFile == ""):
		return nil, vault.Errorf(vault.Invalid, "give both --tls-cert and --tls-key")
	case o.certFile == "" && host != "localhost" && !net.ParseIP(host).IsLoopback():
		return nil, vault.Errorf(vault.Invalid, "without TLS an endpoint listens only on loopback: give --tls-cert and --tls-key, or use 127.0.0.1")
	case o.certFile == "":
		return nil, nil
	}
	pair, err := tls.LoadX509KeyPair(o.certFile, o.keyFile)
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "read the certificate and its key: %v", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}, nil
}

// wildcardIn returns the first NAME for which the certificate has *.NAME, or "". secure may be nil.
func wildcardIn(secure *tls.Config) string {
	if secure == nil {
		return ""
	}
	for _, name := range secure.Certificates[0].Leaf.DNSNames {
		if domain, wild := strings.CutPrefix(name, "*."); wild {
			return domain
		}
	}
	return ""
}
