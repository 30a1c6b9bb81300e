// Package history checks Lockvault's promises from outside. It goes by the public
// client and the manual: it records every request and answer while faults strike, and
// judges the record alone. No verdict on safety depends on how fast anything ran.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
)

// The verbs of a record.
const (
	verbBackup  = "backup"
	verbRestore = "restore"
	verbList    = "list"
	verbLock    = "lock"
	verbHold    = "hold"
	verbRelease = "release"
	verbErase   = "erase"
	verbGC      = "gc"
	verbRedact  = "redact"
	verbCheck   = "check"
	// These are about a whole source.
	verbHoldSource    = "hold source"
	verbReleaseSource = "release source"
	verbOpenCase      = "open case"
	verbCloseCase     = "close case"
	verbShowCase      = "show case"
	// These turn a setting on or off.
	verbSetQuota      = "set quota"
	verbSetHold       = "set hold"
	verbSetCredential = "set credential"
	verbSetPolicy     = "set policy"
	verbRevoke        = "revoke"
	// verbOverstep is a request that its credential does not allow.
	verbOverstep = "overstep"
	// verbAsk is a request whose client knows the right answer, and verbTrespass a backup that must be refused.
	verbAsk      = "ask"
	verbTrespass = "bad backup"
	// verbFault lasts from the first blow until the cluster is healthy again.
	verbFault = "fault"
	// verbIsolation lasts from a cut that the check makes for a demand until the cluster is healthy again.
	verbIsolation = "isolation"
	// verbDemand is something that must succeed whatever came before, such as healing.
	verbDemand = "demand"
)

// The answers that the check tells apart. All others mean that nothing changed.
const (
	done     = "done"
	locked   = "locked"
	notFound = "not found"
	unknown  = "unknown"
	damaged  = "damaged"
	hung     = "hung"
	failed   = "failed"
	denied   = "denied"
)

var answers = map[client.Kind]string{
	0: done, client.Locked: locked, client.NotFound: notFound, client.Unknown: unknown, client.Damaged: damaged,
	client.Failed: failed, client.Invalid: "invalid", client.Unavailable: "unavailable", client.Incomplete: "incomplete",
	client.Denied: denied, client.Full: "full", client.Busy: "busy", client.OneSite: unknown,
}

