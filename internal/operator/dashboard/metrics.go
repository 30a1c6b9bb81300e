package dashboard

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lockvault/lockvault/internal/node/status"
	"github.com/lockvault/lockvault/internal/operator/report"
)

const (
	// scrapedReportLife spaces the reports that only Prometheus wants.
	scrapedReportLife = 15 * time.Minute
	maxScrapes        = 4
)

func (d *Dashboard) serveMetrics(ctx context.Context, listener net.Listener) error {
	return status.ServeHTTP(ctx, listener, d.metricsHandler(), d.config.Logger)
}

// metricsHandler serves the report's counts, which no node has. It names no source and no case.
func (d *Dashboard) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(d.collect))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	return routes
}

func (d *Dashboard) collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels ...string) {
		var fixed prometheus.Labels
		if len(labels) > 0 {
			fixed = prometheus.Labels{labels[0]: labels[1]}
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("lockvault_report_"+name, help, nil, fixed), prometheus.GaugeValue, value)
	}
	last := d.report.last()
	if last.Value == nil || last.Age >= scrapedReportLife {
		d.report.freshen()
	}
	if last.Value == nil {
		gauge("ready", "Whether the dashboard has a report.", 0)
		return
	}
	gauge("ready", "Whether the dashboard has a report.", 1)
	r := last.Value
	gauge("age_seconds", "How old the report is.", last.Age.Seconds())
	gauge("expected_sources", "Sources that should have a backup in the window.", float64(r.Sources))
	for _, finding := range r.Findings() {
		if finding.Kind != "grew" {
			gauge("sources", "Sources in each of the report's lists.", float64(len(finding.Sources)), "kind", finding.Kind)
		}
	}
	gauge("silent_sources", "Sources that missed the window, and have not backed up since.", float64(len(r.Missed)-r.CaughtUp))
	for _, state := range report.JobStates {
		gauge("jobs", "The jobs of all sources, by how they stand in the window.", float64(r.Jobs[state]), "state", state)
	}
	caughtUp := 0
	for _, s := range r.Incomplete {
		if s.CaughtUp {
			caughtUp++
		}
	}
	gauge("incomplete_sources", "Sources with a job that was not saved whole in the window, nor since.", float64(len(r.Incomplete)-caughtUp))
	unread := len(r.Unread)
	if last.Failure != nil {
		unread++
	}
	gauge("unread", "How many things that the report needs could not be read at the last try.", float64(unread))
	gauge("window_backups", "Backups in the window.", float64(r.Window.Backups))
	gauge("window_used_seconds", "Time from the start of the first of them to the end of the last.", r.Window.Used().Seconds())
	for _, state := range report.ErasureStates {
		gauge("erasure_requests", "Erasure requests that are not closed. Near is within 7 days of the deadline.", float64(r.ErasuresIn(state)), "state", state)
	}
}
