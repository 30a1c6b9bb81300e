package client

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	casesPatience = 3 * time.Second
	// maxLookalikes bounds those with which a case may open. Each ruling takes one of the names that a case has room for.
	maxLookalikes = 10_000
)

// casesJudge is the first site's cell 0. A change to a case does nothing the second time.
var casesJudge = remote.Judge{Remembers: true}

// Case is a request to erase some paths from every backup, within 30 days of its receipt.
type Case struct {
	Reference string
	// Paths are literal, and relative to each backup's top or, from a first slash, absolute on its source. A closed case has none.
	Paths []string
	// OtherNames are where else backups have shown those files to be: hard links, which count in a backup that has them unchanged,
	// and the paths behind symlinks and relative paths, which count in the source that showed them.
	OtherNames []string
	// NotTheirs are the paths at or below those that an officer has ruled out in some backup of the same source.
	NotTheirs []string
	// Sources are the names to search. One that ends in * stands for all that start with the rest.
	Sources            []string
	OpenedBy, ClosedBy string
	// Closed is zero while the case is open.
	Received, Deadline, Closed time.Time
	// Left is the time until the deadline by the cluster's clocks, and negative after it.
	Left time.Duration
	// Backups are those that someone set out to erase or redact for the case.
	Backups []BackupID
	// RetainedUntil is set while only locks hold the case up, as of the servers' last search. The first of them ends then.
	RetainedUntil time.Time
	// Unchecked means that the servers could not search just now, so that RetainedUntil may be out of date.
	Unchecked bool
	// Reinstated are the backups of its sources that were reinstated while it was open, or that reopened it, as an import does.
	// Of those that came back from a parted history, it has one.
	Reinstated []BackupID
	// NeedsPaths means that it was reopened after its closing had dropped its paths. AddPathsToCase gives them again.
	NeedsPaths bool
	// Archives have copies of backups that may hold its paths. It cannot close until they are retired.
	Archives []string

	links []*api.Link
}

// KnowsMoreThan reports whether the case has learnt other names, or versions of them, since an earlier look at it.
func (c *Case) KnowsMoreThan(earlier *Case) bool { return len(c.links) > len(earlier.links) }

// State is "closed", "retained", "overdue" or "open".
func (c *Case) State() string {
	return receipt.CaseState(!c.Closed.IsZero(), !c.RetainedUntil.IsZero(), c.Left < 0)
}

// Finding is a backup that holds some paths, or that could not be searched for them.
type Finding struct {
	Backup *Listing
	// Protected says why it cannot be erased now, and Unreadable why it could not be searched, or cannot be redacted. Either may be empty.
	Protected, Unreadable string
	// Lookalikes are other paths that end as the case's do, or hold a file with the same size, times and first bytes.
	// Each may be a snapshot of the case's files, or somebody else's.
	// Unreadable is then set, and the backup keeps the case open until IncludeInCase or RuleOutOfCase is called.
	Lookalikes []string
}

// isOtherName leaves out a name with an inode, which may lead to somebody else's files by now.
func isOtherName(link *api.Link) bool {
	return link.Fingerprint == 0 && link.Inode == 0 && !link.RuledOut
}

