// Package identify gives the backups that were recorded below format level 4 their job and their whole series.
//
// A backup is identified once, and from its manifest alone, so each cell's leader does this for its own site and needs
// no agreement with the twin. What is left to do is read from the catalog, so a restart loses nothing.
package identify

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

const (
	// leastGap is the least time between two runs. No event tells of a new map, so it is also how often the level is read.
	leastGap = 2 * time.Second
	// retryAfter is the pause before the backups whose keys could not be read are tried again.
	retryAfter = 30 * time.Second

	sourcesPerPage  = 512
	keysPerRead     = 128
	backupsPerEntry = 1024
)

// Config is what the leader's task needs.
type Config struct {
	Peers  site.Peers
	Log    rsm.Log
	Keys   *keys.Service
	Logger *slog.Logger
}

type task struct {
	Config
	// stale means that the catalog must be searched for backups to identify.
	stale atomic.Bool
	// waiting are the sources that have such backups. Only the leader's task uses it.
	waiting []string
}

// Register has the node do the work whenever it leads its cell.
func Register(config Config) {
	t, tasks := &task{Config: config}, &rsm.Tasks{Logger: config.Logger, LongestSleep: time.Hour}
	config.Log.Watch(rsm.Catalog, func(event []byte) {
		if catalog.AddsUnidentified(event) {
			t.stale.Store(true)
			tasks.Notice(event)
		}
	})
	config.Log.Lead(func(ctx context.Context, _ uint64) {
		t.stale.Store(true)
		tasks.Run(ctx, rsm.Task{Name: "identify stored backups", WakesOn: catalog.AddsUnidentified, Gap: rsm.Every(leastGap), Run: t.run})
	})
}

func (t *task) run(ctx context.Context) (again time.Duration, _ error) {
	if t.Peers.Map().Level() < vault.LineLevel {
		return leastGap, nil
	}
	if t.stale.Swap(false) {
		t.waiting = t.search(ctx)
	}
	if len(t.waiting) == 0 {
		return time.Hour, nil
	}
	var failed error
	t.waiting = slices.DeleteFunc(t.waiting, func(source string) bool {
		err := t.identifySource(ctx, source)
		failed = cmp.Or(failed, err)
		return err == nil
	})
	if failed == nil {
		t.Logger.Info("the backups of earlier releases have been given their jobs")
	} else {
		t.Logger.Debug("some backups of earlier releases have yet to be given their jobs", "sources", len(t.waiting), "error", failed)
	}
	return retryAfter, nil
}

// search returns the sources that have backups to identify.
func (t *task) search(ctx context.Context) (sources []string) {
	for after := ""; ctx.Err() == nil; {
		state, release := t.Log.Snapshot()
		var heads []catalog.Head
		if catalog.MayHaveUnidentified(state) {
			heads = catalog.Heads(state, after, sourcesPerPage)
		}
		for _, head := range heads {
			if after = head.Source; len(catalog.Unidentified(state, after)) > 0 {
				sources = append(sources, after)
			}
		}
		release()
		if len(heads) == 0 {
			break
		}
	}
	return sources
}

// identifySource logs nothing until it has read every manifest but those of damaged backups. A policy that saw a series
// half moved would take the wrong backup for a period's first, and lock it.
func (t *task) identifySource(ctx context.Context, source string) error {
	state, release := t.Log.Snapshot()
	backups := catalog.Unidentified(state, source)
	release()
	var commands []*catalog.Command
	for some := range slices.Chunk(backups, keysPerRead) {
		more, err := t.read(ctx, some)
		if err != nil {
			return err
		}
		commands = append(commands, more...)
	}
	for some := range slices.Chunk(commands, backupsPerEntry) {
		if err := t.log(ctx, some); err != nil {
			return err
		}
	}
	if unread := len(backups) - len(commands); unread > 0 { // repair may yet bring their keys back
		return vault.Errorf(vault.Damaged, "the manifests of %d backups of source %q are damaged", unread, source)
	}
	return nil
}

// read returns a command for each backup whose manifest opens. It passes over only those that are damaged.
func (t *task) read(ctx context.Context, backups []*catalog.Backup) (commands []*catalog.Command, _ error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	readings := make([]keys.Reading, len(backups))
	for i, b := range backups {
		readings[i] = t.Keys.StartRead(b)
	}
	for i, b := range backups {
		switch manifest, err := readings[i].ManifestFromEitherSite(ctx); {
		case err == nil:
			commands = append(commands, catalog.ToIdentify(b.ID(), t.Keys.IdentifyStored(b, manifest)))
		case !b.Damaged && vault.KindOf(err) != vault.Damaged:
			return nil, err
		}
	}
	return commands, nil
}

func (t *task) log(ctx context.Context, commands []*catalog.Command) error {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	_, err := t.Log.Propose(ctx, rsm.Catalog, catalog.BatchOf(commands).Encode())
	return err
}
