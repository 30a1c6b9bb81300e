package cases

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A review is the servers' own search for a case's paths, and alone can close the case. Each home searches
// the backups that began there. For a closing, only a pass that starts after the earlier uploads have ended counts.

const (
	// A call returns its progress after stepFor, or gives up after wholeFor if the client takes no steps.
	stepFor  = time.Second
	wholeFor = 20 * time.Second
	// progressLife is how long a client may pause between two steps.
	progressLife = time.Hour
	uploadsPoll  = 250 * time.Millisecond
	// reviewEvery is how often a retained case is searched again from the start: a backup that a cell has copied from its twin may hold its paths.
	reviewEvery = 24 * time.Hour
	reviewsPoll = time.Hour
)

// review returns the case, or only its progress if the review has not ended. closing is the request to close it, if any.
func (s *service) review(ctx context.Context, closing *requests.Request, change *api.CaseChange, by string, today int64) (*api.Case, error) {
	c, err := s.withPaths(ctx, change.Reference)
	if err != nil {
		return nil, err
	}
	if c.Closed != 0 {
		closed := &api.Case{Reference: c.Reference, Nonce: c.Nonce, Rivals: c.Rivals}
		closed.Closed, closed.ClosedBy, closed.Cutoff = c.Closed, c.ClosedBy, c.Cutoff
		return s.merge(ctx, nil, closed) // one site may lack that
	}
	if c.NeedsPaths && change.Close {
		return nil, vault.Errorf(vault.Failed, "case %q stays open: it was reopened, and needs its paths again: see lockvault case include --help", c.Reference)
	} else if c.NeedsPaths {
		return &api.Case{Reference: c.Reference}, nil
	}
	r, fresh := s.resume(c, change, today)
	if fresh && r.Close {
		if err := s.announceClosing(ctx, c.Reference, today); err != nil {
			return nil, err
		}
		if err := s.logCutoffs(ctx, c, r); err != nil {
			return nil, err
		}
	}
	for began := time.Now(); ; {
		if r.ended() {
			if more, err := s.nextPass(c, r); err != nil {
				return nil, err
			} else if !more {
				break
			}
		}
		switch spent := time.Since(began); {
		case change.InSteps && spent >= stepFor:
			progress, err := s.seal(sealsReview, r)
			return &api.Case{Reference: c.Reference, Progress: progress, Uploads: r.total().Uploads}, err
		case spent >= wholeFor:
			return nil, vault.Errorf(vault.Failed, "case %q stays open: backups are still being made or searched, and this client is too old to wait", c.Reference)
		}
		if err := s.step(ctx, c, r); vault.KindOf(err) == vault.Invalid {
			return nil, err
		} else if err != nil {
			return nil, vault.Errorf(vault.Unavailable, "search for the paths of case %q: %v", c.Reference, err.Error())
		}
		// Another command may have added names, and then taken away the backup that showed them.
		if c, err = s.withPaths(ctx, c.Reference); err != nil {
			return nil, err
		} else if c.Closed != 0 || c.NeedsPaths {
			return s.review(ctx, closing, change, by, today)
		} else if r.missesImport(c) {
			return nil, errGained(c.Reference)
		}
		r.searchFor(c, s.reserveParts(c.Reference))
	}
	all, outcome := r.total(), &api.Case{Reference: c.Reference, Nonce: c.Nonce, Rivals: c.Rivals, Reviewed: max(today, c.Reviewed+1)}
	if all.Due+all.Held == 0 {
		outcome.RetainedUntil = all.FirstLockEnds
	}
	if r.Close && all.holders() == 0 {
		if err := s.ReleaseLeftovers(ctx, c.Sources); err != nil {
			return nil, vault.Errorf(vault.Unavailable, "case %q stays open: %v", c.Reference, err.Error())
		}
		outcome.Closed, outcome.ClosedBy, outcome.Cutoff = today, by, r.Began
	} else {
		closing = nil
	}
	if c, err = s.merge(ctx, closing, outcome); err != nil || !r.Close || c.Closed != 0 {
		return c, err
	}
	if all.holders() == 0 {
		return nil, errGained(c.Reference)
	}
	kind := vault.Locked
	if all.Due > 0 {
		kind = vault.Failed
	}
	return nil, vault.Errorf(kind, "case %q stays open: its paths may still be in %d of the backups: see lockvault case show", c.Reference, all.holders())
}

