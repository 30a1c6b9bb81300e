package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// visitor calls the handler directly, with the cookie that it was last given.
type visitor struct {
	http.Handler
	cookie *http.Cookie
}

func (v *visitor) do(method, path, form string, headers ...string) *httptest.ResponseRecorder {
	request, reply := httptest.NewRequest(method, path, strings.NewReader(form)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	if v.cookie != nil {
		request.AddCookie(v.cookie)
	}
	v.ServeHTTP(reply, request)
	if cookie, err := http.ParseSetCookie(reply.Header().Get("Set-Cookie")); err == nil && cookie.Value != "" {
		v.cookie = cookie
	}
	return reply
}

func (v *visitor) get(path string) *httptest.ResponseRecorder { return v.do(http.MethodGet, path, "") }

func (v *visitor) logIn(password string, headers ...string) int {
	return v.do(http.MethodPost, "/login", url.Values{"password": {password}}.Encode(), headers...).Code
}

func TestNothingIsShownWithoutALogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &visitor{Handler: open(t, new(hospital)).handler()}
		shut := func() {
			t.Helper()
			for _, path := range []string{"/", "/sources", "/sources/missed", "/source?name=lab-00001", "/backups/held", "/erasures", "/report.csv"} {
				reply := v.get(path)
				require.Regexp(t, `^/login($|\?next=)`, reply.Header().Get("Location"))
				require.NotContains(t, reply.Body.String(), "ward")
				require.Equal(t, contentPolicy, reply.Header().Get("Content-Security-Policy"))
			}
		}
		shut()
		require.Equal(t, http.StatusForbidden, v.logIn(password, "Sec-Fetch-Site", "cross-site"))
		for range guessBurst {
			require.Equal(t, http.StatusForbidden, v.logIn(""))
		}
		require.Equal(t, http.StatusTooManyRequests, v.logIn(password))
		shut()
		for _, leave := range []func(){func() { v.do(http.MethodPost, "/logout", "") }, func() { time.Sleep(sessionLife) }} {
			time.Sleep(guessEvery)
			require.Equal(t, http.StatusSeeOther, v.logIn(password))
			require.True(t, v.cookie.HttpOnly)
			require.Contains(t, v.get("/").Body.String(), "ward")
			leave()
			shut()
		}
	})
}

func TestManyViewersOfAWholeFleetCostOneListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(hospital)
		v := &visitor{Handler: open(t, h).handler()}
		v.logIn(password)
		time.Sleep(slowLife)
		var viewers sync.WaitGroup
		for range 20 {
			viewers.Go(func() {
				for _, path := range []string{"/", "/sources/missed?page=2", "/sources/missed?page=-9", "/sources/missed?page=99999999999999999999&q=LAB"} {
					reply := v.get(path)
					assert.Equal(t, http.StatusOK, reply.Code)
					assert.Less(t, reply.Body.Len(), 32<<10)
				}
			})
		}
		viewers.Wait()
		require.EqualValues(t, 2, h.listings.Load())
		require.Equal(t, absent, strings.Count(v.get("/report.csv").Body.String(), "\nmissed,"))
	})
}

func TestOldFiguresAreNeverShownAsFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := open(t, new(hospital))
		v := &visitor{Handler: d.handler()}
		v.logIn(password)
		failure := make(chan error)
		d.status.take = func(context.Context) (*client.Status, error) { return nil, <-failure }
		time.Sleep(statusLife)
		require.Contains(t, v.get("/").Body.String(), "these are the last figures")
		require.NotContains(t, v.get("/").Body.String(), "8 of 8")
		failure <- vault.Errorf(vault.Unavailable, "no node answers")
		page := v.get("/").Body.String()
		require.Contains(t, page, "no node answers")
		require.NotContains(t, page, "Healthy")
		require.NotContains(t, page, "8 of 8")
		require.Contains(t, page, "0 of 8 answer")

		time.Sleep(retryAfter)
		v.get("/")
		failure <- vault.Errorf(vault.Denied, "it was revoked")
		page = v.get("/").Body.String()
		require.Contains(t, page, "it was revoked")
		require.NotContains(t, page, "ward")
		require.Equal(t, http.StatusServiceUnavailable, v.get("/report.csv").Code)
	})
}

