package keys

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// joinPatience is how long the twin waits for uploads whose keys have overtaken them.
const joinPatience = 500 * time.Millisecond

var wrapEarlyCall = wire.NewMethod[Blob, WrapReply]("keys.wrapEarly", vault.RoleNode)

// WriteEarly is Write for an upload that is only now being opened at the twin, so that
// the two cross the link together. It fails if that takes long.
func (s *Service) WriteEarly(id vault.BackupID, key *vault.BackupKey) Writing {
	s.clients.Served()
	return s.earlyWrites.Add(namedKey{id: id, key: *key}, 1)
}

// serveWrapEarly writes no shard until the log knows every upload: one that it did not know
// would count as closed, and its shards could be destroyed behind the commit's back (R14).
func (s *Service) serveWrapEarly(ctx context.Context, from *vault.Identity, request *Blob) (*WrapReply, error) {
	unknown, err := parseItems(request, namedKeySize, func(raw []byte) (vault.BackupID, error) { return vault.BackupID(raw), nil })
	if err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	for {
		applied := s.Log.Applied()
		s.Log.View(func(state kv.Reader) {
			unknown = slices.DeleteFunc(unknown, func(id vault.BackupID) bool { return catalog.Known(state, id) })
		})
		if len(unknown) == 0 {
			return s.serveWrap(ctx, from, request)
		}
		if s.Log.WaitApplied(waiting, applied+1) != nil {
			return nil, vault.Errorf(vault.Failed, "upload %s is not open at this site yet", unknown[0])
		}
	}
}
