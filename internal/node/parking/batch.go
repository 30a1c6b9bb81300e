package parking

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// batch is some parked backups on their way to being committed. One member's trouble fails no other.
type batch struct {
	*Service
	members []*member
	// fence is the cell's from before the twin was given anything. It moves if the twin may have lost that (R16).
	fence uint64
}

type member struct {
	*catalog.Backup
	// expect is empty if only the end of its commit is left to do.
	expect []*catalog.Command
	refs   refset.Set
	epoch  vault.Cycle // at the twin
	unpark catalog.Unpark
	// err takes it out of the later steps.
	err error
}

// nextBatch takes its members from the front of a queue.
func (s *Service) nextBatch(queue []vault.BackupID) (b *batch, rest []vault.BackupID) {
	state, release := s.Log.Snapshot()
	defer release()
	b = &batch{Service: s, fence: catalog.Fence(state)}
	for size := 0; len(queue) > 0 && len(b.members) < batchBackups && size < batchRefBytes; queue = queue[1:] {
		m := &member{Backup: catalog.ParkedRecord(state, queue[0])}
		if m.Backup == nil {
			continue
		}
		if !catalog.Ended(state, m.ID()) {
			parts := m.EncodedRefs(state)
			m.expect = catalog.ToExpect(m.Backup, parts, s.Peers.Map().Level())
			m.refs, m.err = catalog.Union(parts)
			m.unpark.TwinsWrap = s.lastWrap(m.ID(), b.fence)
			for _, part := range parts {
				size += len(part)
			}
		}
		b.members = append(b.members, m)
	}
	return b, queue
}

func (b *batch) commit(ctx context.Context) {
	for _, step := range []func(context.Context) error{b.pin, b.reopenCases, b.judgeCredentials, b.copyChunks, b.copyKeys, b.confirm, b.logCommits} {
		going := b.going()
		if len(going) == 0 {
			break
		}
		if err := step(ctx); err != nil {
			for _, m := range going {
				m.err = cmp.Or(m.err, err)
			}
		}
	}
	b.finish(ctx)
	for _, m := range b.members {
		b.noteTry(m.ID(), givenKey{m.unpark.TwinsWrap, b.fence}, m.err)
	}
}

// going returns the members that take part in the next step before the commit.
func (b *batch) going() []*member {
	return slices.DeleteFunc(slices.Clone(b.members), func(m *member) bool { return m.err != nil || len(m.expect) == 0 })
}

// each runs a step for all members at once, so that the services beneath join their calls.
func each(members []*member, step func(*member) error) {
	var all sync.WaitGroup
	for _, m := range members {
		all.Go(func() { m.err = step(m) })
	}
	all.Wait()
}

func refsOf(members []*member) refset.Set {
	all := refset.Set{}
	for _, m := range members {
		all.Merge(m.refs)
	}
	return all
}

// pin has the twin open an upload for each member, whose refs are roots there from then on.
func (b *batch) pin(ctx context.Context) error {
	each(b.going(), func(m *member) (err error) {
		m.epoch, err = b.Twin.Expect(ctx, m.expect)
		if vault.KindOf(err) == vault.NotFound {
			why := b.event(m, "parked-ended", "the other site had been told that its upload had ended")
			_, _ = b.Log.Propose(ctx, rsm.Catalog, catalog.ToDropParked(m.ID(), why).Encode()) // or at the next try
		}
		return err
	})
	return nil
}

func (b *batch) event(m *member, action, detail string) *catalog.Event {
	return &catalog.Event{
		Date: b.Twin.OwnDate(), Action: action, By: m.Parking.Caller.GetName(), Backup: m.Id, Source: m.Source, Detail: detail,
	}
}

func (b *batch) reopenCases(ctx context.Context) error {
	var parked []*catalog.Backup
	for _, m := range b.going() {
		parked = append(parked, m.Backup)
	}
	return b.ReopenCases(ctx, parked)
}

// copyChunks gives the twin the members' chunks.
func (b *batch) copyChunks(ctx context.Context) error {
	b.copyChunksOf(ctx, b.going())
	return nil
}

// copyChunksOf asks for all in one call. If that fails it asks by halves, so that one member that does not fit keeps no other parked.
func (b *batch) copyChunksOf(ctx context.Context, members []*member) {
	err := b.GiveTwin(ctx, refsOf(members))
	if err != nil && len(members) > 1 && ctx.Err() == nil && !b.Twin.TwinAway(ctx) {
		b.copyChunksOf(ctx, members[:len(members)/2])
		b.copyChunksOf(ctx, members[len(members)/2:])
		return
	}
	for _, m := range members {
		m.err = err
	}
}

// copyKeys gives the twin the keys that no earlier try has given it. The twin keeps each one until the commit.
func (b *batch) copyKeys(ctx context.Context) error {
	each(b.going(), func(m *member) (err error) {
		if m.unpark.TwinsWrap == nil {
			m.unpark.TwinsWrap, err = b.Keys.GiveTwin(ctx, m.Backup)
		}
		return err
	})
	return nil
}

