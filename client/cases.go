package client

import (
	"context"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
)

// Case is a request to erase some paths from every backup, within 30 days of its receipt.
type Case struct {
	Reference string
	// Paths are literal, and relative to each backup's top or, from a first slash, absolute on its source. A closed case has none.
	Paths []string
	// Sources are the names to search. One that ends in * stands for all that start with the rest.
	Sources            []string
	OpenedBy, ClosedBy string
	// Closed is zero while the case is open.
	Received, Deadline, Closed time.Time
	// Left is the time until the deadline by the cluster's clocks, and negative after it.
	Left time.Duration
	// Backups are those that someone set out to erase or redact for the case.
	Backups []BackupID
}

// Finding is a backup that holds some paths, or that could not be searched for them.
type Finding struct {
	Backup *Listing
	// Protected says why it cannot be erased now, and Unreadable why it could not be searched. Either may be empty.
	Protected, Unreadable string
}

func caseOf(c *api.Case, today int64) (*Case, error) {
	out := &Case{
		Reference: c.Reference, Sources: c.Sources, OpenedBy: c.OpenedBy, ClosedBy: c.ClosedBy,
		Received: dateOf(c.Received), Deadline: dateOf(c.Deadline), Closed: dateOf(c.Closed), Left: dateOf(c.Deadline).Sub(dateOf(today)),
	}
	for _, path := range c.Paths {
		out.Paths = append(out.Paths, string(path))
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

// checkScope refuses what is most likely a slip. It would match nothing, and the case would close with the files still there.
func (c *Client) checkScope(ctx context.Context, paths, sources []string) error {
	for _, pattern := range sources {
		if pattern == vault.AnySource {
			continue
		}
		if found, err := c.hasBackups(ctx, pattern); err != nil {
			return err
		} else if !found {
			return vault.Errorf(Invalid, "no backup's source matches %q: give each name on its own, or none to search them all", pattern)
		}
	}
	for _, path := range paths {
		advice := "paths are literal, and a folder stands for all that is in it"
		switch {
		case filepath.VolumeName(path) != "":
			return vault.Errorf(Invalid, "write %q as %q", path, "/"+filepath.ToSlash(path))
		case strings.Contains(path, "*"):
		case strings.HasPrefix(path, "/"):
			advice = "give the path as it was on its source, or as lockvault find prints it"
		default:
			continue
		}
		if found, err := yieldsAny(c.Search(ctx, []string{path}, sources), func(*Finding) bool { return true }); err != nil {
			return err
		} else if !found {
			return vault.Errorf(Invalid, "no backup holds %q: %s", path, advice)
		}
	}
	for found, err := range c.search(ctx, &api.SearchRequest{Paths: cleanPaths(paths), Sources: sources, Elsewhere: true}) {
		if err != nil {
			return err
		} else if len(found.HeldAs) > 0 {
			return vault.Errorf(Invalid, "a backup of %q holds %q, which these paths would miss, since its top is another folder: give absolute paths",
				found.Backup.GetSource(), found.HeldAs)
		}
	}
	return nil
}

func (c *Client) hasBackups(ctx context.Context, pattern string) (bool, error) {
	only := pattern
	if strings.HasSuffix(pattern, "*") {
		only = ""
	}
	return yieldsAny(c.List(ctx, only), func(l *Listing) bool { return policy.Matches([]string{pattern}, l.Source) })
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
func (c *Client) OpenCase(ctx context.Context, reference string, paths, sources []string, received time.Time) (*Case, error) {
	if err := c.checkScope(ctx, paths, sources); err != nil {
		return nil, err
	}
	request := &api.Case{Reference: reference, Paths: cleanPaths(paths), Sources: sources, Nonce: rand.Uint64()}
	if !received.IsZero() {
		request.Received = received.UnixMilli()
	}
	if _, err := api.OpenCase.Call(ctx, c.anywhere(0), request); err != nil {
		return nil, err
	}
	return c.Case(ctx, reference)
}

// Case returns one case.
func (c *Client) Case(ctx context.Context, reference string) (*Case, error) {
	if reference == "" {
		return nil, vault.Errorf(Invalid, "the case's reference is empty")
	}
	for found, err := range c.cases(ctx, &api.CasesRequest{Reference: reference}) {
		return found, err
	}
	return nil, vault.Errorf(NotFound, "no case has the reference %q", reference)
}

// Cases yields every case in the order of their references, without paths and backups.
func (c *Client) Cases(ctx context.Context) iter.Seq2[*Case, error] {
	return func(yield func(*Case, error) bool) { c.cases(ctx, new(api.CasesRequest))(yield) }
}

func (c *Client) cases(ctx context.Context, request *api.CasesRequest) iter.Seq2[*Case, error] {
	return func(yield func(*Case, error) bool) {
		for more := true; more; {
			reply, err := api.ListCases.Call(ctx, c.anywhere(0).Harmless(), request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, sent := range reply.Cases {
				if found, err := caseOf(sent, reply.Today); !yield(found, err) || err != nil {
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
func (c *Client) AddToCase(ctx context.Context, reference string, id BackupID) error {
	_, err := api.ChangeCase.Call(ctx, c.anywhere(0).Harmless(), &api.CaseChange{Reference: reference, Backups: [][]byte{id[:]}})
	return err
}

// CloseCase closes a case and drops its paths. It fails while any backup may still hold them,
// as Locked if all of those are locked or held.
func (c *Client) CloseCase(ctx context.Context, open *Case) error {
	if open.Closed.IsZero() {
		left, kind := 0, Locked
		for finding, err := range c.Search(ctx, open.Paths, open.Sources) {
			if err != nil {
				return err
			}
			if left++; finding.Protected == "" {
				kind = Failed
			}
		}
		if left > 0 {
			return vault.Errorf(kind, "case %q stays open: its paths may still be in %d of the backups", open.Reference, left)
		}
	}
	_, err := api.ChangeCase.Call(ctx, c.anywhere(0), &api.CaseChange{Reference: open.Reference, Close: true})
	return err
}

// Search yields the backups of the sources that hold any of the paths, cell by cell.
// The servers read the backups' lists of files, so it needs no right to restore.
func (c *Client) Search(ctx context.Context, paths, sources []string) iter.Seq2[*Finding, error] {
	return func(yield func(*Finding, error) bool) {
		for found, err := range c.search(ctx, &api.SearchRequest{Paths: cleanPaths(paths), Sources: sources}) {
			if err != nil {
				yield(nil, err)
				return
			}
			listing, err := listingOf(found.Backup)
			if !yield(&Finding{listing, found.Protected, found.Unreadable}, err) || err != nil {
				return
			}
		}
	}
}

func (c *Client) search(ctx context.Context, request *api.SearchRequest) iter.Seq2[*api.Finding, error] {
	return func(yield func(*api.Finding, error) bool) {
		m, err := c.cluster.Refresh(ctx)
		for cell := 0; err == nil && cell < len(m.Cells); cell++ {
			for more := true; more && err == nil; more = len(request.After) > 0 {
				var reply *api.SearchReply
				reply, err = api.Search.Call(ctx, c.anywhere(vault.CellID(cell)).Harmless(), request)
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

// Redact replaces a backup by one without the paths, with the same date and retention, and erases
// the original. It fails as Locked under a lock or a hold, and as NotFound if the backup holds
// none of the paths. The replacement is nil if it has gone already.
func (c *Client) Redact(ctx context.Context, id BackupID, paths []string) (replacement *Listing, erased *Receipt, err error) {
	request := &api.RedactRequest{Backup: id[:], Request: newRequestID(), Paths: cleanPaths(paths)}
	reply, err := finalAnswer(ctx, c, api.Redact, id, request)
	if err != nil {
		return nil, nil, err
	}
	if erased, err = receipt.From(reply.Receipt); err == nil {
		replacement, err = changed(reply, nil)
	}
	return replacement, erased, err
}
