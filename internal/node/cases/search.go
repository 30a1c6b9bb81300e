package cases

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// One page of a search opens up to searchedPerPage backups, of up to listedPerPage.
const (
	searchedPerPage = 1024
	listedPerPage   = 32 << 10
	searchedAtOnce  = 64
)

func (s *service) search(ctx context.Context, _ *vault.Identity, request *api.SearchRequest) (*api.SearchReply, error) {
	paths, err := checkPaths(request.Paths)
	if err == nil {
		err = policy.CheckPatterns(request.Sources)
	}
	if err != nil {
		return nil, err
	}
	protection, err := s.Twin.Protection(ctx)
	if err != nil {
		return nil, err
	}
	backups, next := s.page(request)
	findings := make([]*api.Finding, len(backups))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(searchedAtOnce)
	for i, b := range backups {
		group.Go(func() error {
			finding, err := s.searchOne(groupCtx, b, paths, request.Elsewhere)
			if finding != nil {
				finding.Protected, findings[i] = protection(b).GetReason(), finding
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &api.SearchReply{Findings: slices.DeleteFunc(findings, func(f *api.Finding) bool { return f == nil }), Next: next}, nil
}

func (s *service) page(request *api.SearchRequest) (backups []*catalog.Backup, next []byte) {
	state, release := s.Log.Snapshot()
	defer release()
	listed := 0
	for id := range catalog.Listed(state, "", request.After) {
		b := catalog.GetBackup(state, id)
		if policy.Matches(request.Sources, b.Source) {
			backups = append(backups, b)
		}
		if listed++; listed == listedPerPage || len(backups) == searchedPerPage {
			return backups, b.Position()
		}
	}
	return backups, nil
}

// searchOne returns nil only for a backup that is known not to hold the paths, or is gone.
func (s *service) searchOne(ctx context.Context, b *catalog.Backup, paths []string, elsewhere bool) (*api.Finding, error) {
	manifest, reader, err := s.read(ctx, b)
	holds, heldAs := false, ""
	if err == nil && elsewhere {
		heldAs, err = heldElsewhere(reader, manifest.Origin(), paths)
	} else if err == nil {
		holds, err = holdsAny(reader, manifest.Origin().Places(paths))
	}
	switch {
	case holds || heldAs != "":
		return &api.Finding{Backup: b.Listing(), HeldAs: []byte(heldAs)}, nil
	case err == nil:
		return nil, nil
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	gone := false
	s.Log.View(func(r kv.Reader) { gone = catalog.GetBackup(r, b.ID()) == nil })
	switch {
	case gone:
		return nil, nil
	case vault.Transient(err):
		return nil, err
	}
	return &api.Finding{Backup: b.Listing(), Unreadable: err.Error()}, nil
}

func (s *service) read(ctx context.Context, b *catalog.Backup) (*api.Manifest, *tree.Reader, error) {
	manifest, err := s.Opener.Manifest(ctx, b)
	if err != nil {
		return nil, nil, err
	}
	root, err := vault.ParsePointer(manifest.Root)
	return manifest, tree.NewReader(ctx, root, s.Opener.Chunks(packs.Backup)), err
}

func holdsAny(reader *tree.Reader, paths []string) (bool, error) {
	for _, path := range paths {
		if _, err := reader.Lookup(path); vault.KindOf(err) != vault.NotFound {
			return err == nil, err
		}
	}
	return false, nil
}

// heldElsewhere returns the absolute path of what a relative one would have named under another top, if the paths miss it.
func heldElsewhere(reader *tree.Reader, o api.Origin, paths []string) (string, error) {
	places := o.Places(paths)
	for _, path := range paths {
		if strings.HasPrefix(path, "/") {
			continue
		}
		if holds, err := holdsAny(reader, []string{path}); err != nil {
			return "", err
		} else if holds {
			continue
		}
		for _, absolute := range o.Readings(path) {
			place, possible := o.Place(absolute)
			if !possible || slices.ContainsFunc(places, func(given string) bool { return tree.Within(place, given) }) {
				continue
			}
			if holds, err := holdsAny(reader, []string{place}); err != nil {
				return "", err
			} else if holds {
				return absolute, nil
			}
		}
	}
	return "", nil
}
