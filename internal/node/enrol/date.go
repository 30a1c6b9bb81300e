package enrol

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// dateStep is how often the cluster's date moves. Each move is a new map for every client.
	dateStep = 24 * time.Hour
	// dateCatchUp is how many steps it may move at once, to make up for downtime.
	dateCatchUp = 2
	// dateLook is how often a leader looks whether a step is due.
	dateLook = time.Hour
)

// dateTimer measures how long the cluster's date has stood, as far as this node has seen.
// Followers keep it too, since a leader may not last a day.
type dateTimer struct {
	mu            sync.Mutex
	date          int64
	since, newMap time.Time
}

func (t *dateTimer) noteNewMap() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.newMap = time.Now()
}

// age never says too much: a date that is new to it came with the last map, or before that.
func (t *dateTimer) age(date int64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if date != t.date || t.since.IsZero() {
		t.date, t.since = date, t.newMap
	}
	return time.Since(t.since)
}

// keepDate moves the cluster's date towards this node's clock, but never by much
// more than the time that it has itself seen pass.
func (s *Service) keepDate(ctx context.Context, _ uint64) {
	for pace.Sleep(ctx, dateLook) {
		from := s.config.Peers.Map().GetCredentials().GetDate()
		date := min(s.config.Clock.Now().Unix(), from+dateCatchUp*int64(dateStep/time.Second))
		if s.date.age(from) < dateStep || from == 0 || date <= from {
			continue
		}
		_, err := s.config.UpdateMap(ctx, nil, func(m *site.Map) error {
			m.Credentials.Date = max(m.Credentials.Date, date)
			return nil
		})
		s.date.noteNewMap()
		if err == nil {
			err = s.config.Records.Change(ctx, nil, func(tx *records.Tx) error {
				s.config.Revocations.dropLapsed(tx, false)
				return nil
			})
		}
		if err != nil {
			s.config.Logger.Warn("cannot move the date by which credentials and revocations expire", "error", err)
		}
	}
}
