package agent

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// An agent of 0.7.0 reads only version 1, so it starts afresh where it would misread a schedule.
const stateVersion = 2

var errKilled = errors.New("the agent was killed during the run, or its machine went down")

// state is what an agent keeps across restarts. Losing it costs at most the catching up of one night.
type state struct {
	Version int `json:"version"`
	// ID shows the nodes when the state has been lost. It is not 0.
	ID    uint64  `json:"id,string"`
	Tasks []*task `json:"jobs"`
	// Requests are the last few requests for a run that it has taken.
	Requests [][]byte `json:"requests"`
}

func (a *agent) stateFile() string {
	return filepath.Join(a.StateDir, url.QueryEscape(a.Source)+".json")
}

// open takes the state for this process alone.
func (a *agent) open() (unlock func(), _ error) {
	if err := os.MkdirAll(a.StateDir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(a.stateFile() + ".lock")
	alone, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !alone {
		return nil, vault.Errorf(vault.Failed, "an agent is already running for source %q", a.Source)
	}
	if a.state, err = readState(a.stateFile()); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			a.Logger.Warn("starting afresh, since the saved jobs cannot be read", "error", err)
		}
		a.state = &state{Version: stateVersion}
	}
	for a.ID == 0 {
		a.ID = rand.Uint64()
	}
	for _, t := range a.Tasks {
		if t.Last.Running {
			a.Logger.Warn("the job did not save everything", "job", t.Job.Name, "cause", api.CauseKilled, "error", errKilled)
			t.end(wallClock(), api.CauseKilled, errKilled.Error())
		}
	}
	a.save()
	return func() { _ = lock.Unlock() }, nil
}

func readState(file string) (*state, error) {
	raw, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	s := new(state)
	if err := json.Unmarshal(raw, s); err != nil {
		return nil, err
	}
	if s.Version < 1 || s.Version > stateVersion || slices.ContainsFunc(s.Tasks, func(t *task) bool { return t == nil || t.Job == nil || t.Last == nil }) {
		return nil, errors.New("the file is of another version")
	}
	for _, t := range s.Tasks {
		t.Last.Running = t.Last.Running && s.Version > 1 // version 1 kept that by chance, also over a clean stop
	}
	s.Version = stateVersion
	return s, nil
}

// save only warns, since a full disk must not stop the backups. The caller holds mu.
func (a *agent) save() {
	if err := config.WriteJSON(a.stateFile(), a.state); err != nil {
		a.Logger.Warn("cannot save how the jobs stand", "error", err)
	}
}