func ruledOutOfOtherNames(links []*api.Link) (paths []string) {
	type place struct{ source, path string }
	named := map[place]bool{}
	for _, link := range links {
		if isOtherName(link) {
			named[place{link.Source, string(link.Path)}] = true
		}
	}
	for _, link := range links {
		path := string(link.Path)
		for end := len(path); link.RuledOut && end > 0; end = strings.LastIndexByte(path[:end], '/') {
			if named[place{link.Source, path[:end]}] {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func caseOf(c *api.Case, today int64) (*Case, error) {
	out := &Case{
		Reference: c.Reference, Sources: c.Sources, OpenedBy: c.OpenedBy, ClosedBy: c.ClosedBy,
		Received: dateOf(c.Received), Deadline: dateOf(c.Deadline), Closed: dateOf(c.Closed), Left: dateOf(c.Deadline).Sub(dateOf(today)),
	}
	if out.Unchecked = c.Unchecked; c.Closed == 0 && c.RetainedUntil > today {
		out.RetainedUntil = dateOf(c.RetainedUntil)
	}
	for _, link := range c.Links {
		if isOtherName(link) {
			out.OtherNames = append(out.OtherNames, string(link.Path))
		}
	}
	out.NotTheirs = ruledOutOfOtherNames(c.Links)
	out.OtherNames, out.links = slices.Compact(out.OtherNames), c.Links
	for _, path := range c.Paths {
		out.Paths = append(out.Paths, string(path))
	}
	out.NeedsPaths, out.Archives = c.NeedsPaths, c.Archives
	for _, opening := range c.Rivals {
		if id, none := vault.ID16[BackupID](opening.Reinstated); none == nil {
			out.Reinstated = append(out.Reinstated, id)
		}
	}
	for _, raw := range c.Backups {
		id, err := vault.ID16[BackupID](raw)
		if err != nil {
			return nil, err
		}
		out.Backups = append(out.Backups, id)
	}
	return out, nil
}

// todayIn lets this machine's clock settle it when the sites disagree, as the status does.
func todayIn(reply *api.CasesReply) int64 {
	if reply.TwinToday == 0 {
		return reply.Today
	}
	return min(max(time.Now().UnixMilli(), min(reply.Today, reply.TwinToday)), max(reply.Today, reply.TwinToday))
}

// withDrives turns a typed C:\Users into /C:/Users. It leaves C:/Users, which may be an object's key, to the servers.
func withDrives(typed []string) []string {
	paths := slices.Clone(typed)
	for i, path := range paths {
		if path = strings.TrimPrefix(path, `\\?\`); api.StartsWithDrive(path) && strings.Contains(path, `\`) {
			paths[i] = api.Slashed([]byte(path))
		}
	}
	return paths
}

func cleanPaths(paths []string) (clean [][]byte) {
	for _, path := range paths {
		root := ""
		if strings.HasPrefix(path, "/") {
			root = "/"
		}
		clean = append(clean, []byte(root+snapshot.CleanPath(path)))
	}
	return clean
}

// checkSources refuses what is most likely a slip.
func (c *Client) checkSources(ctx context.Context, sources []string) error {
	for _, pattern := range sources {
		if pattern == vault.AnySource {
			continue
		}
		if found, err := c.hasBackups(ctx, pattern); err != nil {
			return err
		} else if !found {
			return vault.Errorf(Invalid, "no backup's source matches %q: give each name on its own, or * for them all", pattern)
		}
	}
	return nil
}

// survey returns the other names of the paths' files. It refuses a path that is most likely a slip:
// it would match nothing, and the case would close with the files still there.
func (c *Client) survey(ctx context.Context, paths, sources []string, absent Absent) ([]*api.Link, error) {
	for _, path := range paths {
		if strings.HasPrefix(path, `\`) {
			return nil, vault.Errorf(Invalid, `%s names no drive: give a path such as C:\Data, or one below the backup's top as lockvault find prints it`, human.Line(path))
		}
	}
	request := &api.SearchRequest{Paths: cleanPaths(paths), Sources: sources, Survey: true}
	held, links, unreadable := map[string]bool{}, map[string]*api.Link{}, false
	lookalikes := 0
	for found, err := range c.search(ctx, request) {
		if err != nil {
			return nil, err
		} else if len(found.HeldAs) > 0 {
			return nil, vault.Errorf(Invalid, "a backup of %q holds %q, which these paths would miss, since its top is another folder: give absolute paths",
				found.Backup.GetSource(), found.HeldAs)
		}
		for _, path := range found.Held {
			held[string(path)] = true
		}
		for _, link := range found.Links {
			links[link.Key()] = link
		}
		lookalikes += len(found.Lookalikes)
		unreadable = unreadable || found.Unreadable != "" && len(found.Lookalikes) == 0
	}
	if lookalikes > maxLookalikes {
		return nil, vault.Errorf(Invalid, "the backups hold %d other paths that look like these, and each would need a ruling: narrow the sources", lookalikes)
	}
	for i, path := range paths {
		if held[string(request.Paths[i])] {
			continue
		}
		if err := checkMayMatch(path); err != nil {
			return nil, err
		}
		switch {
		case absent == AnyMayBeAbsent || unreadable:
		case strings.HasPrefix(path, "/") || api.StartsWithDrive(path) || absent == NoneMayBeAbsent:
			return nil, vault.Errorf(Invalid, "no backup holds %q (parked ones are not searched): give the path as it was on its source, or as lockvault find prints it; or give --allow-absent", path)
		}
	}
	return slices.SortedFunc(maps.Values(links), func(a, b *api.Link) int { return bytes.Compare(a.Path, b.Path) }), nil
}

func (c *Client) hasBackups(ctx context.Context, pattern string) (bool, error) {
	only := pattern
	if strings.HasSuffix(pattern, "*") {
		only = ""
	}
	matches := func(l *Listing) bool { return policy.Matches([]string{pattern}, l.Source) }
	if found, err := yieldsAny(c.List(ctx, only), matches); found || err != nil {
		return found, err
	}
	return yieldsAny(c.fromEachSite(ctx, func(there *Client) iter.Seq2[*Listing, error] {
		return there.list(ctx, &api.ListRequest{Source: only, Parked: true})
	}), matches)
}

func yieldsAny[T any](all iter.Seq2[T, error], wanted func(T) bool) (bool, error) {
	for one, err := range all {
		if err != nil || wanted(one) {
			return err == nil, err
		}
	}
	return false, nil
}

// OpenCase records a request at both sites. A zero received means now. Each of the sources but * must have a backup.
func (c *Client) OpenCase(ctx context.Context, reference string, paths, sources []string, received time.Time) (_ *Case, failure error) {
	defer giveKind(&failure)
	return c.OpenCaseAllowing(ctx, RelativeMayBeAbsent, reference, paths, sources, received)
}

// Absent says which of a new case's paths may be in no backup. Such a path is most likely a slip, with which the case would close at once.
type Absent int

// The choices.
const (
	NoneMayBeAbsent Absent = iota
	RelativeMayBeAbsent
	AnyMayBeAbsent
)

// OpenCaseAllowing is OpenCase, which takes RelativeMayBeAbsent, with another choice.
func (c *Client) OpenCaseAllowing(ctx context.Context, absent Absent, reference string, paths, sources []string, received time.Time) (_ *Case, failure error) {
	defer giveKind(&failure)
	if err := c.checkSources(ctx, sources); err != nil {
		return nil, err
	}
	paths = withDrives(paths)
	links, err := c.survey(ctx, paths, sources, absent)
	if err != nil {
		return nil, err
	}
	request := &api.Case{Reference: reference, Paths: cleanPaths(paths), Links: links, Sources: sources, Nonce: rand.Uint64()}
	if !received.IsZero() {
		request.Received = received.UnixMilli()
	}
	opened, err := judged(ctx, c.anywhere(0), casesJudge, api.OpenCase, request, &request.Ticket)
	if err != nil {
		return nil, err
	}
	_ = c.ReviewCase(ctx, reference) // the case is open all the same, and shows as due
	if reviewed, err := c.Case(ctx, reference); err == nil {
		return reviewed, nil
	}
	opened.Paths, opened.Links, opened.Unchecked = request.Paths, links, true
	return caseOf(opened, time.Now().UnixMilli())
}

// Case returns one case.
func (c *Client) Case(ctx context.Context, reference string) (_ *Case, failure error) {
	defer giveKind(&failure)
	if reference == "" {
		return nil, vault.Errorf(Invalid, "the case's reference is empty")
	}
	var whole *api.Case
	for request := (&api.CasesRequest{Reference: reference}); ; {
		reply, err := api.ListCases.Call(ctx, c.anywhere(0).With(remote.Query), request)
		switch {
		case err != nil:
			return nil, err
		case len(reply.Cases) == 0:
			return nil, vault.Errorf(NotFound, "no case has the reference %q", reference)
		case whole == nil:
			whole = reply.Cases[0]
		default:
			whole.Backups = append(whole.Backups, reply.Cases[0].Backups...)
		}
		if !reply.More || len(reply.Cases[0].Backups) == 0 {
			return caseOf(whole, todayIn(reply))
		}
		request.AfterBackup = whole.Backups[len(whole.Backups)-1]
	}
}

// Cases yields every case in the order of their references, without paths and backups.
func (c *Client) Cases(ctx context.Context) (results iter.Seq2[*Case, error]) {
	defer giveKinds(&results)
	return func(yield func(*Case, error) bool) {
		request := new(api.CasesRequest)
		for more := true; more; {
			reply, err := api.ListCases.Call(ctx, c.anywhere(0).With(remote.Query), request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, sent := range reply.Cases {
				if found, err := caseOf(sent, todayIn(reply)); !yield(found, err) || err != nil {
					return
				}
				request.After = sent.Reference
			}
			more = reply.More
		}
	}
}

// AddToCase notes a backup in a case. Call it before erasing or redacting that, so that the
// case has the receipt whatever happens to the caller.
func (c *Client) AddToCase(ctx context.Context, reference string, id BackupID) (failure error) {
	defer giveKind(&failure)
	return c.changeCase(ctx, &api.CaseChange{Reference: reference, Backups: [][]byte{id[:]}})
}

// AddPathsToCase gives an open case more paths, or a reopened one its paths again. It checks them as OpenCaseAllowing does.
func (c *Client) AddPathsToCase(ctx context.Context, absent Absent, open *Case, paths []string) (failure error) {
	defer giveKind(&failure)
	paths = withDrives(paths)
	if _, err := c.survey(ctx, paths, open.Sources, absent); err != nil {
		return err
	}
	return c.changeCase(ctx, &api.CaseChange{Reference: open.Reference, Paths: cleanPaths(paths)})
}

// IncludeInCase says that a finding's lookalikes are the case's files. They then count as its paths in that backup.
func (c *Client) IncludeInCase(ctx context.Context, reference string, found *Finding) (failure error) {
	defer giveKind(&failure)
	return c.ruleOn(ctx, reference, found, &api.Ruling{Include: true})
}

// RuleOutOfCase says that they are other files. The reason goes into the audit trail.
func (c *Client) RuleOutOfCase(ctx context.Context, reference string, found *Finding, reason string) (failure error) {
	defer giveKind(&failure)
	return c.ruleOn(ctx, reference, found, &api.Ruling{Reason: reason})
}

func (c *Client) ruleOn(ctx context.Context, reference string, found *Finding, ruling *api.Ruling) error {
	ruling.Backup, ruling.Source, ruling.Paths = found.Backup.ID[:], found.Backup.Source, cleanPaths(found.Lookalikes)
	ruling.Created = found.Backup.Created.UnixMilli()
	return c.changeCase(ctx, &api.CaseChange{Reference: reference, Ruling: ruling})
}

func (c *Client) changeCase(ctx context.Context, change *api.CaseChange) error {
	_, err := judged(ctx, c.anywhere(0), casesJudge, api.ChangeCase, change, &change.Ticket)
	return err
}

// CloseCase has the servers close a case and drop its paths. They first wait for the backups of its sources that are
// being made. It fails while any backup may still hold the paths, as Locked if all of those are locked or held.
func (c *Client) CloseCase(ctx context.Context, open *Case) (failure error) {
	defer giveKind(&failure)
	return c.CloseCaseWaiting(ctx, open, func(int) {})
}

// CloseCaseWaiting is CloseCase that tells, about every second, how many running backups it waits for.
func (c *Client) CloseCaseWaiting(ctx context.Context, open *Case, waiting func(backups int)) (failure error) {
	defer giveKind(&failure)
	change := &api.CaseChange{Reference: open.Reference, Close: true}
	return c.anywhere(0).With(twoSiteChange).Change(ctx, casesJudge, func(to wire.Caller, ticket *api.Ticket) error {
		change.Ticket = ticket
		return review(ctx, to, change, waiting)
	})
}

// ReviewCase has the servers search for a case's paths, and bring its RetainedUntil up to date.
func (c *Client) ReviewCase(ctx context.Context, reference string) (failure error) {
	defer giveKind(&failure)
	return review(ctx, c.anywhere(0).With(twoSiteChange), &api.CaseChange{Reference: reference, Review: true}, func(int) {})
}

// review leaves in change the progress that it has made.
func review(ctx context.Context, to wire.Caller, change *api.CaseChange, waiting func(int)) error {
	for change.InSteps = true; ; {
		reply, err := api.ChangeCase.Call(ctx, to, change)
		if err != nil || len(reply.Progress) == 0 {
			return err
		}
		change.Progress = reply.Progress
		waiting(int(reply.Uploads))
	}
}

// OpenCasesIn returns the references of the open cases whose files a backup holds, under some paths or, with none, anywhere.
// It needs the right to restore the backup. It gives up after a few seconds, so that a restore can go on without it.
func (c *Client) OpenCasesIn(ctx context.Context, id BackupID, paths ...string) (_ []string, failure error) {
	defer giveKind(&failure)
	ctx, cancel := context.WithTimeoutCause(ctx, casesPatience, vault.Errorf(Unavailable, "the sites did not answer within %v", casesPatience))
	defer cancel()
	if err := c.cluster.KnowCell(ctx, id); err != nil {
		return nil, err
	}
	reply, err := api.CasesIn.Call(ctx, c.routeTo(id).With(remote.Query), &api.CasesInRequest{Backup: id[:], Paths: cleanPaths(paths)})
	return reply.GetReferences(), err
}

// Search yields the backups of the sources that hold any of the paths, cell by cell.
// The servers read the backups' lists of files, so it needs no right to restore.
func (c *Client) Search(ctx context.Context, paths, sources []string) (results iter.Seq2[*Finding, error]) {
	defer giveKinds(&results)
	return c.SearchCase(ctx, &Case{Paths: withDrives(paths), Sources: sources})
}

// SearchCase is Search for an open case's paths and other names.
func (c *Client) SearchCase(ctx context.Context, of *Case) (results iter.Seq2[*Finding, error]) {
	defer giveKinds(&results)
	return func(yield func(*Finding, error) bool) {
		if of.NeedsPaths {
			yield(nil, vault.Errorf(Failed, "case %q was reopened, and needs its paths again: see lockvault case include --help", of.Reference))
			return
		}
		for found, err := range c.search(ctx, &api.SearchRequest{Paths: cleanPaths(of.Paths), Links: of.links, Sources: of.Sources}) {
			if err != nil {
				yield(nil, err)
				return
			}
			listing, err := listingOf(found.Backup)
			if err == nil && listing.Damaged {
				found.Unreadable = "it is damaged, so it can only be erased whole"
			}
			finding := &Finding{Backup: listing, Protected: found.Protected, Unreadable: found.Unreadable}
			for _, name := range found.Lookalikes {
				finding.Lookalikes = append(finding.Lookalikes, string(name))
			}
			if !yield(finding, err) || err != nil {
				return
			}
		}
	}
}

func (c *Client) search(ctx context.Context, request *api.SearchRequest) iter.Seq2[*api.Finding, error] {
	return func(yield func(*api.Finding, error) bool) {
		m, err := c.cluster.Current(ctx)
		if err != nil {
			yield(nil, err)
			return
		}
		for _, cell := range m.OpenCells() {
			for more := true; more && err == nil; more = len(request.After) > 0 {
				var reply *api.SearchReply
				reply, err = api.Search.Call(ctx, c.anywhere(cell).With(remote.Query), request)
				for _, found := range reply.GetFindings() {
					if !yield(found, nil) {
						return
					}
				}
				request.After = reply.GetNext()
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// Redact swaps a backup, in one change, for a copy without the paths and their hard links, with the same date and
// retention. It fails as Locked under a lock or a hold, and as NotFound if the backup holds
// none of the paths. Of a symlink it takes the link alone. The replacement is nil if it has gone already.
func (c *Client) Redact(ctx context.Context, id BackupID, paths []string) (replacement *Listing, erased *Receipt, err error) {
	defer giveKind(&err)
	return c.RedactCase(ctx, id, &Case{Paths: withDrives(paths)})
}

// RedactCase is Redact for an open case's paths and other names.
func (c *Client) RedactCase(ctx context.Context, id BackupID, of *Case) (replacement *Listing, erased *Receipt, err error) {
	defer giveKind(&err)
	request := &api.RedactRequest{Backup: id[:], Paths: cleanPaths(of.Paths), Links: of.links}
	reply, err := finalAnswer(ctx, c, api.Redact, id, request, &request.Ticket)
	if err != nil {
		return nil, nil, err
	}
	if erased, err = receiptIn(reply); err == nil {
		replacement, err = changed(reply, nil)
	}
	return replacement, erased, err
}
