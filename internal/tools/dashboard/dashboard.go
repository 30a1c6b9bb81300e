// Package dashboard serves a cluster's report and health as web pages. It changes nothing,
// shows nothing before a login, and sends no script. A page is drawn from the last
// readings, so its cost does not grow with the cluster, and it says when they are old.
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

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/base/web"
	"github.com/lockvault/lockvault/internal/tools/report"
)

const (
	statusLife = 30 * time.Second
	// A report lists every backup, so it is made seldom, and only while someone looks.
	reportLife = 5 * time.Minute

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
	Window   time.Duration
	Zone     *time.Location
	History  string // the file that records space over time
	Logger   *slog.Logger
}

// Dashboard is the web server's state.
type Dashboard struct {
	config  Config
	pages   *template.Template
	door    *door
	history *history
	status  reading[client.Status]
	report  reading[report.Report]
}

// New checks the config and loads the history.
func New(config Config) (d *Dashboard, err error) {
	if length := utf8.RuneCountInString(config.Password); length < minPassword || length > maxPassword {
		return nil, vault.Errorf(vault.Invalid, "the dashboard's password needs %d to %d characters", minPassword, maxPassword)
	}
	if err := report.CheckWindow(config.Window); err != nil {
		return nil, err
	}
	d = &Dashboard{config: config, door: newDoor(config.Password)}
	if d.history, err = openHistory(config.History); err != nil {
		return nil, err
	}
	d.status.life, d.status.take = statusLife, d.readStatus
	d.report.life, d.report.take = reportLife, d.readReport
	d.pages, err = template.New("").Funcs(d.formats()).ParseFS(files, "page/*.html")
	return d, err
}

// Listen opens an address and returns its URL. Without a certificate it must be loopback.
func Listen(address, certificateFile, keyFile string) (net.Listener, string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, "", vault.Rekind(vault.Invalid, err)
	}
	if (certificateFile == "") != (keyFile == "") {
		return nil, "", vault.Errorf(vault.Invalid, "give both --tls-cert and --tls-key")
	}
	var secure *tls.Config
	if certificateFile != "" {
		pair, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return nil, "", vault.Errorf(vault.Invalid, "load --tls-cert and --tls-key: %v", err)
		}
		secure = &tls.Config{Certificates: []tls.Certificate{pair}}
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

// Serve answers browsers, and records the space in use, until ctx ends.
func (d *Dashboard) Serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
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
	return web.Serve(ctx, listener, d.handler(), d.config.Logger)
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
	routes.Handle("GET /sources/{kind}", d.door.guard(d.sources))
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
		made, err = report.Make(ctx, c, d.config.Window, d.config.Zone)
		return err
	})
	return made, err
}
