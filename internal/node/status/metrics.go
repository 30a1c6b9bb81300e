package status

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// scrapePatience is under Prometheus's default timeout of 10 seconds.
	scrapePatience = 6 * time.Second
	// measureEvery spaces the walks of the node's folder.
	measureEvery = 5 * time.Minute
	maxScrapes   = 4
)

// Measured is what is measured.
type Measured interface {
	Node(context.Context, *api.StatusRequest) *api.NodeReport
	TwinAnswers(context.Context) bool
	CellsUnreached(context.Context) int
}

// Metrics serves one node's report to Prometheus, at /metrics. It does nothing between
// scrapes. The only text from users is the names of the few sources that their quotas refuse.
func Metrics(node Measured, waits func() map[string]time.Duration, peers site.Peers, logger *slog.Logger) http.Handler {
	self := peers.Self()
	registry := prometheus.NewRegistry()
	registry.MustRegister(&collector{
		node: node, waits: waits, peers: peers, measure: rate.Sometimes{Interval: measureEvery},
		labels: prometheus.Labels{"node": self.Name, "site": peers.Map().Sites[self.SiteID()].Name, "cell": strconv.Itoa(int(self.Cell))},
	})
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		MaxRequestsInFlight: maxScrapes, DisableCompression: true, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}))
	return routes
}

type collector struct {
	node    Measured
	waits   func() map[string]time.Duration
	peers   site.Peers
	labels  prometheus.Labels
	measure rate.Sometimes
}

// Describe names nothing, because what a node exports depends on whether it leads.
func (*collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapePatience)
	defer cancel()
	request := &api.StatusRequest{Quick: true}
	c.measure.Do(func() { request.Quick = false })
	report, s := c.node.Node(ctx, request), scrape{out, c.labels}
	s.node(report)
	s.waits(c.waits())
	s.cells(c.peers.Map(), c.peers.Self())
	if report.Cell != nil {
		s.cell(report.Cell, c.peers.Map().Settings)
		unreached := make(chan int, 1)
		go func() { unreached <- c.node.CellsUnreached(ctx) }() // a silent twin must not use up their time
		s.gauge("cell_twin_reachable", "Whether the cell's twin at the other site answers.", truth(c.node.TwinAnswers(ctx)))
		s.gauge("cell_neighbours_unreachable", "How many of the next cells of its site do not answer it.", float64(<-unreached))
	}
}

type scrape struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s scrape) node(r *api.NodeReport) {
	s.gauge("node_caught_up", "Whether the node has caught up with its cell, serves, and can write to its disk.", truth(r.Works()))
	s.gauge("node_marking", "Whether the node has caught up, and can write its high-water mark.", truth(r.CaughtUp && !r.Unmarked))
	s.gauge("node_leader", "Whether the node leads its cell.", truth(r.Leader))
	s.gauge("node_voter", "Whether the node votes in its cell.", truth(r.Voter))
	s.gauge("node_problems", "Problems that lockvault status lists for the node.", float64(len(r.Problems)))
	s.gauge("node_rival", "Whether the node has found replaced nodes that run on as a second cluster.", truth(r.Rival))
	s.gauge("node_clock_seconds", "The node's wall clock, in Unix time.", float64(r.Clock)/1000)
	s.gauge("node_disk_bytes", "All that the node stores, measured at most five minutes before.", float64(r.DiskBytes))
	s.gauge("node_free_bytes", "What the node has room for.", float64(r.FreeBytes))
	s.gauge("node_full", "Whether the node has no room for backups.", truth(r.Full()))
	s.gauge("node_memory_bytes", "Memory that the Go runtime holds.", float64(r.MemoryBytes))
	s.gauge("node_index_entries", "Entries in the node's part of the index.", float64(r.IndexEntries))
	s.gauge("node_duplicate_chunks", "Second copies among the chunks that the node indexes.", float64(r.DuplicateChunks))
	s.gauge("node_key_slots", "Shards of backup keys that the node holds.", float64(r.KeySlots))
	s.counter("node_cpu_seconds_total", "CPU time used.", seconds(r.CpuNanos))
	s.counter("node_index_lookups_total", "Chunks looked up in the index.", float64(r.IndexLookups))
	s.counter("node_shard_reads_total", "Reads of shards.", float64(r.ShardReads))
	s.counter("node_shard_read_bytes_total", "Bytes of shards read from the disk.", float64(r.ShardBytesRead))
	s.counter("node_other_site_sent_bytes_total", "Bytes sent to the other site.", float64(r.BytesToOtherSite))
	refused := prometheus.NewDesc("lockvault_quota_refused", "The node has refused the source's last backup for its quota.", []string{"source"}, s.labels)
	for _, source := range r.RefusedSources {
		s.out <- prometheus.MustNewConstMetric(refused, prometheus.GaugeValue, 1, source)
	}
}

