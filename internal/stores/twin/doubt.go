package twin

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// doubtGap is how often the twin's leader asks the home about what is in doubt, in case the home's word was lost.
	doubtGap = 500 * time.Millisecond
	// doubtsPerCall keeps the home's word within one entry of the log.
	doubtsPerCall = 1 << 14
)

var settledCall = wire.NewMethod[Subject, catalog.Settled]("twin.settled", vault.RoleNode, wire.NeedsLeader)

// Confirm tells the twin of those commits that this home has settled, which must be of one intent. A commit is acknowledged
// only afterwards, so that both sites list it as committed by then (R6), and have it in their high-water marks (R16).
func (s *Service) Confirm(ctx context.Context, ids ...vault.BackupID) error {
	return s.tell(ctx, ids, false)
}

// tell is Confirm. If the commits are of several intents, the twin may have filed them in any order, so the marks must cover each.
func (s *Service) tell(ctx context.Context, ids []vault.BackupID, severalIntents bool) error {
	var raw []byte
	for _, id := range ids {
		raw = append(raw, id[:]...)
	}
	settled := view(s, func(r rsm.Reader) *catalog.Settled { return catalog.SettledAmong(r, raw) })
	word := settled.ToTell()
	if word == nil {
		return nil
	}
	var toMark []vault.BackupID
	for id := range slices.Chunk(settled.Committed, len(vault.BackupID{})) {
		if severalIntents || toMark == nil {
			toMark = append(toMark, vault.BackupID(id))
		}
	}
	tell := func() error {
		_, err := s.relay(ctx, s.relays, word)
		return err
	}
	mark := func() error {
		if toMark == nil || s.config.MarkCommit == nil {
			return nil
		}
		return s.config.MarkCommit(ctx, toMark...)
	}
	return pace.Retry(ctx, site.ElectionPatience, func() error { return both(tell, mark) })
}

// ConfirmRemovals returns once the twin lists none of the backups that this home has removed.
func (s *Service) ConfirmRemovals(ctx context.Context) error {
	state, release := s.config.Log.Snapshot()
	unfinished := catalog.Unfinished(state)
	release()
	for some := range slices.Chunk(unfinished, doubtsPerCall) {
		if err := s.Confirm(ctx, some...); err != nil {
			return vault.NoEffect(err)
		}
	}
	return nil
}

// CompleteRemovals is ConfirmRemovals that also waits, for the backups of some sources, until both sites have destroyed
// their keys and stopped their restores (R15).
func (s *Service) CompleteRemovals(ctx context.Context, sources []string) error {
	state, release := s.config.Log.Snapshot()
	unfinished := slices.DeleteFunc(catalog.Unfinished(state), func(id vault.BackupID) bool {
		source := catalog.GetIntent(state, id).Source // an earlier release's names none
		return source != "" && !policy.Matches(sources, source)
	})
	release()
	if err := s.ConfirmRemovals(ctx); err != nil {
		return err
	}
	return vault.NoEffect(rsm.InParallel(ctx, site.CallTimeout, unfinished, s.finish))
}

// serveSettled needs no barrier: a node that lags only says less.
func (s *Service) serveSettled(_ context.Context, _ *vault.Identity, request *Subject) (*catalog.Settled, error) {
	state, release := s.config.Log.Snapshot()
	defer release()
	return catalog.SettledAmong(state, request.Id), nil
}

// askAboutDoubts ends those that were there at the last look too, if the home has settled them.
func (l *leader) askAboutDoubts(ctx context.Context) (time.Duration, error) {
	state, release := l.config.Log.Snapshot()
	doubts := catalog.Doubts(state, doubtsPerCall)
	release()
	var overdue []byte
	seen := map[string]bool{}
	for id := range slices.Chunk(doubts, len(vault.BackupID{})) {
		if seen[string(id)] = true; l.doubted[string(id)] {
			overdue = append(overdue, id...)
		}
	}
	if l.doubted = seen; len(seen) == 0 {
		return restFor, nil
	}
	if len(overdue) == 0 {
		return 0, nil
	}
	settled, err := settledCall.Call(ctx, l.twin(), &Subject{Id: overdue})
	if err != nil {
		return 0, twinFailed(err)
	}
	if word := settled.ToTell(); word != nil {
		_, err = l.propose(ctx, word)
	}
	return 0, err
}

// withheld reports whether this home must show nothing of a commit yet (R6).
func (s *Service) withheld(r rsm.Reader, b *catalog.Backup) bool {
	return b.GetUnconfirmed() && s.config.Compared() && catalog.Withheld(r, b.ID())
}

// Lister returns what gives a backup's listing at this site, or nil for one that it withholds.
func (s *Service) Lister(r rsm.Reader) func(*catalog.Backup) *api.Backup {
	holds, whole := catalog.GetHolds(r), packdir.SiteWhole(r)
	return func(b *catalog.Backup) *api.Backup {
		if s.withheld(r, b) {
			return nil
		}
		listing := holds.Listing(b)
		listing.Unconfirmed = b.Unconfirmed || b.ID().Home() != s.site && catalog.InDoubt(r, b.ID())
		// A site that has copied the record may not restore it by itself yet (R8).
		listing.Copying = b.Adopted() && !listing.Unconfirmed && !b.Damaged && (b.Keyless(s.site) || !whole)
		return listing
	}
}

// UnlessInDoubt lets "no such backup" stand only if the removal can no longer be undone by the loss of this site.
func (s *Service) UnlessInDoubt(ctx context.Context, rawID []byte, err error) error {
	id, malformed := vault.ID16[vault.BackupID](rawID)
	if malformed != nil || vault.KindOf(err) != vault.NotFound || id.Home() == s.site {
		return err
	}
	// The leader may have told of a removal that this node has yet to apply.
	if view(s, func(r rsm.Reader) bool { return catalog.GetBackup(r, id) != nil }) {
		if err := s.config.Log.Barrier(ctx); err != nil {
			return vault.NoEffect(err)
		}
	}
	if view(s, func(r rsm.Reader) bool { return catalog.InDoubt(r, id) }) {
		return vault.Errorf(vault.Unavailable, "this site has removed backup %s, and has yet to hear that the other has", id)
	}
	return err
}
