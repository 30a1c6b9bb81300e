package dashboard

import (
	"context"
	"encoding/csv"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func (h *hospital) SourceHolds(context.Context) ([]client.Hold, error) {
	return []client.Hold{{Name: "audit" + h.odd, Sources: "gone-*", PlacedBy: "olga", Placed: now}}, nil
}

func (h *hospital) Approvals(context.Context) (all []client.Approval, _ error) {
	if h.attacked {
		all = append(all, client.Approval{ID: "3f9c2a71b0", State: "waiting", RequestedBy: "root", Requested: now, Action: `invite "bob" as restore` + h.odd})
	}
	return all, nil
}

func (h *hospital) Unshared(_ context.Context, source string) (*client.Unshared, error) {
	if h.attacked && source == "" {
		return &client.Unshared{Parked: []*client.Listing{{Source: "ward-00003" + h.odd, Parked: true, AwaitsOfficer: true, Created: now}}}, nil
	}
	return new(client.Unshared), nil
}

func TestWhatNeedsSomebodyIsShownAndFitsAPhone(t *testing.T) {
	const odd = "<i class=planted>"
	b := browse(t, open(t, &hospital{attacked: true, odd: odd}).handler(), "")
	b.do(chromedp.EmulateViewport(360, 800))
	for name, c := range map[string]struct{ page, text string }{
		"attack":    {"/", `(?s)1 unusual.*lab-00010.*3f9c2a71b0.*an officer`},
		"alarms":    {"/sources/unusual", `(?s)lab-00010.*2,369 of 2,369 files.*[12] May 2031`},
		"history":   {"/source?name=lab-00010", `(?s)2,369 files.*unusual`},
		"approvals": {"/approvals", `"bob" as restore` + odd},
		"jobs":      {"/jobs", `(?s)wards.*20:00-06:00`},
		"causes":    {"/sources/missed?cause=quota-full", `(?s)259 no-agent.*ward-00000.*quota-full`},
		"agent":     {"/source?name=ward-00000", `(?s)0\.6\.0.*wards.*quota-full`},
		"parked":    {"/backups/parked", "ward-00003" + odd},
		"holds":     {"/holds", `(?s)audit.*gone-\*.*\b0\b.*inquest.*\b1\b`},
		"locked":    {"/backups/locked?q=lab-00007", "4 May 2038"},
	} {
		b.do(chromedp.Navigate(b.url + c.page))
		b.picture(name + "-phone")
		require.Regexp(t, c.text, b.text("main"))
		b.holds(`!document.querySelector('.planted')`)
		b.holds(`[...document.querySelectorAll('html, .card')].every(e => e.scrollWidth <= e.clientWidth)`)
	}
}

func TestLocksAndHoldsAreExportedWhole(t *testing.T) {
	v := &visitor{Handler: open(t, &hospital{odd: ";=1"}).handler()}
	rows := func(path string) [][]string {
		all, err := csv.NewReader(v.get(path).Body).ReadAll()
		require.NoError(t, err)
		return all
	}
	for _, path := range []string{"/locks.csv", "/holds.csv", "/holds", "/approvals", "/backups/parked"} {
		require.Contains(t, v.get(path).Header().Get("Location"), "/login")
	}
	require.Equal(t, http.StatusSeeOther, v.logIn(password))
	locks, held := rows("/locks.csv"), rows("/holds.csv")
	require.Len(t, locks, 1+fleet)
	require.Equal(t, "2038-05-04T08:00:00Z", locks[1][4])
	require.Len(t, held, 2)
	require.Equal(t, []string{"lab-00007", `inquest\x3b=1`}, []string{held[1][0], held[1][4]})
}
