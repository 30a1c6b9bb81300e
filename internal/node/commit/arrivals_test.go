package commit

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGroupWaitsForCompanyOnlyInARush(t *testing.T) {
	const gap = 10 * time.Millisecond
	for name, c := range map[string]struct {
		backups, sources int
		gap, since       time.Duration
		gone, hellos     int
		uploads          int
		waits            bool
	}{
		"a lone backup":                     {backups: 1, sources: 1},
		"a few sources that save fast":      {backups: 50, sources: rushSources - 1, gap: time.Millisecond},
		"many sources, far apart":           {backups: 50, sources: 50, gap: time.Second},
		"many that still read":              {hellos: 1 + rushReaders, backups: 1, sources: 1, since: time.Second, waits: true},
		"few that still read":               {hellos: rushReaders, backups: 1, sources: 1, since: time.Second},
		"many that have read for long":      {hellos: 50, backups: 1, sources: 1, since: 2 * rushSpan},
		"the last reader of a rush":         {hellos: 11, backups: 10, sources: 10, since: stragglerPause - gap, waits: true},
		"one that takes long":               {hellos: 11, backups: 10, sources: 10, since: stragglerPause},
		"one that would hold up many":       {hellos: 31, backups: 30, sources: 30, since: stragglerPatience / 30},
		"one that would hold up fewer":      {hellos: 31, backups: 30, sources: 30, gone: 1, since: stragglerPatience / 30, waits: true},
		"one that has opened an upload":     {hellos: 11, uploads: 1, backups: 10, sources: 10},
		"one beside a few others":           {hellos: rushReaders - 1, backups: 3, sources: 3},
		"a rush":                            {backups: 20, sources: 20, gap: gap, since: gap, waits: true},
		"a rush that has paused":            {backups: 20, sources: 20, gap: gap, since: quietGaps * gap},
		"a rush with enough waiting":        {backups: enoughMembers, sources: 100, gap: gap},
		"a rush whose last group has left":  {backups: enoughMembers, sources: 100, gap: gap, gone: enoughMembers - 1, waits: true},
		"a lone backup after a rush's last": {backups: 20, sources: 20, gap: gap, since: time.Minute},
	} {
		a, now := new(arrivals), time.Unix(1e9, 0)
		for i := range c.hellos {
			a.expect(strconv.Itoa(i), now)
		}
		for i := range c.backups {
			now = now.Add(c.gap)
			a.add(strconv.Itoa(i%c.sources), now)
		}
		for i := range c.uploads {
			a.forget(strconv.Itoa(c.hellos - 1 - i))
		}
		a.leave(c.gone)
		require.Equal(t, c.waits, a.worthWaiting(now.Add(c.since)), name)
	}
}
