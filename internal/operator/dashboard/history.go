package dashboard

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

const (
	sampleEvery    = 4 * time.Hour
	maxSamples     = 400 * 6
	historyFormat  = "lockvault space history"
	historyVersion = 1
)

// sample is what each site's disks held at one time.
type sample struct {
	Time      time.Time           `json:"time"`
	DiskBytes [vault.Sites]uint64 `json:"disk_bytes"`
}

type historyFile struct {
	Format  string   `json:"format"`
	Version int      `json:"version"`
	Samples []sample `json:"samples"`
}

// history is the record of space over time, which the cluster does not keep.
type history struct {
	path    string
	mu      sync.Mutex
	samples []sample // in order of time; replaced, never changed
}

// openHistory refuses a file that is not a history, since it would be written over.
func openHistory(path string) (*history, error) {
	var file historyFile
	raw, err := config.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf("read the history %q: %w", path, err)
	case json.Unmarshal(raw, &file) != nil || file.Format != historyFormat:
		return nil, vault.Errorf(vault.Invalid, "%s is not a history of space: choose another with --history", path)
	case file.Version > historyVersion:
		return nil, vault.Errorf(vault.Invalid, "%s was written by a newer Lockvault (format %d)", path, file.Version)
	}
	h := &history{path: path, samples: file.Samples}
	if err := h.save(); err != nil {
		return nil, fmt.Errorf("keep the history of space (--history chooses its file): %w", err)
	}
	return h, nil
}

func (h *history) save() error {
	return config.WriteJSON(h.path, historyFile{historyFormat, historyVersion, h.samples})
}

// sampleOf leaves out, as 0, a site with a node down, which would seem to have shrunk.
func sampleOf(status *client.Status) sample {
	s := sample{Time: status.Time}
	for i, site := range status.Sites {
		if site.NodesUp == site.Nodes {
			s.DiskBytes[i] = site.DiskBytes
		}
	}
	return s
}

// upTo leaves out samples that wrong clocks dated after now.
func (h *history) upTo(now time.Time) []sample {
	return slices.DeleteFunc(slices.Clone(h.samples), func(s sample) bool { return s.Time.After(now) })
}

func (h *history) record(status *client.Status) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if past := h.upTo(status.Time); len(past) > 0 && status.Time.Sub(past[len(past)-1].Time) < sampleEvery {
		return nil
	}
	samples := append(slices.Clone(h.samples[max(len(h.samples)-maxSamples+1, 0):]), sampleOf(status))
	slices.SortFunc(samples, func(a, b sample) int { return a.Time.Compare(b.Time) })
	h.samples = samples
	return h.save()
}

// until returns the history with the present at its end.
func (h *history) until(status *client.Status) []sample {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append(h.upTo(status.Time), sampleOf(status))
}
