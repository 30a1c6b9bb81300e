package jobs

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/summed"
)

// An agent that has stopped never calls again, so only a file can tell a restarted node of it. See docs/formats/records.md.
const (
	rosterFile, rosterVersion = "roster", 1
	rosterHeaderBytes         = 1 + 8
	maxRosterBytes            = 256 << 20
)

// loadRoster only warns, since no backup depends on the roster.
func (s *service) loadRoster() {
	body, err := summed.Read(s.FS, s.Dir, rosterFile, maxRosterBytes)
	if err == nil && len(body) >= rosterHeaderBytes && body[0] == rosterVersion {
		err = s.roster.decode(body)
	}
	if err != nil {
		s.Logger.Warn("cannot read what the agents last said", "error", err)
	}
}

// keepRoster writes the file after each change, but no more often than one agent calls, and once more when ctx ends.
func (s *service) keepRoster(ctx context.Context) {
	for stopping := false; !stopping; {
		select {
		case <-s.roster.changed:
		case <-ctx.Done():
			stopping = true
		}
		body, machines, err := s.roster.encode()
		if err == nil && machines > 0 {
			err = summed.Write(s.FS, s.Dir, rosterFile, body)
		}
		if err != nil {
			s.Logger.Warn("cannot save what the agents last said", "error", err)
		}
		pace.Sleep(ctx, pauseAmong(machines))
	}
}

func (r *roster) encode() (body []byte, machines int, _ error) {
	r.mu.Lock()
	now, values := time.Now(), r.bySource.Values()
	r.copied = now
	r.mu.Unlock()
	all := new(api.Machines)
	for _, h := range values {
		m := h.machine.CloneVT()
		m.SilentFor = int64(now.Sub(h.at))
		for _, job := range m.Jobs {
			job.Error = "" // it may name files
		}
		all.Machines = append(all.Machines, m)
	}
	raw, err := all.MarshalVT()
	header := binary.BigEndian.AppendUint64([]byte{rosterVersion}, uint64(now.UnixMilli()))
	return append(header, raw...), len(values), err
}

func (r *roster) decode(body []byte) error {
	all := new(api.Machines)
	if err := all.UnmarshalVT(body[rosterHeaderBytes:]); err != nil {
		return err
	}
	age := max(time.Since(time.UnixMilli(int64(binary.BigEndian.Uint64(body[1:])))), 0)
	for _, m := range all.Machines {
		r.bySource.Set(m.Source, heard{machine: m, at: time.Now().Add(-age - time.Duration(m.SilentFor))})
	}
	return nil
}
