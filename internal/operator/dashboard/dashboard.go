// Package dashboard serves a cluster's report and health as web pages. It changes nothing,
// shows nothing before a login, and sends no script. Every page but a source's is drawn
// from the last readings, and says when they are old.
package dashboard

import (
	"context"
	"crypto/tls"
	"embed"
	"fmt"
	"html/template"
	"log/slog"
	"net"
	"net/http"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/status"
	"github.com/lockvault/lockvault/internal/operator/report"
)

const (
	// statusLife is the most that health is shown for without asking again.
	statusLife = 30 * time.Second

	contentPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

//go:embed page
var files embed.FS

// Connect lends a cluster to use.
type Connect func(ctx context.Context, use func(report.Cluster) error) error

// Config is what a dashboard needs.
type Config struct {
	Connect  Connect
	Password string
	Window   report.Period
	Zone     *time.Location
	History  string // the file that records space over time
	Logger   *slog.Logger
}

// Dashboard is the web server's state.
type Dashboard struct {
	config   Config
	pages    *template.Template
	door     *door
	history  *history
	listings *semaphore.Weighted
	exports  *semaphore.Weighted
	status   reading[client.Status]
	report   reading[report.Report]
}

// New checks the config and loads the history.
func New(config Config) (d *Dashboard, err error) {
	if length := utf8.RuneCountInString(config.Password); length < minPassword || length > maxPassword {
		return nil, vault.Errorf(vault.Invalid, "the dashboard's password needs %d to %d characters", minPassword, maxPassword)
	}
	d = &Dashboard{config: config, door: newDoor(config.Password), listings: semaphore.NewWeighted(maxListings)}
	d.exports = semaphore.NewWeighted(1)
	if d.history, err = openHistory(config.History); err != nil {
		return nil, err
	}
	d.status.oldest, d.status.take = statusLife, d.readStatus
	d.report.take = d.readReport
	d.pages, err = template.New("").Funcs(d.formats()).ParseFS(files, "page/*.html")
	return d, err
}

// Listen opens an address and returns its URL. Without a certificate it must be loopback.
func (d *Dashboard) Listen(address, certificateFile, keyFile string) (net.Listener, string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, "", vault.Rekind(vault.Invalid, err)
	}
	if (certificateFile == "") != (keyFile == "") {
		return nil, "", vault.Errorf(vault.Invalid, "give both --tls-cert and --tls-key")
	}
	var secure *tls.Config
	if certificateFile != "" {
		served := &certificate{file: certificateFile, keyFile: keyFile, logger: d.config.Logger}
		if err := served.load(); err != nil {
			return nil, "", vault.Errorf(vault.Invalid, "load --tls-cert and --tls-key: %v", err)
		}
		secure = &tls.Config{GetCertificate: served.get}
	} else if !resolved.IP.IsLoopback() {
		return nil, "", vault.Errorf(vault.Invalid, "%q is not a loopback address, so it needs --tls-cert and --tls-key", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, "", err
	}
	if secure != nil {
		return tls.NewListener(listener, secure), fmt.Sprintf("https://%s/", listener.Addr()), nil
	}
	return listener, fmt.Sprintf("http://%s/", listener.Addr()), nil
}

// Serve answers browsers, and Prometheus if metrics is not nil, and records the space in use, until ctx ends.
func (d *Dashboard) Serve(ctx context.Context, listener, metrics net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	d.status.ctx, d.report.ctx = ctx, ctx
	d.report.freshen()
	go func() {
		for tick := time.Tick(sampleEvery / 4); ctx.Err() == nil; {
			d.status.freshen()
			select {
			case <-tick:
			case <-ctx.Done():
			}
		}
	}()
	if metrics != nil {
		group.Go(func() error { return d.serveMetrics(ctx, metrics) })
	}
	group.Go(func() error { return status.ServeHTTP(ctx, listener, d.handler(), d.config.Logger) })
	return group.Wait()
}

func (d *Dashboard) handler() http.Handler {
	routes := http.NewServeMux()
	for _, name := range []string{"style.css", "icon.svg"} {
		routes.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, "page/"+name) })
	}
	routes.HandleFunc("GET /login", func(w http.ResponseWriter, _ *http.Request) { d.render(w, http.StatusOK, "login.html", "") })
	routes.HandleFunc("POST /login", d.logIn)
	routes.HandleFunc("POST /logout", d.logOut)
	routes.Handle("GET /{$}", d.door.guard(d.overview))
	routes.Handle("GET /sources", d.door.guard(d.list(sources)))
	routes.Handle("GET /sources/{kind}", d.door.guard(d.list(sources)))
	routes.Handle("GET /source", d.door.guard(d.source))
	routes.Handle("GET /backups/{kind}", d.door.guard(d.list(protected)))
	routes.Handle("GET /erasures", d.door.guard(d.list(erasures)))
	routes.Handle("GET /jobs", d.door.guard(d.list(jobs)))
	routes.Handle("GET /holds", d.door.guard(d.list(holds)))
	routes.Handle("GET /approvals", d.door.guard(d.list(approvals)))
	routes.Handle("GET /backups/parked", d.door.guard(d.list(parked)))
	routes.Handle("GET /locks.csv", d.door.guard(d.export("locks", report.ExportLocks)))
	routes.Handle("GET /holds.csv", d.door.guard(d.export("holds", report.ExportHolds)))
	routes.Handle("GET /report.csv", d.door.guard(d.download))
	sameOrigin := http.NewCrossOriginProtection().Handler(routes)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "same-origin")
		w.Header().Set("Cache-Control", "no-store")
		sameOrigin.ServeHTTP(w, r)
	})
}

func (d *Dashboard) readStatus(ctx context.Context) (status *client.Status, err error) {
	err = d.config.Connect(ctx, func(c report.Cluster) error {
		status, err = c.Status(ctx)
		return err
	})
	if err == nil {
		if err := d.history.record(status); err != nil {
			d.config.Logger.Warn("cannot save the history of space", "error", err)
		}
	}
	return status, err
}

func (d *Dashboard) readReport(ctx context.Context) (made *report.Report, err error) {
	err = d.config.Connect(ctx, func(c report.Cluster) error {
		made, err = report.MakeWithCatalogue(ctx, c, d.config.Window, d.config.Zone)
		return err
	})
	return made, err
}
