package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func (w *world) tickLink(s vault.Site, t *Tick) {
	t.Term, t.After = 1, Now(w.at(s)).Ticks
	w.do(s, &Command{Op: &Command_Tick{Tick: t}})
}

func TestR13_OnlyRunTimeInTouchShortensThePauseInExpiry(t *testing.T) {
	const minute = int64(time.Minute)
	w := newWorld(t)
	for _, step := range []struct {
		tick *Tick
		want time.Duration
	}{
		{&Tick{Apart: 10 * minute}, 10 * time.Minute},
		{&Tick{Elapsed: minute, Together: minute}, 9 * time.Minute},
		{&Tick{Elapsed: minute, Date: dawn + year.Milliseconds()}, 9 * time.Minute},
		{&Tick{Elapsed: minute, Together: 5 * minute}, 8 * time.Minute}, // the raw clock ran slower
		{&Tick{LeastPause: minute}, 8 * time.Minute},
		{&Tick{LeastPause: 20 * minute}, 20 * time.Minute},
		{&Tick{Apart: int64(year)}, MaxExpiryPause},
	} {
		w.tickLink(east, step.tick)
		require.Equal(t, step.want, ExpiryPause(w.at(east)), step.tick)
	}
}

func TestR13_EitherSitesPauseStopsAnExpiryAndNoErasure(t *testing.T) {
	for s := range vault.Site(vault.Sites) {
		w := newWorld(t)
		kept := &Upload{Source: "s", Keep: span(time.Minute)}
		id, other := w.backup(east, kept, refsOf(1)), w.backup(east, kept, refsOf(2))
		w.pass(2 * time.Minute)
		w.tickLink(s, &Tick{Apart: int64(time.Minute)})
		require.Equal(t, vault.Locked, w.change(id, w.intent(Action_EXPIRE)))
		require.Zero(t, w.erase(other))
		w.tickLink(s, &Tick{Elapsed: int64(time.Minute), Together: int64(time.Minute)})
		require.Zero(t, w.change(id, w.intent(Action_EXPIRE)))
		require.Equal(t, atNeither, w.exists(id))
	}
}
