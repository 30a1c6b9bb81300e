package peers

import (
	"time"

	"golang.org/x/time/rate"
)

// A round of probes costs a cell 56 calls and 8 syncs, and on noisy hosts some node always lags. So rounds have a budget.
// A calm cell seldom draws on it, and finds a slow node in a few tenths of a second. A cell that has spent it is
// restless: its nodes are late by turns, or its hosts differ. It probes forty times as seldom, and so demotes only a node
// that is grossly late for many seconds. It is calm again once it has needed no watch for about a minute.
const (
	savedRounds = 48
	calmRounds  = 32
)

// tempo is the time between two rounds, and how much later than its fellows a slow node is, however quick they are.
type tempo struct{ gap, leastLateness time.Duration }

var (
	calm     = tempo{50 * time.Millisecond, 15 * time.Millisecond}
	restless = tempo{2 * time.Second, 250 * time.Millisecond}
)

// budget is used only by the goroutine that watches.
type budget struct {
	rounds *rate.Limiter
	spent  bool
}

func newBudget() budget {
	return budget{rounds: rate.NewLimiter(rate.Every(restless.gap), savedRounds)}
}

func (b *budget) tempo() tempo {
	if b.spent = b.spent && b.rounds.Tokens() < calmRounds; b.spent {
		return restless
	}
	return calm
}

// spend pays for one round.
func (b *budget) spend() {
	if !b.rounds.Allow() {
		b.spent = true
	}
}