func errGained(reference string) error {
	return vault.Errorf(vault.Failed, "case %q stays open: it has just gained paths or a backup, so repeat the command", reference)
}

func (s *service) withPaths(ctx context.Context, reference string) (c *api.Case, err error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if s.Log.View(func(r rsm.Reader) { c, err = getWithNames(r, reference) }); err != nil {
		return nil, err
	}
	return c, s.unsealPaths(c)
}

// resume starts afresh unless the progress is this review's, and recent.
func (s *service) resume(c *api.Case, change *api.CaseChange, today int64) (r *Review, fresh bool) {
	r = new(Review)
	fresh = s.unseal(sealsReview, change.Progress, r) != nil || r.Nonce != c.Nonce || r.Close != change.Close || today-r.Date > progressLife.Milliseconds()
	if fresh = fresh || r.missesImport(c); fresh {
		r = &Review{Nonce: c.Nonce, Close: change.Close, Began: today}
		for _, cell := range s.Peers.Map().OpenCells() {
			for at := range uint32(vault.Sites) {
				r.Shares = append(r.Shares, &Share{Site: at, Cell: uint32(cell)})
			}
		}
	}
	r.Date = today
	r.searchFor(c, s.reserveParts(c.Reference))
	return r, fresh
}

// searchFor starts the passes again if the case has gained names, openings or parts of its reserve since they began.
func (r *Review) searchFor(c *api.Case, reserveParts uint32) {
	if int(r.Names) == len(c.Links) && int(r.Rivals) == len(c.Rivals) && (r.Found == nil || r.ReserveParts == reserveParts) {
		r.ReserveParts = reserveParts
		return
	}
	r.Names, r.Rivals, r.ReserveParts = uint32(len(c.Links)), uint32(len(c.Rivals)), reserveParts
	r.Found, r.Compared = nil, nil
	r.startPass()
}

func (r *Review) startPass() {
	for i, share := range r.Shares {
		r.Shares[i] = &Share{Site: share.Site, Cell: share.Cell, Asked: share.Asked}
	}
}

// nextPass follows a pass that has ended with one over more of the case's reserve, if that could change the outcome.
func (s *service) nextPass(c *api.Case, r *Review) (more bool, err error) {
	all := r.total()
	if all.Due+all.Held > 0 {
		return false, nil
	}
	if r.Found != nil {
		if _, r.Compared, err = s.printsOfPass(c.Reference, r.Compared); err != nil {
			return false, err
		}
	}
	prints, _, err := s.printsOfPass(c.Reference, r.Compared)
	if len(prints) == 0 {
		return false, err
	}
	r.Found = all
	r.startPass()
	return true, nil
}

func (p *Share) holders() uint32 { return p.Due + p.Held + p.Locked }

func (p *Share) add(other *Share) {
	p.Uploads, p.Due, p.Held, p.Locked = p.Uploads+other.Uploads, p.Due+other.Due, p.Held+other.Held, p.Locked+other.Locked
	if len(other.Archives) > 0 {
		p.Archives = slices.Compact(slices.Sorted(slices.Values(append(p.Archives, other.Archives...))))
	}
	if other.FirstLockEnds != 0 && (p.FirstLockEnds == 0 || other.FirstLockEnds < p.FirstLockEnds) {
		p.FirstLockEnds = other.FirstLockEnds
	}
}

func (r *Review) total() *Share {
	all := new(Share)
	if r.Found != nil {
		all.add(r.Found)
	}
	for _, share := range r.Shares {
		all.add(share)
	}
	return all
}

// ended reports whether nothing that is left to do could change the outcome.
func (r *Review) ended() bool {
	all := r.total()
	if !r.Close && all.Due+all.Held > 0 {
		return true
	}
	return !slices.ContainsFunc(r.Shares, func(p *Share) bool { return !p.Passed }) && (all.holders() > 0 || all.Uploads == 0)
}

