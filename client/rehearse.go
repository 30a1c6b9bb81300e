package client

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/recovery"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	// A resource that is in use for this share of the time is the limit.
	limitingShare = 0.8
	// Sources of less than this on average take their time in round trips.
	smallSourceBytes = 8 << 20
	// maxNameRunes keeps names within the size of a stored result.
	maxNameRunes = 100
)

// Rehearsal is the result of reading all that a recovery plan names, from one site.
type Rehearsal = health.Rehearsal

// Rehearsed is what Rehearse found.
type Rehearsed struct {
	*Recovery
	Result *Rehearsal
	// Unrecorded says why the cluster's status does not show this result.
	Unrecorded error
}

// Rehearse reads and verifies all that Recover would restore, in the same order, and writes nothing. It
// reads one site: the client's own, or the first that answers. If a source fails, or the deadline
// would be missed, it returns an error with its result.
func (c *Client) Rehearse(ctx context.Context, plan *RecoveryPlan, options RecoverOptions) (_ *Rehearsed, failure error) {
	defer giveKind(&failure)
	alone, site, err := c.atOneSite(ctx)
	if err != nil {
		return nil, err
	}
	before := alone.gauge(ctx, site)
	r, err := alone.newRecoverer(ctx, plan, options)
	if err != nil {
		return nil, err
	}
	alone.chooseBackups(ctx, r.tasks, recovery.OpenJournal(""))
	state, err := r.run(ctx, func(t *task) (read Restored, err error) {
		err = alone.withSelection(ctx, t.Backup.ID, r.readOptions(t), func(s *snapshot.Snapshot, selection snapshot.Selection) (err error) {
			read.Files, read.Bytes, err = s.Verify(selection, r.progressOf(t))
			return err
		})
		if err == nil && t.Backup.Suspect {
			err = vault.Errorf(Failed, "backup %s is suspect: its dirty bitmap has missed writes, so it may hold older bytes in places", t.Backup.ID)
		}
		return read, err
	})
	if ctx.Err() != nil {
		return nil, cmp.Or(err, context.Cause(ctx))
	}
	result := summarize(state)
	result.Plan, result.Site = fmt.Sprintf("%.*s", maxNameRunes, plan.Name), c.cluster.Map().Sites[site].Name
	result.Limit = limitOf(state, result.Bytes, before, alone.gauge(ctx, site))
	if self, err := c.config.Identity(); err == nil {
		result.By = self.Name
	}
	out := &Rehearsed{Recovery: state, Result: health.RehearsalOf(result)}
	if out.Unrecorded = vault.Errorf(Invalid, "it covers only a part of the plan"); r.Only == nil {
		out.Unrecorded = alone.record(ctx, site, result)
	}
	if err == nil && !result.Passed() {
		err = vault.Errorf(Failed, "the deadline would be missed")
	}
	return out, err
}

// atOneSite returns a client that shares c's connections, and has no cache, like a new machine's.
func (c *Client) atOneSite(ctx context.Context) (alone *Client, site vault.Site, err error) {
	for _, site = range c.cluster.Sites() {
		alone = new(*c)
		alone.cache = cache.WithoutValues(c.cache)
		if alone.cluster, err = remote.New(c.pool, c.cluster.Map(), alone.cache, c.cluster.Map().Sites[site].Name); err != nil {
			break
		}
		if _, err = alone.firstPages(ctx, &api.ListRequest{Limit: 1}, alone.page); !vault.Transient(err) {
			break
		}
	}
	return alone, site, err
}

func summarize(state *Recovery) *api.Rehearsal {
	result := &api.Rehearsal{
		Finished: time.Now().UnixMilli(), Sources: uint32(len(state.Sources)),
		Took: int64(state.Took), DueTook: int64(state.DueTook), Deadline: int64(state.Deadline),
	}
	for _, s := range state.Sources {
		if result.Bytes += s.Done; s.Critical {
			result.CriticalSources++
		}
		if s.State != Recovered {
			result.Failed++
		}
	}
	return result
}

// record tells each site that it can. One is enough, since a status takes the newer of the two.
func (c *Client) record(ctx context.Context, site vault.Site, result *api.Rehearsal) error {
	_, err := api.RecordRehearsal.Call(ctx, c.cluster.Cell(site, 0).With(remote.Brief), result)
	return err
}

// gauges are counters that tell what has been busy.
type gauges struct {
	cpu, idle float64     // this process's, in seconds
	site      *SiteStatus // nil if the credential may not ask
}

func (c *Client) gauge(ctx context.Context, site vault.Site) gauges {
	runtime.GC() // the runtime adds up its processors' time only then
	samples := []metrics.Sample{{Name: "/cpu/classes/total:cpu-seconds"}, {Name: "/cpu/classes/idle:cpu-seconds"}}
	metrics.Read(samples)
	g := gauges{cpu: samples[0].Value.Float64(), idle: samples[1].Value.Float64()}
	if self, err := c.config.Identity(); err == nil && self.Has(api.Status.Roles) {
		if status, err := c.QuickStatus(ctx); err == nil {
			g.site = &status.Sites[site]
		}
	}
	return g
}

// limitOf says what held back the sources that the deadline covers.
func limitOf(state *Recovery, bytes uint64, before, after gauges) string {
	due := slices.DeleteFunc(slices.Clone(state.Sources), func(s RecoveredSource) bool { return s.Critical != state.Sources[0].Critical })
	longest := slices.MaxFunc(due, func(a, b RecoveredSource) int { return cmp.Compare(a.Took, b.Took) })
	var dueBytes uint64
	for _, s := range due {
		dueBytes += s.Done
	}
	seconds := state.Took.Seconds()
	rate := func(bytes uint64, seconds float64) string {
		return human.Bytes(uint64(float64(bytes)/seconds)) + " a second"
	}
	busy := (after.cpu - after.idle - before.cpu + before.idle) / seconds / float64(runtime.GOMAXPROCS(0))
	switch {
	case bytes == 0:
		return "nothing was read"
	case busy > limitingShare:
		return fmt.Sprintf("this machine's processors, at %s: on the day, let each replacement run its own part", rate(bytes, seconds))
	case dueBytes/uint64(len(due)) < smallSourceBytes:
		return fmt.Sprintf("round trips to the cluster, since the sources are small: raise \"parallel\" to pass %.0f sources a second", float64(len(state.Sources))/seconds)
	case len(due) > 1 && 2*longest.Done > dueBytes && longest.Took.Seconds() > limitingShare*state.DueTook.Seconds():
		return fmt.Sprintf("the source %.*s, whose %s came at %s", maxNameRunes, longest.Source, human.Bytes(longest.Done), rate(longest.Done, longest.Took.Seconds()))
	}
	limit := "the site's disks or the network to them, at " + rate(bytes, seconds)
	if b, a := before.site, after.site; b != nil && a != nil && a.NodesUp > 0 && a.ShardReads > b.ShardReads && a.ShardBytesRead > b.ShardBytesRead {
		each := seconds * float64(a.NodesUp)
		limit += fmt.Sprintf(": each of %d disks gave %s in %.0f reads", a.NodesUp, rate(a.ShardBytesRead-b.ShardBytesRead, each), float64(a.ShardReads-b.ShardReads)/each)
	}
	return limit
}
