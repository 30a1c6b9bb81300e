package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// accountEvery is how often a recovery prints how far each running source has come.
const accountEvery = 5 * time.Second

// watchRecovery has a recovery's progress shown on standard error, until stop.
func (a *app) watchRecovery(options *client.RecoverOptions, doing string) (stop func()) {
	bar, told := human.NewProgress(a.stderr, doing), time.Duration(-1)
	options.Progress = func(r *client.Recovery) {
		var done, total uint64
		var running []string
		ended, earlier := 0, 0
		for _, s := range r.Sources {
			switch {
			case s.Earlier:
				earlier++
				continue
			case s.State == client.Running:
				running = append(running, fmt.Sprintf("  %s: %s of %s\n", human.Name(s.Source), human.Bytes(s.Done), human.Bytes(max(s.Done, s.Total))))
			case s.State != client.Waiting:
				ended, s.Total = ended+1, s.Done
			}
			done, total = done+s.Done, total+max(s.Done, s.Total)
		}
		switch bar.Set(done, total); {
		case told < 0:
			if earlier > 0 {
				human.Printf(bar, "Carrying on: %s came back earlier. --restart begins anew.\n", human.Count(earlier, "source"))
			}
			human.Printf(bar, "%s %s, %s\n", doing, human.Count(len(r.Sources)-earlier, "source"), human.Bytes(total))
		case r.Took-told >= accountEvery:
			left := ""
			if r.Left > 0 {
				left = fmt.Sprintf(", about %v left", max(r.Left.Round(time.Second), time.Second))
			}
			human.Printf(bar, "%d of %d ended, %s of %s%s\n%s", ended+earlier, len(r.Sources), human.Bytes(done), human.Bytes(total), left, strings.Join(running, ""))
		default:
			return
		}
		told = r.Took
	}
	options.Ended = func(s client.RecoveredSource) {
		human.Printf(bar, "%s: %s\n", human.Name(s.Source), human.Line(outcomeOf(s, "done")))
	}
	options.Missed = func(source, path string, why error) {
		human.Printf(bar, "lockvault: not restored: %s: %s: %s\n", human.Name(source), showPath(path), human.Line(why.Error()))
	}
	return bar.Stop
}

// outcomeOf says what became of a source, with all that somebody about to start it should know.
func outcomeOf(s client.RecoveredSource, success string) string {
	switch {
	case s.State == client.NotRecovered:
		return "FAILED: " + s.Err.Error()
	case s.State != client.Recovered:
		return "NOT FINISHED"
	case s.Earlier:
		success += " earlier"
	}
	for _, of := range []struct {
		count uint64
		what  string
	}{
		{s.Restored.Torn, "torn"}, {s.Restored.Owners.Count, "without their owners"}, {s.Restored.Attributes.Count, "without some attributes"},
		{s.Restored.Renumbered.Count, "with owners renumbered"}, {s.Restored.Strangers.Count, "with owners unknown here"}, {s.Restored.Deleted, "deleted"},
	} {
		if of.count > 0 {
			success += fmt.Sprintf(", %s %s", human.Count(of.count, "path"), of.what)
		}
	}
	return success + remarks(s.Backup)
}

// printRecovery puts what did not come back last, where a reader's eye ends.
func printRecovery(w io.Writer, r *client.Recovery, success string, withDest bool) {
	var back, lacking [][]string
	header := []string{"SOURCE", "CRITICAL", "BACKUP", "MADE", "SIZE", "TIME", "TO", "RESULT"}
	for _, s := range r.Sources {
		row := []string{s.Source, "-", "-", "-", human.Bytes(s.Total), rounded(s.Took).String(), s.Dest, outcomeOf(s, success)}
		if s.Critical {
			row[1] = "yes"
		}
		if s.Backup != nil {
			row[2], row[3] = s.Backup.ID.String()[:12], human.Time(s.Backup.Created)
		}
		if !withDest {
			row = slices.Delete(row, 6, 7)
		}
		if s.State == client.Recovered {
			back = append(back, row)
		} else {
			lacking = append(lacking, row)
		}
	}
	if !withDest {
		header = slices.Delete(header, 6, 7)
	}
	human.Table(w, header, append(back, lacking...))
}

type recoveryJSON struct {
	Sources         []recoveredJSON   `json:"sources"`
	Recovered       int               `json:"done"`
	Bytes           uint64            `json:"logical_bytes"`
	Seconds         float64           `json:"seconds"`
	DueSeconds      float64           `json:"due_seconds"`
	DeadlineSeconds float64           `json:"deadline_seconds"`
	Rehearsal       *client.Rehearsal `json:"rehearsal,omitempty"`
}

type recoveredJSON struct {
	Source   string               `json:"source"`
	To       string               `json:"to"`
	Critical bool                 `json:"critical"`
	State    client.RecoveryState `json:"state"`
	Earlier  bool                 `json:"earlier"`
	Error    string               `json:"error,omitempty"`
	Backup   *listingJSON         `json:"backup"`
	Bytes    uint64               `json:"logical_bytes"`
	Seconds  float64              `json:"seconds"`
	LeftOut  uint64               `json:"left_out_for_cases"`
}

func recoveryAsJSON(r *client.Recovery) *recoveryJSON {
	out := &recoveryJSON{Seconds: r.Took.Seconds(), DueSeconds: r.DueTook.Seconds(), DeadlineSeconds: r.Deadline.Seconds()}
	for _, s := range r.Sources {
		one := recoveredJSON{s.Source, human.Name(s.Dest), s.Critical, s.State, s.Earlier, "", listingAsJSON(s.Backup), s.Done, s.Took.Seconds(), s.LeftOut}
		if s.Err != nil {
			one.Error = s.Err.Error()
		}
		if out.Sources = append(out.Sources, one); s.State == client.Recovered {
			out.Recovered, out.Bytes = out.Recovered+1, out.Bytes+s.Done
		}
	}
	return out
}
