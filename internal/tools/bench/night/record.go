package night

import (
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Timing is one backup in a run's record. Times are Unix seconds.
type Timing struct {
	Night     int          `json:"night"`
	Began     float64      `json:"began"`
	Ended     float64      `json:"ended"`
	Site      vault.Site   `json:"site"`
	Cell      vault.CellID `json:"cell"`
	SentBytes uint64       `json:"sent_bytes"`
	Retries   uint64       `json:"retries"`
}

func unixSeconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// summarize fills in how long the backups took, and when they had ended.
func (f *Figures) summarize(timings []Timing) {
	took, ended := make([]float64, len(timings)), make([]float64, len(timings))
	for i, t := range timings {
		took[i], ended[i] = t.Ended-t.Began, t.Ended-unixSeconds(f.Opened)
	}
	slices.Sort(took)
	slices.Sort(ended)
	count := len(timings)
	f.P50, f.P99, f.Slowest = took[count/2], took[count*99/100], took[count-1]
	f.HalfEnded, f.NineTenthsEnded = ended[count/2], ended[count*9/10]
}

// record writes a line of JSON for each backup.
func record(to io.Writer, timings []Timing) error {
	lines := json.NewEncoder(to)
	for _, t := range timings {
		if err := lines.Encode(t); err != nil {
			return err
		}
	}
	return nil
}
