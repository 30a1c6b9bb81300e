package twin

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/api"
	"github.com/lockvault/lockvault/internal/catalog"
	"github.com/lockvault/lockvault/internal/kv"
	"github.com/lockvault/lockvault/internal/vault"
)

// maxPageBytes ends a page early, since holds can make a backup's entry large.
const maxPageBytes = 2 << 20

func (s *Service) serveList(ctx context.Context, from *vault.Identity, request *api.ListRequest) (*api.ListReply, error) {
	source, err := visibleSource(from, request.Source)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, unavailable(err)
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	reply := &api.ListReply{MapVersion: s.config.Peers.Map().Version}
	size := 0
	add := func(b *catalog.Backup) {
		listing := b.Listing().CloneVT() // the snapshot is released before the reply is sent
		reply.Backups, reply.Positions = append(reply.Backups, listing), append(reply.Positions, b.Position())
		size += listing.SizeVT()
	}
	if request.Newest {
		if b := newest(state, source); b != nil {
			add(b)
		}
		return reply, nil
	}
	limit := api.MaxListPage
	if request.Limit > 0 {
		limit = min(limit, int(request.Limit))
	}
	for id := range catalog.Listed(state, source, request.After) {
		if request.IdPrefix != "" && !printedWith(id, request.IdPrefix) {
			continue
		}
		if reply.More = len(reply.Backups) == limit || size > maxPageBytes; reply.More {
			break
		}
		add(catalog.GetBackup(state, id))
	}
	return reply, nil
}

// visibleSource narrows a listing to what the caller may see. No source means all.
func visibleSource(from *vault.Identity, asked string) (string, error) {
	if asked != "" {
		if err := catalog.CheckName("source", asked); err != nil {
			return "", err
		}
	}
	switch {
	case from.Has(vault.AnyUser&^vault.RoleSource) || from.Owns(vault.AnySource):
		return asked, nil
	case from.Source == "" || asked != "" && !from.Owns(asked):
		return "", vault.Errorf(vault.Denied, "this credential may list only the backups of source %q", from.Source)
	}
	return from.Source, nil
}

func newest(r kv.Reader, source string) *catalog.Backup {
	if source != "" {
		return catalog.Newest(r, source)
	}
	var last vault.BackupID
	for last = range catalog.Listed(r, "", nil) {
	}
	return catalog.GetBackup(r, last)
}

// printedWith reports whether id.String() starts with prefix, without allocating.
func printedWith(id vault.BackupID, prefix string) bool {
	var text [2 * len(id)]byte
	slices.Reverse(id[:])
	hex.Encode(text[:], id[:])
	return strings.HasPrefix(string(text[:]), prefix)
}
