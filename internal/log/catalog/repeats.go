package catalog

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

// A source's restores may not be refused, and each is owed to the audit trail, which is kept for good. So past a ration
// for the day, an act gets one entry at once, and one more when the day is over that counts its repeats.

const (
	repeatTable table = 'N'
	// repeatDay is in run time.
	repeatDay = 24 * time.Hour
	// rowsPerTick bounds the work of ending a day.
	rowsPerTick = 1000
	digestSize  = 16
	// rationKeySize is that of a source's count of entries. The key of an act goes on with the act's digest.
	rationKeySize = prefixSize + 8 + digestSize
)

func (k key) digest(format string, args ...any) key {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return append(k, sum[:digestSize]...)
}

func (m *machine) today() key { return repeatTable.key().u64(m.meta.runTime / uint64(repeatDay)) }

func remark(e *Event, text string) { e.Detail = strings.TrimPrefix(e.Detail+"; "+text, "; ") }

// countRepeat reports whether an event has been counted, and so needs no entry now. The ration may be nil.
func (m *machine) countRepeat(ration *Ration, event *Event) bool {
	if ration == nil {
		return false
	}
	spent := m.today().digest("%s", ration.Source)
	if n := numberIn(m.Get(spent)); n < ration.Entries {
		m.Set(spent, number(n+1))
		return false
	}
	act := spent.digest("%q %q %x %q", event.Action, event.By, event.Backup, event.Detail)
	counted := m.Get(act)
	if counted == nil {
		m.Set(act, number(0))
		remark(event, "repeats of this within a day will be counted in one entry")
		return false
	}
	m.Set(act, append(number(numberIn(counted)+1), encode(event)...))
	return true
}

// recordRepeats gives the counts of days that are over their entries, each with the date of the last repeat.
func (m *machine) recordRepeats() {
	var keys, values [][]byte
	for k, value := range m.Scan(repeatTable.key(), m.today()) {
		if keys, values = append(keys, bytes.Clone(k)), append(values, bytes.Clone(value)); len(keys) == rowsPerTick {
			break
		}
	}
	for i, k := range keys {
		m.Delete(k)
		if n := numberIn(values[i]); len(k) > rationKeySize && n > 0 {
			event := decode[Event](values[i][8:])
			remark(event, fmt.Sprintf("the last of %d repeats that have no entries of their own", n))
			m.record(event)
		}
	}
}