func (s scrape) waits(totals map[string]time.Duration) {
	waited := prometheus.NewDesc("lockvault_node_backup_wait_seconds_total",
		"Time that the backups which entered here spent in each step of their commits. A step with an underscore is a part of another.", []string{"step"}, s.labels)
	for step, total := range totals {
		s.out <- prometheus.MustNewConstMetric(waited, prometheus.CounterValue, total.Seconds(), step)
	}
}

func (s scrape) cells(m *site.Map, self *site.Node) {
	used := 0.0
	for _, cell := range m.Cells {
		used += truth(cell.TakesPacks())
	}
	s.gauge("node_cells", "How many cells the node's site should have in use.", used)
	s.gauge("node_unused", "Whether the node's cell is new, so that no backup needs it yet.", truth(!m.Cells[self.Cell].TakesPacks()))
}

func (s scrape) cell(r *api.CellReport, settings *site.Settings) {
	s.gauge("cell_backups", "Backups in the cell.", float64(r.Backups))
	s.gauge("cell_open_uploads", "Backups that are running.", float64(r.OpenUploads))
	s.gauge("cell_restores", "Restores that are running.", float64(r.Restores))
	s.gauge("cell_packs", "Packs in the cell.", float64(r.Packs))
	s.gauge("cell_chunks", "Chunks that are stored and not reclaimed.", float64(r.Chunks))
	s.gauge("cell_chunk_bytes", "Their size, before erasure coding.", float64(r.ChunkBytes))
	s.gauge("cell_degraded_packs", "Packs that lack a shard.", float64(r.DegradedPacks))
	s.gauge("cell_degraded_keys", "Backup keys that lack a shard.", float64(r.DegradedKeys))
	s.gauge("cell_lost_packs", "Packs with chunks that neither site can read.", float64(r.LostPacks))
	s.gauge("cell_lost_keys", "Backup keys that neither site can read.", float64(r.LostKeys))
	s.gauge("cell_held_back_backups", "Backups that only this site keeps, until they are reinstated.", float64(r.HeldBack))
	s.gauge("cell_parked_backups", "Backups that are parked at this site, and not saved yet.", float64(r.Parked))
	s.gauge("cell_parked_awaiting_officer", "Those of them that an officer must admit or erase.", float64(r.AwaitingOfficer))
	s.gauge("cell_credentials_from_secrets", "Credentials from the secrets file that were first used in the last day. Only cell 0 knows.", float64(len(r.FromSecrets)))
	s.gauge("cell_worst_missing_shards", "The most shards that any pack or key lacks. Two can be spared.", float64(r.WorstMissingShards))
	s.gauge("cell_live_voters", "Voters that the leader hears from.", float64(r.LiveVoters))
	s.gauge("cell_cleanup_age_seconds", "Time since the last cleanup cycle, or since the leader started. An idle site runs none.", seconds(r.CycleAge))
	s.gauge("cell_marks_needed", "Nodes that must write their high-water marks before a backup is acknowledged.", float64(r.MarksNeeded))
	s.gauge("cell_cleanup_held_up", "Whether the site's cleanup cycle is failing or overdue. Only cell 0 knows.", truth(r.CycleHeldUp))
	s.gauge("cell_oldest_dead_byte_age_seconds", "How long erased or expired bytes have waited on disk.", seconds(r.OldestDeadByteAge))
	s.gauge("cell_compaction_deadline_seconds", "How long they may wait.", seconds(settings.CompactionDeadline))
	s.counter("cell_cleanup_cycles_total", "The last cleanup cycle applied.", float64(r.Cycle))
	s.counter("cell_reclaimed_chunks_total", "Chunks that cleanup has reclaimed.", float64(r.ReclaimedChunks))
	s.counter("cell_rescued_chunks_total", "Condemned chunks that a backup took up again.", float64(r.RescuedChunks))
	s.counter("cell_removed_backups_total", "Backups that were erased or have expired.", float64(r.RemovedBackups))
	if last := r.Rehearsal; last != nil {
		s.gauge("rehearsal_finished_seconds", "When the last rehearsal of a recovery ended, in Unix time. Only cell 0 knows.", float64(last.Finished)/1000)
		s.gauge("rehearsal_met", "Whether the last rehearsal of each plan read every source, within its deadline.", truth(len(last.Failures()) == 0))
		s.gauge("rehearsal_due_seconds", "How long the sources that the deadline covers took.", seconds(last.DueTook))
		s.gauge("rehearsal_deadline_seconds", "How long they may take.", seconds(last.Deadline))
	}
}

func (s scrape) gauge(name, help string, value float64) {
	s.send(name, help, prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value float64) {
	s.send(name, help, prometheus.CounterValue, value)
}

func (s scrape) send(name, help string, kind prometheus.ValueType, value float64) {
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("lockvault_"+name, help, nil, s.labels), kind, value)
}

func seconds(nanos int64) float64 { return time.Duration(nanos).Seconds() }

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
