package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// longestStall is how long a backup may get no further.
const longestStall = 6 * time.Hour

var errStalled = errors.New("the backup got no further for six hours")

func (a *agent) run(ctx context.Context, t *task) {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	watchdog := time.AfterFunc(longestStall, func() { stop(errStalled) })
	defer watchdog.Stop()
	a.mu.Lock()
	job := t.Job
	t.begin(wallClock())
	a.save() // so that the next start knows, if the agent is killed
	a.mu.Unlock()
	a.news.Ring()

	result, err := a.backUp(running, job, func(done uint64) {
		watchdog.Reset(longestStall)
		a.mu.Lock()
		defer a.mu.Unlock()
		t.Last.DoneBytes = done
	})
	if result == nil && ctx.Err() != nil { // it stays owed, and is no failure
		a.mu.Lock()
		defer a.mu.Unlock()
		t.Last.Running = false
		a.save()
		return
	}
	if err != nil {
		err = errors.Join(context.Cause(running), err)
		a.Logger.Warn("the job did not save everything", "job", job.Name, "cause", causeOf(job, result, err), "error", err)
	} else {
		a.Logger.Info("saved", "job", job.Name, "backup", result.ID, "read_bytes", result.ReadBytes)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	t.end(wallClock(), causeOf(job, result, err), shortened(err))
	if result == nil && !proto.Equal(t.Job, job) { // the failure says nothing of the job as it is now
		t.ask()
	}
	a.save()
	a.news.Ring()
}

func (a *agent) backUp(ctx context.Context, job *api.Job, progress func(uint64)) (*client.BackupResult, error) {
	terms, err := jobfile.Check(job) // the machine does not take the cluster's word for a command's name
	if err != nil {
		return nil, err
	}
	if err := checkNoSecrets(job, secretFolders); err != nil {
		return nil, err
	}
	input, labels, err := a.inputOf(ctx, job)
	if err != nil {
		return nil, err
	}
	if job.Command != "" && a.WatchHangUps != nil {
		hungUp, stop := a.WatchHangUps()
		defer stop()
		input = input.Checked(hungUp)
	}
	options := client.BackupOptions{
		Source: a.Source, Keep: terms.Keep, Lock: terms.Lock, Park: job.Park, BytesPerSecond: int64(terms.Rate),
		Job: job.Name, Labels: labels, Progress: progress, TrustRestarts: a.TrustRestarts, TrustSyncs: job.TrustSyncs,
		Note: func(n client.Note) {
			a.Logger.Warn("a note on a file", "kind", n.Kind, "path", n.Path, "reason", n.Reason)
		},
	}
	if len(job.Paths) > 0 {
		options.Filter = client.Filter{
			Exclude: slices.Concat(job.Exclude, secretPatterns(job, secretFolders)), ExcludeCaches: job.ExcludeCaches,
			OneFileSystem: job.OneFileSystem,
		}
	}
	c, err := a.Connect()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.Backup(ctx, input, options)
}

// inputOf also returns the labels that describe the input.
func (a *agent) inputOf(ctx context.Context, job *api.Job) (client.Input, map[string]string, error) {
	switch {
	case job.Image != "":
		return client.Image(job.File, job.Image), nil, nil
	case job.Snapshot:
		return client.Snapshot(job.Paths[0]), nil, nil
	case job.Command == "":
		return client.Paths(job.Paths...), nil, nil
	}
	var line []string
	found, err := findProgram(a.CommandDir, job.Command)
	if err == nil {
		line, err = found.commandLine(ctx)
	}
	if err != nil {
		return client.Input{}, nil, errors.Join(errCommand, err)
	}
	command := exec.Command(line[0], line[1:]...) //nolint:noctx // the backup stops it
	command.Stderr = a.commandLog
	return client.Command(job.File, command), map[string]string{api.CommandLabel: found.digest}, nil
}

// causeOf returns one of those that mean a backup was made just if there is a result.
func causeOf(job *api.Job, result *client.BackupResult, err error) string {
	switch kind := vault.KindOf(err); {
	case err == nil:
		return ""
	case result != nil && result.Parked:
		return api.CauseParked
	case result != nil:
		return api.CauseIncomplete
	case errors.Is(err, errStalled):
		return api.CauseStalled
	case errors.Is(err, errCommand):
		return api.CauseCommand
	case kind == vault.NotFound:
		return api.CauseMissingPath
	case kind == vault.Denied:
		return api.CauseRefused
	case kind == vault.Full && strings.Contains(err.Error(), "quota"): // a node's error brings only its kind and its text
		return api.CauseQuota
	case kind == vault.Full:
		return api.CauseFull
	case vault.Transient(err):
		return api.CauseUnavailable
	case strings.Contains(err.Error(), "--allow-empty"):
		return api.CauseEmptied
	case kind == vault.Failed && job.Command != "":
		return api.CauseCommand
	}
	return api.CauseOther
}

func shortened(err error) string {
	if err == nil {
		return ""
	}
	text := human.Line(strings.ReplaceAll(err.Error(), "\n", ": "))
	return strings.ToValidUTF8(text[:min(len(text), api.MaxJobErrorBytes)], "")
}

// openCommandLog gives commands a pipe that is read for as long as any process holds it. One that package exec made would
// be closed soon after a script's end, which kills a filter that is still writing the dump, or a service that it has started.
func (a *agent) openCommandLog() (release func(), _ error) {
	output, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	a.commandLog = input
	go func() {
		defer output.Close()
		_, _ = io.Copy(cmp.Or(a.CommandLog, io.Discard), output) // the log never fails
	}()
	return func() { _ = input.Close() }, nil
}
