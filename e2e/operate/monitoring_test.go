//go:build unix

package operate

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

const alertRules = "../../packaging/prometheus/alerts.yml"

func promtool(t *testing.T, stdin string, args ...string) {
	command := exec.Command(needtest.Program(t, "promtool"), args...)
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// fetch returns a page, or nothing if it cannot be had.
func fetch(browser *http.Client, address string) string {
	reply, err := browser.Get(address)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return string(body)
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	promtool(t, "", "check", "rules", alertRules)
	promtool(t, "", "test", "rules", "../../packaging/prometheus/alerts_test.yml")
}

// TestMonitoring follows docs/monitoring.md.
func TestMonitoring(t *testing.T) {
	t.Parallel()
	e2e.TakeSeat(t)
	const nodeCount, sources = 16, 12
	work, port := t.TempDir(), e2e.FreePorts(t, 2*nodeCount+2)
	e2e.WriteFile(t, work+"/plan.yaml", fmt.Appendf(nil, "metrics-port: %d\n%s", port+nodeCount, e2e.LoopbackPlan(port, work)))
	var nodes []install.Node
	admin := e2e.NewUser(t, work+"/made/admin.json")
	admin.JSON(&nodes, "init", work+"/plan.yaml", "--out", work+"/made")
	var kills []func()
	var targets []string
	for i, n := range nodes {
		kills, targets = append(kills, e2e.RunNodes(t, work+"/made", nodes, n.Name)), append(targets, fmt.Sprint("127.0.0.1:", port+nodeCount+i))
	}
	admin.WaitHealthy()
	issue := func(name, role string, flags ...string) *e2e.User {
		u := e2e.NewUser(t, filepath.Join(work, name+".json"))
		admin.OK(append([]string{"credential", "issue", name, "--role", role, "--out", u.Config}, flags...)...)
		return u
	}
	restorer := issue("rita", "restore") // before there is an officer to ask
	auditor, scheduler, officer := issue("ann", "auditor"), issue("cron", "source", "--source", "*"), issue("olga", "compliance")
	issue("silent", "source").Fails(8, "report")
	admin.Fails(8, "dashboard", "--listen", "127.0.0.1:0")
	auditor.Fails(2, "report", "--csv", "--json")
	auditor.Fails(2, "report", "--window", "0s")
	officer.OK("case", "open", "DSR-1", "--path", e2e.PrivateName, "--allow-absent", "--received", time.Now().AddDate(0, 0, -27).Format(time.DateOnly))

	// Nodes are scraped and reports are made while backups run and a node dies.
	browser := &http.Client{Timeout: e2e.Patience}
	var working sync.WaitGroup
	for i := range sources {
		working.Go(func() {
			r := scheduler.Pipe([]byte(strings.Repeat(e2e.PrivateName, 50_000+i)), "backup", "--stdin-name", e2e.PrivateName, "--source", fmt.Sprint("ward-", i))
			assert.Zero(t, r.Code, r.Stderr)
			assert.Contains(t, fetch(browser, "http://"+targets[i+1]+"/metrics"), "lockvault_node_caught_up")
			r = auditor.Run("report", "--csv")
			assert.Contains(t, r.Stdout, "\nmissed,silent,", r.Stderr)
		})
	}
	kills[0]()
	working.Wait()
	var made report.Report
	auditor.JSON(&made, "report")
	require.Equal(t, []report.Source{{Name: "silent", Cause: "no-agent"}}, made.Missed)
	require.Equal(t, sources+1, made.Sources)
	require.Equal(t, sources, made.Window.Backups)
	require.Equal(t, "near", made.Erasures[0].State)

	recordRehearsal(t, restorer.Config, nodes[1].Address)
	board := fmt.Sprint("127.0.0.1:", port+2*nodeCount+1)
	defer checkDashboard(t, auditor.Config, board, nodes[0])()
	admin.OK("quota", "set", "greedy", "1KiB")
	scheduler.Fails(5, "backup", "--stdin-name", "dump", "--source", "greedy")
	t.Run("prometheus", func(t *testing.T) {
		checkPrometheus(t, targets, board, fmt.Sprint("127.0.0.1:", port+2*nodeCount), sources)
	})
	officer.OK("case", "redact", "DSR-1", "--yes")
}

func recordRehearsal(t *testing.T, configPath, address string) {
	config, err := client.LoadConfig(configPath)
	require.NoError(t, err)
	pool := wire.NewPool(wire.PoolConfig{TLS: config.ClientTLS(), Identify: pki.Identify, Patience: e2e.Patience})
	defer pool.Close()
	e2e.Eventually(t, "a rehearsal to be recorded", func() bool {
		_, err := api.RecordRehearsal.Call(t.Context(), pool.At(address, 0), &api.Rehearsal{Plan: "outage", Sources: 1, Took: 1, DueTook: 1, Deadline: 2})
		return err == nil
	})
}

func checkDashboard(t *testing.T, config, metrics string, down install.Node) (stop func()) {
	command := e2e.NewUser(t, config).Command("dashboard", "--listen", "127.0.0.1:0", "--metrics-listen", metrics, "--window", "24h", "--json")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var board struct{ URL, Password string }
	require.NoError(t, json.NewDecoder(output).Decode(&board))
	require.NoError(t, command.Process.Signal(syscall.SIGHUP), "which it must outlive")
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	browser := &http.Client{Jar: jar, Timeout: e2e.Patience}
	require.Contains(t, fetch(browser, board.URL), "Log in")
	reply, err := browser.PostForm(board.URL+"login", url.Values{"password": {board.Password}})
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	for _, want := range []string{"<bdi>silent</bdi>", "DSR-1", "1 node down: " + down.Name, "<code>" + down.DataDir, "would be met"} {
		e2e.Eventually(t, want, func() bool { return strings.Contains(fetch(browser, board.URL), want) })
	}
	require.Contains(t, fetch(browser, board.URL+"sources?q=+WARD-11"), "/source?name=ward-11")
	require.Contains(t, fetch(browser, board.URL+"source?name=ward-11"), "1 backup")
	return func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
	}
}