// confirm claims the refs under the twin's epoch (R4), and has both sites say that they can read them and the keys (R19).
func (b *batch) confirm(ctx context.Context) error {
	var epochs vault.Cycles
	there, refs := b.Peers.Self().SiteID().Other(), refsOf(b.going())
	for _, m := range b.going() {
		epochs[there] = max(epochs[there], m.epoch)
	}
	lacking, err := b.Claims.Claim(ctx, refs, epochs)
	if err != nil {
		return err
	}
	keyOpens := map[*member]func(context.Context) error{}
	for _, m := range b.going() {
		m.Wraps[there] = m.unpark.TwinsWrap
		keyOpens[m] = b.Keys.Confirm(m.Backup)
	}
	unreadable, err := b.Claims.Confirm(refs, site.CallTimeout)(ctx)
	if err != nil {
		return err
	}
	lacking.Merge(unreadable)
	each(b.going(), func(m *member) error {
		if len(lacking) > 0 && m.refs.Without(lacking).Len() < m.refs.Len() {
			return vault.Errorf(vault.Unavailable, "one of the sites cannot read some of its chunks")
		}
		err := keyOpens[m](ctx)
		if err != nil {
			m.unpark.TwinsWrap = nil // the next try gives the key again
		}
		return err
	})
	return nil
}

// logCommits logs the members' intents in one entry.
func (b *batch) logCommits(ctx context.Context) error {
	each(b.going(), func(m *member) error { return b.judgeName(ctx, m) })
	dates, err := b.Twin.Dates(ctx)
	if err != nil {
		return err
	}
	var commands []*catalog.Command
	going := b.going()
	for _, m := range going {
		b.Log.View(func(r rsm.Reader) { m.unpark.Date = dates.For(r, m.Backup) })
		if current := b.Peers.Map(); current.Level() >= vault.GuardLevel {
			m.unpark.Clocks = &catalog.Clocks{MaxSkew: time.Duration(current.Settings.MaxSkew).Milliseconds(), Apart: dates.Apart}
			m.unpark.Clocks.ByLog = current.Level() >= vault.ProofLevel
		}
		commands = append(commands, catalog.ToUnpark(m.ID(), &m.unpark))
	}
	entry := catalog.BatchOf(commands)
	entry.Fence = &b.fence
	raw, err := b.Log.Propose(ctx, rsm.Catalog, entry.Encode())
	if err != nil {
		return err
	}
	results, err := catalog.ParseResults(raw)
	for i, result := range results {
		going[i].err = result.Err()
	}
	return err
}

// judgeName takes the steps of R22 for a stream that was to be saved once. It was acknowledged, so other bytes under
// its name do not stop its commit, and only flag it.
func (b *batch) judgeName(ctx context.Context, m *member) error {
	if !m.Parking.Once {
		return nil
	}
	manifest, err := b.Keys.StartRead(m.Backup).Manifest(ctx)
	if err != nil {
		return err
	}
	m.unpark.Clashes = b.ClashesInOtherCells(ctx, m.Backup, manifest)
	query := names.Query{Source: m.Source, Name: keys.NameOf(manifest), CommittedOnly: true}
	hash := b.Keys.NameHash(query.Source, query.Name)
	if err := b.Twin.ReserveName(ctx, &catalog.Upload{Id: m.Id, Source: m.Source}, hash); err != nil {
		return err
	}
	state, release := b.Log.Snapshot()
	defer release()
	m.unpark.Once = catalog.OnceIn(state, m.Source, hash, 0)
	saved, err := b.Names.FindOnce(ctx, state, query)
	if vault.KindOf(err) == vault.Locked || vault.KindOf(err) == vault.Damaged { // it has two contents, or may have
		m.unpark.Clashes = true
		return nil
	}
	if err != nil || len(saved.Backups) == 0 {
		return err
	}
	same, err := b.Names.Holds(ctx, manifest, saved)
	m.unpark.Clashes = m.unpark.Clashes || !same
	return err
}

// finish does all that comes before a commit is acknowledged, and only then deletes the parked records.
func (b *batch) finish(ctx context.Context) {
	logged := slices.DeleteFunc(slices.Clone(b.members), func(m *member) bool { return m.err != nil })
	each(logged, func(m *member) error {
		_, err := b.Twin.Committed(ctx, m.ID())
		switch {
		case vault.KindOf(err) == vault.NotFound: // it has a tombstone
			return nil
		case err != nil:
			return err
		}
		return b.freeFromPolicies(ctx, m)
	})
	logged = slices.DeleteFunc(logged, func(m *member) bool { return m.err != nil })
	if len(logged) == 0 {
		return
	}
	var drops []*catalog.Command
	for _, m := range logged {
		drops = append(drops, catalog.ToDropParked(m.ID(), nil))
	}
	_, err := b.Log.Propose(ctx, rsm.Catalog, catalog.BatchOf(drops).Encode())
	for _, m := range logged {
		m.err = err
	}
}
