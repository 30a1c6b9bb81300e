package dashboard

import (
	"context"
	"flag"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the pages")

const browserPatience = 3 * time.Minute

// browse starts Chromium, and logs in to the handler's pages.
func browse(t *testing.T, handler http.Handler) *browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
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
	b := &browser{t, ctx}
	b.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(server.URL), chromedp.SendKeys(css("#password"), password+"\r"), chromedp.WaitVisible(css("#night")))
	return b
}

type css = chromedp.CSS

type browser struct {
	t   *testing.T
	ctx context.Context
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

func TestInChromium(t *testing.T) {
	const odd = `</title>"'><img src=/planted onerror=document.title=1><script>document.title=1</script><i class=planted>{{.}}`
	var asked sync.Map
	handler := open(t, &hospital{odd: odd}).handler()
	b := browse(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(r.URL.Path, true)
		handler.ServeHTTP(w, r)
	}))
	const clean = `!document.querySelector('script, .planted, img[onerror]') && document.title.endsWith('Lockvault')`
	require.Contains(t, b.text("#night"), "51,740 of 52,001")
	for _, section := range []css{"#missed", "#erasures", "#sites th:last-child", "#sites .notice"} {
		require.Contains(t, b.text(section), odd)
	}
	b.holds(clean)
	b.holds(`getComputedStyle(document.querySelector('main')).display == 'grid'`)
	b.holds(`(s => { s.text = 'window.ran = true'; document.body.append(s); s.remove(); return !window.ran })(document.createElement('script'))`)

	b.do(chromedp.Click(css("#missed h2 a")), chromedp.WaitVisible(css("#found")))
	require.Equal(t, "261", b.text("#found"))
	b.do(chromedp.Click(css("[rel=next]")), chromedp.WaitVisible(css("[rel=prev]")))
	b.do(chromedp.SendKeys(css("[name=q]"), odd+"\r"), chromedp.WaitVisible(css(".tag.bad")))
	require.Equal(t, "1", b.text("#found"))
	b.holds(clean)
	b.do(chromedp.Click(css("header button")), chromedp.WaitVisible(css("#password")))
	_, planted := asked.Load("/planted")
	require.False(t, planted)
}

// TestPagesFitTheScreen also takes the manual's picture, given -screenshots.
func TestPagesFitTheScreen(t *testing.T) {
	b := browse(t, open(t, new(hospital)).handler())
	for name, width := range map[string]int64{"dashboard.png": 1280, "phone.png": 390} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.holds(`document.documentElement.scrollWidth <= innerWidth`)
		if *screenshots != "" {
			picture := ask(b, chromedp.FullScreenshot(100))
			require.NoError(t, os.WriteFile(filepath.Join(*screenshots, name), picture, 0o644))
		}
	}
}
