package dashboard

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the pages")

const browserPatience = 3 * time.Minute

// browse starts Chromium, and logs in to the handler's pages.
func browse(t *testing.T, handler http.Handler, link string) *browser {
	program := needtest.Program(t, "chromium")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WSURLReadTimeout(browserPatience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := context.WithTimeout(context.Background(), browserPatience)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	b := &browser{t, ctx, server.URL}
	b.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(server.URL+link), chromedp.SendKeys(css("#password"), password+"\r"), chromedp.WaitVisible(css("#find")))
	return b
}

type css = chromedp.CSS

type browser struct {
	t   *testing.T
	ctx context.Context
	url string
}

func ask[T any](b *browser, action chromedp.Action[T]) T {
	b.t.Helper()
	answer, err := chromedp.Run(b.ctx, action)
	require.NoError(b.t, err)
	return answer
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ask(b, chromedp.Steps(steps...))
}

func (b *browser) text(selector css) string { return ask(b, chromedp.Text(selector)) }

func (b *browser) holds(script string) {
	b.t.Helper()
	require.True(b.t, ask(b, chromedp.Evaluate[bool](script)), script)
}

// leave runs a step that loads another page, and waits for that one.
func (b *browser) leave(step chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	b.holds(`document.body.id = 'left', true`)
	b.do(step, chromedp.WaitVisible(css("body:not(#left) main")))
}

func (b *browser) follow(link css) { b.leave(chromedp.Click(link)) }

func (b *browser) picture(name string) {
	if *screenshots != "" {
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), ask(b, chromedp.FullScreenshot(100)), 0o644))
	}
}

func TestInChromium(t *testing.T) {
	const odd = `</title>"'><img src=/planted onerror=document.title=1><script>document.title=1</script><i class=planted>{{.}}`
	var asked sync.Map
	handler := open(t, &hospital{odd: odd}).handler()
	b := browse(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(r.URL.Path, true)
		handler.ServeHTTP(w, r)
	}), "")
	const clean = `!document.querySelector('script, .planted, img[onerror]') && document.title.endsWith('Lockvault')`
	require.Contains(t, b.text("#night"), "51,722 of 52,001", "261 are missed, and 18 incomplete")
	for _, section := range []css{"#missed", "#erasures", "#sites th:last-child", "#sites .notice"} {
		require.Contains(t, b.text(section), odd)
	}
	b.holds(clean)
	b.holds(`getComputedStyle(document.querySelector('main')).display == 'grid'`)
	b.holds(`(s => { s.text = 'window.ran = true'; document.body.append(s); s.remove(); return !window.ran })(document.createElement('script'))`)

	b.do(chromedp.Click(css("#missed h2 a")), chromedp.WaitVisible(css("#found")))
	require.Equal(t, "261", b.text("#found"))
	b.do(chromedp.Click(css("[rel=next]")), chromedp.WaitVisible(css("[rel=prev]")))
	b.do(chromedp.SendKeys(css("main [name=q]"), odd+"\r"), chromedp.WaitVisible(css(".tag.bad")))
	require.Equal(t, "1", b.text("#found"))
	b.holds(clean)
	b.follow("td a")
	require.Contains(t, b.text("h2"), odd)
	b.holds(clean)
	for _, page := range []string{"/backups/held", "/erasures", "/source?name=lab-00007"} {
		b.do(chromedp.Navigate(b.url + page))
		require.Contains(t, b.text("table:not(#jobs)"), odd)
		b.holds(clean)
	}
	b.do(chromedp.Click(css("header button")), chromedp.WaitVisible(css("#password")))
	_, planted := asked.Load("/planted")
	require.False(t, planted)
}

