package catalog

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Nobody can lock or hold a backup while the sites are apart. So nothing expires until they have been in touch again
// for as long as they were apart (R13). Each cell logs that pause with its ticks, which read no wall clock.
//
// For example, after a cut of 3 hours the pause is 3 hours. If the link then works for 1 hour and fails for 2, it is 4.

// MaxExpiryPause is the longest that a separation puts expiry off.
const MaxExpiryPause = 24 * time.Hour

const pauseTable table = 'P'

// ExpiryPause returns how much longer this cell must be in touch with its twin before anything may expire.
func ExpiryPause(r rsm.Reader) time.Duration { return time.Duration(numberIn(r.Get(pauseTable.key()))) }

// NextPause returns what becomes of a pause after some time apart, and then some in touch.
func NextPause(pause, apart, together time.Duration) time.Duration {
	return max(min(pause+apart, MaxExpiryPause)-together, 0)
}

// tickPause logs what a tick says of the link, given the run time that it has added.
func (m *machine) tickPause(t *Tick, elapsed time.Duration) {
	before := ExpiryPause(m)
	pause := NextPause(before, time.Duration(t.Apart), min(time.Duration(t.Together), elapsed))
	pause = max(pause, time.Duration(t.LeastPause))
	switch pause {
	case before:
	case 0:
		m.Delete(pauseTable.key())
	default:
		m.Set(pauseTable.key(), number(uint64(pause)))
	}
}

// checkPause refuses an expiry while either site's pause lasts.
func checkPause(r rsm.Reader, b *Backup, in *Intent) *Refusal {
	pause := max(ExpiryPause(r), time.Duration(in.Pause))
	if in.Action != Action_EXPIRE || pause == 0 {
		return nil
	}
	refusal := Refused(vault.Locked, "backup %s is kept for now, since the sites have lately been out of touch", b.ID())
	refusal.Wait, refusal.PutOff = int64(pause), true
	return refusal
}