func TestTheAdviceStaysWhileAFrozenSiteSlowsTheNextReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := open(t, new(hospital))
		v := &visitor{Handler: d.handler()}
		v.logIn(password)
		d.status.take = func(context.Context) (*client.Status, error) {
			time.Sleep(6 * time.Second)
			return outage(8, 0), nil
		}
		for _, look := range []struct {
			after time.Duration
			says  string
		}{{time.Minute, "Unknown"}, {time.Minute, "What to do"}, {time.Minute, "What to do"}, {time.Hour, "Unknown"}} {
			time.Sleep(look.after)
			require.Contains(t, v.get("/").Body.String(), look.says)
		}
		d.status.get(t.Context())
	})
}

func TestALoginLeadsOnlyToTheDashboardsOwnPages(t *testing.T) {
	for next, want := range map[string]string{
		"/source?name=a%2Fb&page=2": "/source?name=a%2Fb&page=2", "/report.csv": "/report.csv",
		"": "/", "//example.invalid": "/", `/\example.invalid`: "/", "https://example.invalid/": "/", "/\t/example.invalid": "/", "/a/../": "/",
	} {
		require.Equal(t, want, placeAfterLogin(httptest.NewRequest(http.MethodPost, "/login?"+url.Values{"next": {next}}.Encode(), nil)))
	}
}

func TestSearchIgnoresCaseSpacesAndTheFormOfAccents(t *testing.T) {
	names := []string{"Ward 7 Büro", "ward-70", "STRASSE", "bad\xff", "ward-7"}
	for typed, want := range map[string][]string{
		" WARD-7\u00a0": {"ward-7", "ward-70"}, "ward  7 bu\u0308ro\u200b": {"Ward 7 Büro"}, "straße": {"STRASSE"}, `d\xff`: {"bad\xff"}, "x-ray": nil,
	} {
		require.Equal(t, want, search(&listPage{Search: typed}, names, func(name string) []string { return []string{name} }), typed)
	}
}

func TestMetricsCountMissesAndDeadlinesAndNameNothing(t *testing.T) {
	page := (&visitor{Handler: open(t, new(hospital)).metricsHandler()}).get("/metrics").Body.String()
	for _, line := range []string{
		`silent_sources 260`, `sources{kind="missed"} 260`, `sources{kind="shrunk"} 1`,
		`erasure_requests{state="near"} 1`, `erasure_requests{state="overdue"} 0`, `erasure_requests{state="retained"} 1`,
	} {
		require.Contains(t, page, "\nlockvault_report_"+line+"\n")
	}
	require.NotRegexp(t, "ward|DSR", page)
}

func TestHistorySurvivesARestartAndSparesOtherFiles(t *testing.T) {
	d := open(t, new(hospital))
	again, err := New(d.config)
	require.NoError(t, err)
	require.Len(t, again.history.samples, 91)
	for _, content := range []string{"notes", `{"kind": "client"}`, `{"format": "lockvault space history", "version": 2}`} {
		require.NoError(t, os.WriteFile(d.config.History, []byte(content), 0o600))
		_, err := New(d.config)
		require.ErrorIs(t, err, vault.Invalid)
		kept, err := os.ReadFile(d.config.History)
		require.NoError(t, err)
		require.Equal(t, content, string(kept))
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, _, err := open(t, new(hospital)).Listen(address, "", "")
		require.ErrorContains(t, err, "needs --tls-cert")
	}
	config := configFor(t, new(hospital))
	config.Password = "short"
	_, err := New(config)
	require.ErrorIs(t, err, vault.Invalid)
}

func BenchmarkOverview(b *testing.B) {
	v := &visitor{Handler: open(b, new(hospital)).handler()}
	v.logIn(password)
	for b.Loop() {
		require.Equal(b, http.StatusOK, v.get("/").Code)
	}
}
