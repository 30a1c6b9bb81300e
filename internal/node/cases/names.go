package cases

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A case learns the other names of its files from each backup that holds them: when it opens, at each review, and
// before a backup is erased or redacted for it, which may be the only one to show a name. It only ever adds them.

// namesBytes is about the most that one command adds.
const namesBytes = 256 << 10

var namesCall = wire.NewMethod[NamesRequest, api.Case]("cases.names", vault.RoleNode, wire.NeedsLeader)

func namesPrefix(reference string) []byte {
	return append(append([]byte{byte(rsm.Cases), 'n'}, reference...), 0)
}

// sealedNames returns what a case has learnt.
func sealedNames(r rsm.Reader, reference string) (names []*api.SealedNames) {
	prefix := namesPrefix(reference)
	for key, sealed := range rsm.ScanPrefix(r, prefix) {
		names = append(names, &api.SealedNames{Id: slices.Clone(key[len(prefix):]), Sealed: slices.Clone(sealed)})
	}
	return names
}

func getWithNames(r rsm.Reader, reference string) (*api.Case, error) {
	c, err := get(r, reference)
	if err == nil {
		c.SealedNames = sealedNames(r, reference)
	}
	return c, err
}

// mergeNames keeps them only until the case is closed for good.
func mergeNames(store rsm.Writer, c *api.Case, sent []*api.SealedNames) {
	if isFinal(c) {
		for _, names := range sealedNames(store, c.Reference) {
			store.Delete(append(namesPrefix(c.Reference), names.Id...))
		}
		var parts [][]byte
		for key := range rsm.ScanPrefix(store, reservePrefix(c.Reference)) {
			parts = append(parts, slices.Clone(key))
		}
		for _, key := range parts {
			store.Delete(key)
		}
		return
	}
	for _, names := range sent {
		prefix := namesPrefix
		if names.Reserve {
			prefix = reservePrefix
		}
		store.Set(append(prefix(c.Reference), names.Id...), names.Sealed)
	}
}

func keysOf(links []*api.Link) map[string]bool {
	keys := make(map[string]bool, len(links))
	for _, link := range links {
		keys[link.Key()] = true
	}
	return keys
}

// without returns the links that are not among the known, each once.
func without(links, known []*api.Link) (fresh []*api.Link) {
	seen := keysOf(known)
	for _, link := range links {
		if key := link.Key(); !seen[key] {
			seen[key], fresh = true, append(fresh, link)
		}
	}
	return fresh
}

// learn adds names to a case at both sites, and to c, whose own are unsealed.
func (s *service) learn(ctx context.Context, c *api.Case, links []*api.Link) error {
	return s.addNames(ctx, c, withoutSurplusPrints(without(links, c.Links), len(c.Links)))
}

// addNames is learn for names that the case lacks, and must have all of.
func (s *service) addNames(ctx context.Context, c *api.Case, fresh []*api.Link) error {
	if err := checkLinks(slices.Concat(c.Links, fresh)); err != nil {
		return err
	}
	for some := range inCommands(fresh) {
		names, err := s.sealNames(&api.Case{Links: some})
		if err != nil {
			return err
		}
		if _, err := s.merge(ctx, nil, &api.Case{Reference: c.Reference, SealedNames: []*api.SealedNames{names}}); err != nil {
			return err
		}
		c.Links = append(c.Links, some...)
	}
	return nil
}

// inCommands yields links in pieces of about namesBytes.
func inCommands(links []*api.Link) iter.Seq[[]*api.Link] {
	return func(yield func([]*api.Link) bool) {
		for rest := links; len(rest) > 0; {
			count := 0
			for size := 0; count < len(rest) && size < namesBytes; count++ {
				size += rest[count].SizeVT()
			}
			if !yield(rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

func (s *service) sealNames(names *api.Case) (*api.SealedNames, error) {
	id := hmac.New(sha256.New, s.namingKey())
	for _, link := range names.Links {
		id.Write([]byte(link.Key() + "\x00"))
	}
	id.Write(slices.Concat(names.Backups...))
	sealed, err := s.seal(sealsPaths, names)
	return &api.SealedNames{Id: id.Sum(nil), Sealed: sealed}, err
}

// learnFrom reads the names in some backups that are about to go.
func (s *service) learnFrom(ctx context.Context, reference string, backups [][]byte) error {
	c, err := s.withPaths(ctx, reference)
	if err != nil || c.Closed != 0 || c.NeedsPaths {
		return err
	}
	cells := len(s.Peers.Map().Cells)
	backups = slices.DeleteFunc(slices.Clone(backups), func(raw []byte) bool { return int(vault.BackupID(raw).Cell()) >= cells })
	for _, raw := range backups {
		id := vault.BackupID(raw)
		request := &NamesRequest{Backup: raw, Search: &api.SearchRequest{Paths: c.Paths, Links: c.Links, Names: true}}
		found, err := namesCall.Call(ctx, s.Peers.Cell(id.Home(), id.Cell()), request)
		if err == nil {
			err = s.learn(ctx, c, found.Links)
		}
		if err != nil {
			return err
		}
	}
	return s.gather(ctx, c, backups)
}

func (s *service) backupAndScope(ctx context.Context, rawID []byte, search *api.SearchRequest) (*catalog.Backup, scope, error) {
	id, err := vault.ID16[vault.BackupID](rawID)
	if err != nil {
		return nil, scope{}, err
	}
	in, err := s.checkScope(search.GetPaths(), search.GetLinks())
	if err != nil {
		return nil, in, err
	}
	b, err := s.Twin.Backup(ctx, id)
	return b, in, err
}

func (s *service) serveNames(ctx context.Context, _ *vault.Identity, request *NamesRequest) (*api.Case, error) {
	b, in, err := s.backupAndScope(ctx, request.Backup, request.Search)
	if vault.KindOf(err) == vault.NotFound {
		return new(api.Case), nil
	} else if err != nil {
		return nil, err
	}
	finding, _, err := s.searchOne(ctx, b, in, request.Search)
	return &api.Case{Links: finding.GetLinks()}, err
}