// Event is one line of a record. Times count from the start of the run, on the monotonic clock.
type Event struct {
	// A change is written twice under one Number: as unknown when it starts, and with its answer.
	Number uint64        `json:"number,omitzero"`
	Verb   string        `json:"verb"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	// Site is 1 or 2 if the client was tied to the first or second site, or a fault took a log there.
	Site   int             `json:"site,omitzero"`
	ID     client.BackupID `json:"id,omitzero"`
	Source string          `json:"source,omitzero"`
	// Copy is the ID that a redaction gave its copy. Bytes, Digest and Cases then describe that copy.
	Copy client.BackupID `json:"copy,omitzero"`
	// Cases are the references of the cases whose file a backup holds, or the one that a request is about.
	Cases []string `json:"cases,omitzero"`
	// Policy is how long a policy keeps every backup of the source. It also locks each day's first.
	Policy time.Duration `json:"policy,omitzero"`
	// OneSite means that one site took the change alone. What is unknown is when the other does.
	OneSite bool `json:"one_site,omitzero"`
	// Held means that a backup's source is under a hold that is never released.
	Held bool `json:"held,omitzero"`
	// Bytes is a backup's size. No two attempts of a source have the same, so it
	// tells whose backup is listed when the client never learnt the ID.
	Bytes uint64 `json:"bytes,omitzero"`
	// NewBytes is how much of a backup had to be sent, and Retries how many of its calls were repeated.
	NewBytes uint64 `json:"new_bytes,omitzero"`
	Retries  uint64 `json:"retries,omitzero"`
	// Digest covers every name and byte that was backed up or restored.
	Digest string        `json:"digest,omitzero"`
	Lock   time.Duration `json:"lock,omitzero"`
	Keep   time.Duration `json:"keep,omitzero"`
	Hold   string        `json:"hold,omitzero"`
	// Slow means that the client dawdled on purpose, and Killed that it was cut off midway.
	Slow   bool `json:"slow,omitzero"`
	Killed bool `json:"killed,omitzero"`
	// Jammed means that the network may have held up any of its calls.
	Jammed bool `json:"jammed,omitzero"`
	// Off means that a setting is to be turned off, and Again that it is as asked already.
	Off   bool `json:"off,omitzero"`
	Again bool `json:"again,omitzero"`

	Answer string `json:"answer"`
	Error  string `json:"error,omitzero"`
	// BadReceipt says why an erasure's receipt is not both sites' word for it.
	BadReceipt string `json:"bad_receipt,omitzero"`
	// Wrong says how an answer differs from the one that its client knew to be right.
	Wrong string `json:"wrong,omitzero"`
	// LastRead is when a restore was last asked for bytes, and gave some.
	LastRead time.Duration `json:"last_read,omitzero"`
	Listed   []Listed      `json:"listed,omitzero"`
	// Alone means that some cell gave its part of a listing alone, which an empty one would not show.
	Alone bool `json:"alone,omitzero"`

	// What names a fault, a demand or a case's state, and Blows the steps of a fault.
	What  string   `json:"what,omitzero"`
	Blows []string `json:"blows,omitzero"`
	// Mild means that clients should not notice the fault.
	Mild bool `json:"mild,omitzero"`
	// LosesLog means that Cell, at Site, forgets all that its twin had not heard.
	LosesLog bool          `json:"loses_log,omitzero"`
	LostAt   time.Duration `json:"lost_at,omitzero"` // when the last nodes to have it began to be killed
	Cell     int           `json:"cell,omitzero"`    // or everyCell
	// Amid means that other faults may have kept the twin out of reach just before.
	Amid bool `json:"amid,omitzero"`
}

const everyCell = -1

func (e *Event) overlaps(start, end time.Duration) bool { return start < e.End && e.Start < end }

// mayAct says whether a request was not refused.
func (e *Event) mayAct() bool { return e.Answer == done || e.Answer == unknown || e.Answer == hung }

// removes says whether a request asks for its backup to be erased, with or without a copy.
func (e *Event) removes() bool { return e.Verb == verbErase || e.Verb == verbRedact }

// Listed is one backup in an answer.
type Listed struct {
	ID          client.BackupID `json:"id"`
	Bytes       uint64          `json:"bytes"`
	Alone       bool            `json:"alone,omitzero"`
	Unconfirmed bool            `json:"unconfirmed,omitzero"`
	Damaged     bool            `json:"damaged,omitzero"`
	LockedUntil int64           `json:"locked_until,omitzero"` // Unix milliseconds
	KeepUntil   int64           `json:"keep_until,omitzero"`
	Holds       []string        `json:"holds,omitzero"`
	SourceHeld  bool            `json:"source_held,omitzero"`
	Created     int64           `json:"created,omitzero"`
}

func listed(l *client.Listing) Listed {
	out := Listed{
		ID: l.ID, Bytes: l.LogicalBytes, Unconfirmed: l.Unconfirmed, Alone: l.Alone, Damaged: l.Damaged, Created: l.Created.UnixMilli(),
		LockedUntil: max(0, l.LockedUntil.UnixMilli()), KeepUntil: max(0, l.KeepUntil.UnixMilli()),
	}
	for _, hold := range l.Holds {
		if hold.Sources != "" {
			out.SourceHeld = true
		} else {
			out.Holds = append(out.Holds, hold.Name)
		}
	}
	return out
}

func (e *Event) String() string {
	line, _ := json.Marshal(e) // an Event has nothing that cannot be marshalled
	return string(line)
}

// recorder keeps events in memory, and writes each as it ends.
type recorder struct {
	began   time.Time
	changes atomic.Uint64
	// simulation may be nil.
	simulation Simulation

	mu     sync.Mutex
	out    io.Writer
	events []*Event
	err    error
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

// begin starts an event. It writes a change at once, so that a record is true wherever it ends.
func (r *recorder) begin(e *Event) {
	e.Start = r.now()
	if e.Verb != verbRestore && e.Verb != verbList && e.Verb != verbShowCase && e.Verb != verbAsk && e.Verb != verbDemand {
		e.Number = r.changes.Add(1)
		asked := *e
		asked.End, asked.Answer = e.Start, unknown
		r.write(&asked)
	}
}

// add ends an event with the answer that err stands for, unless it has one.
func (r *recorder) add(e *Event, err error) {
	e.End = r.now()
	if e.Answer == "" {
		e.Answer, e.OneSite = answers[client.KindOf(err)], client.KindOf(err) == client.OneSite
	}
	if err != nil {
		e.Error = err.Error()
	}
	r.keep(e)
}

func (r *recorder) keep(e *Event) {
	if r.simulation != nil {
		r.simulation.Answered(e)
	}
	r.write(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = append(r.events, e)
}

func (r *recorder) write(e *Event) {
	line := e.String()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		_, r.err = fmt.Fprintln(r.out, line)
	}
}

// ReadRecord reads what Run wrote.
func ReadRecord(r io.Reader) (events []*Event, err error) {
	asked := map[uint64]*Event{}
	for decoder := json.NewDecoder(bufio.NewReader(r)); ; {
		e := new(Event)
		if err := decoder.Decode(e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("event %d of the record: %w", len(events)+1, err)
		}
		if e.Start < 0 || e.End < e.Start {
			return nil, fmt.Errorf("event %d of the record ends before it starts", len(events)+1)
		}
		if earlier := asked[e.Number]; earlier != nil && e.Number > 0 {
			*earlier = *e
		} else {
			events, asked[e.Number] = append(events, e), e
		}
	}
}
