package history

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Simulation is a cluster in this process, with its clients' network.
type Simulation interface {
	client.Network
	Cache() client.Cache
	// Strike deals faults until stop ends, and mends them. It records those that lose a log, with times since began.
	Strike(stop context.Context, began time.Time, record func(*Event))
	// Answered is told of each event as it ends.
	Answered(*Event)
	// Cut cuts or mends the link between the sites.
	Cut(bool)
}

// simulatedShare is how much smaller a simulation's large files are, since it runs thousands of times.
const simulatedShare = 64

func (r *run) scaled(bytes int) int {
	if r.simulation != nil {
		return bytes / simulatedShare
	}
	return bytes
}

func (r *run) network() client.Network {
	if r.simulation != nil {
		return r.simulation
	}
	return wire.TCP{}
}

// Saved reports whether a client was told that the event's backup is saved.
func (e *Event) Saved() bool { return e.Verb == verbBackup && e.Answer == done }

// Erased reports whether a client was told that the event's backup is erased.
func (e *Event) Erased() bool { return e.removes() && e.Answer == done }

// Loss returns the event of a fault in which every cell of a site, 1 or 2, lost the end of its log.
func Loss(what string, site int, start, lostAt, end time.Duration) *Event {
	return &Event{Verb: verbFault, What: what, Answer: done, LosesLog: true, Site: site, Cell: everyCell, Start: start, LostAt: lostAt, End: end}
}