func (s *service) step(ctx context.Context, c *api.Case, r *Review) error {
	search, waits := &api.SearchRequest{Paths: c.Paths, Links: c.Links, Sources: c.Sources, Names: true}, r.total().holders() == 0
	var reserve []*api.Link
	if r.Found != nil {
		var err error
		if reserve, _, err = s.printsOfPass(c.Reference, r.Compared); err != nil {
			return err
		}
	}
	group, asking := errgroup.WithContext(ctx)
	for i, share := range r.Shares {
		if share.Passed && (share.Uploads == 0 || !waits) {
			continue
		}
		group.Go(func() (err error) {
			home := s.Peers.Cell(vault.Site(share.Site), vault.CellID(share.Cell))
			r.Shares[i], err = shareCall.Call(asking, home, &ShareRequest{Search: search, Close: r.Close, Share: share, Reserve: reserve})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var links []*api.Link
	var sure [][]byte
	for _, share := range r.Shares {
		links, share.Links = append(links, share.Links...), nil
		sure, share.Sure = append(sure, share.Sure...), nil
	}
	if r.Found != nil {
		return s.addNames(ctx, c, without(links, c.Links))
	}
	if err := s.learn(ctx, c, links); err != nil {
		return err
	}
	return s.gather(ctx, c, sure)
}

// reviewShare searches one more page, or waits a moment for the uploads that were open during the last pass.
func (s *service) reviewShare(ctx context.Context, _ *vault.Identity, request *ShareRequest) (_ *Share, err error) {
	share, search := request.Share.CloneVT(), request.Search.CloneVT()
	if share == nil || search == nil {
		return nil, vault.Errorf(vault.Invalid, "malformed review")
	}
	// A home that has not compared itself with its twin may lack backups.
	if _, err := s.Twin.Today(ctx); err != nil {
		return nil, err
	}
	if request.Close && len(share.After) == 0 {
		if share.Asked, share.Uploads, err = s.Twin.EarlierUploads(ctx, share.Asked, search.Sources); err != nil {
			return nil, err
		}
		if share.Passed && share.Uploads > 0 {
			pace.Sleep(ctx, uploadsPoll)
			return share, nil
		}
	}
	if len(share.After) == 0 { // before the pass, in which one may be reinstated at a place that it has left behind
		share.Due += s.heldBack(search.Sources)
	}
	if len(share.After) == 0 && !request.Close { // a closing waits for every parked backup
		in, err := s.checkScope(search.Paths, search.Links)
		if err != nil {
			return nil, err
		}
		stuck, err := s.stuckHolders(ctx, in, search.Sources)
		if err != nil {
			return nil, err
		}
		share.Due += stuck
	}
	search.After = share.After
	page, err := s.search(ctx, search, request.Reserve, func(id vault.BackupID) bool { return id.Home() == s.Peers.Self().SiteID() })
	if err != nil {
		return nil, err
	}
	for _, f := range page.Findings {
		share.Links = append(share.Links, f.Links...)
		if !f.OnlyLinks && f.Unreadable == "" && s.Peers.Map().Level() >= vault.GuardLevel {
			share.Sure = append(share.Sure, f.Backup.Id)
		}
		switch {
		case f.OnlyLinks:
		case s.isHeld(f.Backup.Holds, f.Backup.LockedUntil):
			share.Held++
		case f.Protected != "" && f.Backup.LockedUntil != 0:
			share.add(&Share{Locked: 1, FirstLockEnds: f.Backup.LockedUntil})
		default:
			share.Due++
		}
	}
	share.Links = without(share.Links, search.Links)
	share.After, share.Passed = page.Next, len(page.Next) == 0
	if share.Passed && request.Close && share.holders() == 0 { // a backup that this search found gone may still have its key
		return share, s.Twin.CompleteRemovals(ctx, search.Sources)
	}
	return share, nil
}

// heldBack counts the sources' backups whose removal this site has held back. None can be searched, and each may be reinstated.
func (s *service) heldBack(sources []string) (count uint32) {
	state, release := s.Log.Snapshot()
	defer release()
	for id := range catalog.HeldBack(state) {
		if policy.Matches(sources, catalog.GetTombstone(state, id).GetHeldBack().GetSource()) {
			count++
		}
	}
	return count
}

// reviewRetained is a leader's job. What fails is tried again at the next look.
func (s *service) reviewRetained(ctx context.Context, _ uint64) {
	for pace.Sleep(ctx, reviewsPoll) {
		for c, err := range s.openCases(ctx, "") {
			if now := s.Twin.OwnDate(); err != nil || c.RetainedUntil == 0 || now-c.Reviewed < reviewEvery.Milliseconds() {
				continue
			}
			for change := (&api.CaseChange{Reference: c.Reference, InSteps: true}); ; {
				reply, _ := s.review(ctx, nil, change, "", s.Twin.OwnDate())
				if change.Progress = reply.GetProgress(); change.Progress == nil {
					break
				}
			}
		}
	}
}