func checkPrometheus(t *testing.T, targets []string, board, address string, backups int) {
	dir, browser := t.TempDir(), &http.Client{Timeout: e2e.Patience}
	rules, err := os.ReadFile(alertRules)
	require.NoError(t, err)
	e2e.WriteFile(t, dir+"/alerts.yml", rules)
	e2e.WriteFile(t, dir+"/prometheus.yml", fmt.Appendf(nil, `
global: {scrape_interval: 2s, evaluation_interval: 1s}
rule_files: [alerts.yml]
scrape_configs: [{job_name: lockvault, static_configs: [{targets: ["%s"]}]}, {job_name: report, static_configs: [{targets: [%q]}]}]`,
		strings.Join(targets, `", "`), board))
	server := exec.CommandContext(t.Context(), needtest.Program(t, "prometheus"), "--config.file", dir+"/prometheus.yml", "--storage.tsdb.path", dir+"/data", "--web.listen-address", address)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	queries := []string{
		fmt.Sprintf(`count(up{job="lockvault"} == 1) == %d`, len(targets)-1),
		fmt.Sprintf(`count(lockvault_cell_backups == %d) == 2`, backups),
		`min(lockvault_node_disk_bytes) > 0`,
		`min(lockvault_cell_twin_reachable) == 1`,
		fmt.Sprintf(`ALERTS{alertname="LockvaultNodeDown", instance=%q}`, targets[0]),
		`ALERTS{alertname="LockvaultQuotaRefuses", source="greedy"}`,
		`ALERTS{alertname="LockvaultBackupsMissed"}`,
		`ALERTS{alertname="LockvaultErasureDeadlineNear"}`,
	}
	// No rule may rest on a metric that does not exist.
	for _, query := range append(queries, regexp.MustCompile(`lockvault_\w+`).FindAllString(string(rules), -1)...) {
		e2e.Eventually(t, query, func() bool {
			return strings.Contains(fetch(browser, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query)), `"value":`)
		})
	}
	for _, target := range targets[1:] {
		if page := fetch(browser, "http://"+target+"/metrics"); strings.Contains(page, "lockvault_cell_") {
			promtool(t, page, "check", "metrics")
			require.NotRegexp(t, "ward-|"+e2e.PrivateName, page)
		}
	}
	promtool(t, fetch(browser, "http://"+board+"/metrics"), "check", "metrics")
}