// TestEverythingCanBeFoundAndFitsTheScreen also takes the manual's picture, given -screenshots.
func TestEverythingCanBeFoundAndFitsTheScreen(t *testing.T) {
	b := browse(t, open(t, &hospital{cases: 120}).handler(), "/erasures?page=2#found")
	b.holds(`location.pathname + location.search + location.hash == '/erasures?page=2#found'`)
	require.Contains(t, b.text("table"), "DSR-1004")
	require.Contains(t, b.text("table"), "retained until 4 May 2034")

	b.leave(chromedp.SendKeys(css("#find"), "  LAB-00007 \r"))
	require.Equal(t, "1", b.text("#found"))
	b.follow("td a")
	require.Equal(t, "7 backups", b.text("#found"))
	require.Contains(t, b.text("#backups"), "4 May 2038")
	require.Contains(t, b.text("#backups"), "shrunk")
	b.follow(`header [href="/backups/held"]`)
	require.Contains(t, b.text("table"), "lab-00007")
	b.follow(`header [href="/backups/locked"]`)
	require.Equal(t, "52,000", b.text("#found"))
	b.follow(".brand")
	require.Regexp(t, `(?s)3 May 2031 20:00 to 4 May 2031 06:00, 10 h.* in 6 h, from Sat 22:00`, b.text("#window"))
	require.Contains(t, b.text("#shrunk"), "lab-00007")
	require.Contains(t, b.text("#rehearsal"), "would be met")

	for name, page := range map[string]string{"dashboard": "/", "sources": "/sources?q=lab-001", "source": "/source?name=lab-00007", "held": "/backups/held"} {
		b.do(chromedp.Navigate(b.url + page))
		for suffix, width := range map[string]int64{"": 1280, "-phone": 390} {
			b.do(chromedp.EmulateViewport(width, 800))
			b.holds(`document.documentElement.scrollWidth <= innerWidth`)
			b.picture(name + suffix)
		}
	}
}

// outage judges a cluster whose second site has lost some nodes.
func outage(down int, lostPacks uint64) *client.Status {
	reply := new(api.StatusReply)
	for _, name := range []string{"east", "west"} {
		cell := &api.CellStatus{TwinAnswers: down < 8}
		for i := range 8 {
			node := &api.NodeStatus{Name: fmt.Sprint(name, "-", i), Address: fmt.Sprintf("%c%d.example.org:7400", name[0], i), Disk: "/srv/lockvault/3"}
			if cell.Nodes = append(cell.Nodes, node); name == "east" || i < 8-down {
				node.Report = &api.NodeReport{CaughtUp: true, Clock: now.UnixMilli(), DiskBytes: 7 << 40, FreeBytes: 8 << 40}
			}
		}
		if leader := cell.Nodes[0].Report; leader != nil {
			leader.Cell = &api.CellReport{LiveVoters: vault.Voters, LostPacks: lostPacks}
			if name == "west" {
				leader.Cell.WorstMissingShards = uint32(down)
			}
		}
		reply.Sites = append(reply.Sites, &api.SiteStatus{Name: name, Cells: []*api.CellStatus{cell}})
	}
	return health.Judge(reply, now)
}

// pin keeps a dashboard's readings for an hour. A page that waits for a new one reloads itself.
func pin(t *testing.T, d *Dashboard) {
	restUntil(t, &d.status, time.Now().Add(time.Hour))
	restUntil(t, &d.report, time.Now().Add(time.Hour))
}

func restUntil[T any](t *testing.T, r *reading[T], due time.Time) {
	r.get(t.Context()) // so that none is under way
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due, r.soonest = due, due
}

func TestAnOutageIsExplained(t *testing.T) {
	d := open(t, new(hospital))
	b := browse(t, d.handler(), "")
	for _, test := range []struct {
		name   string
		status *client.Status
		says   []string
	}{
		{"node-down", outage(1, 0), []string{"Degraded", "No data is at risk", "west-7", "w7.example.org", "/srv/lockvault/3", "Start the nodes"}},
		{"site-down", outage(8, 0), []string{"Impaired", "only at east", "Every backup can be restored", "--recovery"}},
		{"data-lost", outage(0, 3), []string{"Data lost", "neither site", "lockvault check"}},
		{"all-down", nil, []string{"Not answering", "0 of 8 answer", "start their nodes"}},
	} {
		pin(t, d)
		d.status.mu.Lock()
		if test.status != nil {
			d.status.value = test.status
		} else {
			d.status.failure = vault.Errorf(vault.Unavailable, "no node of the cluster can be used")
		}
		d.status.mu.Unlock()
		b.do(chromedp.Navigate(b.url))
		for _, words := range test.says {
			require.Contains(t, b.text("main"), words, test.name)
		}
		b.picture(test.name)
		if test.name == "node-down" {
			b.do(chromedp.EmulateViewport(360, 800))
			require.Contains(t, b.text("#advice"), "Down at west", "on a phone")
			b.picture(test.name + "-phone")
			b.do(chromedp.EmulateViewport(1280, 800))
		}
	}
	require.NotContains(t, b.text("main"), "8 of 8")
	b.holds(`[...document.querySelectorAll('.good b')].every(b => getComputedStyle(b).color == getComputedStyle(b.parentNode).color)`)
}
