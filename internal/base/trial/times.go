package trial

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

var (
	mu    sync.Mutex
	times = map[string][2]float64{}
)

// Time adds the time since a moment to a step's, and returns the present.
func Time(step string, since time.Time) time.Time {
	now := time.Now()
	mu.Lock()
	defer mu.Unlock()
	times[step] = [2]float64{times[step][0] + 1, times[step][1] + now.Sub(since).Seconds()}
	return now
}

func flush() {
	var out []byte
	mu.Lock()
	for step, t := range times {
		out = fmt.Appendln(out, step, t[0], t[1])
	}
	clear(times)
	mu.Unlock()
	if len(out) > 0 {
		f, _ := os.OpenFile(file+".times", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		_, _ = f.Write(out)
		_ = f.Close()
	}
}

// Means returns each step's mean milliseconds since the last call.
func Means() (out string) {
	time.Sleep(250 * time.Millisecond)
	raw, _ := os.ReadFile(file + ".times")
	_ = os.Remove(file + ".times")
	all := map[string][2]float64{}
	for line := range strings.Lines(string(raw)) {
		var step string
		var n, sum float64
		_, _ = fmt.Sscan(line, &step, &n, &sum)
		all[step] = [2]float64{all[step][0] + n, all[step][1] + sum}
	}
	for _, step := range slices.Sorted(maps.Keys(all)) {
		out += fmt.Sprintf(" %s%.0f", step[1:], 1e3*all[step][1]/all[step][0])
	}
	return out + fmt.Sprintf(" G%.0f made %.0f", all["fo"][0], all["mM"][0])
}
