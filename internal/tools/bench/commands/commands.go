// Package commands times small backups as real machines make them: each is a new process, with
// its own folder, config and cache on disk. Its workload is that of package fleet.
package commands

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

// filesAtOnce is how many machines' folders are written or checked in parallel.
const filesAtOnce = 64

// Options describe a run.
type Options struct {
	Program  string
	Seed     uint64
	Machines int
	AtOnce   int
	Nights   int
	// Report gets each night's figures as they come.
	Report func(*Figures)
}

// Figures describe one night. Durations are in seconds.
type Figures struct {
	Night   int     `json:"night"`
	Backups int     `json:"backups"`
	Window  float64 `json:"window_seconds"`
	P50     float64 `json:"p50_seconds"`
	P99     float64 `json:"p99_seconds"`
	// CommandCPU is that of all the night's processes together.
	CommandCPU float64 `json:"command_cpu_seconds"`
}

type run struct {
	*stage.Stage
	Options
	dir string
}

// Run plays every night, and restores each backup at both sites.
func Run(ctx context.Context, cluster *stage.Cluster, options Options) (nights []*Figures, err error) {
	kinds, whole := []fleet.Kind{fleet.Laptops, fleet.Servers, fleet.Databases}, 0
	for _, kind := range kinds {
		whole += kind.Count
	}
	r := &run{Options: options}
	if r.Stage, err = stage.New(ctx, cluster, fleet.New(options.Seed, float64(options.Machines)/float64(whole), kinds...)); err != nil {
		return nil, err
	}
	defer r.Close()
	if r.dir, err = os.MkdirTemp("", "lockvault-machines-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.dir)) }()
	for night := 1; night <= r.Nights; night++ {
		if night > 1 {
			r.Fleet.Advance()
		}
		figures, err := r.play(ctx, night)
		if err != nil {
			return nil, fmt.Errorf("night %d: %w", night, err)
		}
		r.Report(figures)
		nights = append(nights, figures)
	}
	return nights, nil
}

func (r *run) play(ctx context.Context, night int) (*Figures, error) {
	turns := r.Fleet.Schedule()
	if err := stage.Each(ctx, turns, filesAtOnce, func(_ context.Context, _ int, turn fleet.Turn) error {
		return r.lay(turn.Machine)
	}); err != nil {
		return nil, err
	}
	saved, took := make([]stage.Saved, len(turns)), make([]time.Duration, len(turns))
	var cpu atomic.Int64
	opened := time.Now()
	if err := stage.Each(ctx, turns, r.AtOnce, func(ctx context.Context, i int, turn fleet.Turn) (err error) {
		command, began := r.command(ctx, turn), time.Now()
		if saved[i].ID, err = backUp(command); err != nil {
			return fmt.Errorf("back up %s: %w", turn.Machine.Name, err)
		}
		took[i] = time.Since(began)
		cpu.Add(int64(command.ProcessState.UserTime() + command.ProcessState.SystemTime()))
		return nil
	}); err != nil {
		return nil, err
	}
	figures := &Figures{Night: night, Backups: len(turns), Window: time.Since(opened).Seconds(), CommandCPU: time.Duration(cpu.Load()).Seconds()}
	slices.Sort(took)
	figures.P50, figures.P99 = took[len(took)/2].Seconds(), took[len(took)*99/100].Seconds()
	return figures, stage.Each(ctx, turns, filesAtOnce, func(ctx context.Context, i int, turn fleet.Turn) error {
		saved[i].Machine, saved[i].Digest = turn.Machine, turn.Machine.Digest()
		for _, at := range r.Sites {
			if _, err := stage.Verify(ctx, at, &saved[i], client.ReadOptions{}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *run) path(m *fleet.Machine, name string) string { return filepath.Join(r.dir, m.Name, name) }

// lay brings a machine's folder up to date, and leaves alone the files that have not changed.
func (r *run) lay(m *fleet.Machine) error {
	kept := map[string]bool{}
	for _, file := range m.Files {
		path := filepath.Join(r.path(m, "files"), file.Path)
		if kept[path] = true; r.Fleet.Night() > 1 && file.Night < r.Fleet.Night() {
			continue
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, file.Data, 0o600)); err != nil {
			return err
		}
	}
	if r.Fleet.Night() == 1 {
		return r.ConfigOf(m).Save(r.path(m, "config.json"))
	}
	return filepath.WalkDir(r.path(m, "files"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || kept[path] {
			return err
		}
		return os.Remove(path)
	})
}

func (r *run) command(ctx context.Context, turn fleet.Turn) *exec.Cmd {
	m := turn.Machine
	command := exec.CommandContext(ctx, r.Program, "backup", r.path(m, "files"),
		"--source", m.Name, "--site", r.SiteName(turn.Site), "--config", r.path(m, "config.json"), "--json")
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+r.path(m, "cache"), "XDG_STATE_HOME="+r.path(m, "state"))
	return command
}

func backUp(command *exec.Cmd) (client.BackupID, error) {
	var complaint strings.Builder
	command.Stderr = &complaint
	out, err := command.Output()
	var result struct{ ID string }
	if err == nil {
		err = json.Unmarshal(out, &result)
	}
	if err != nil {
		return client.BackupID{}, fmt.Errorf("%w: %s", err, strings.TrimSpace(complaint.String()))
	}
	return vault.ParseBackupID(result.ID)
}
