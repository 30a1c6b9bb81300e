package rebuild

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// lastCopyReading is how long a cell reads its shards before its twin is given up. A large one cannot read them all.
const lastCopyReading = time.Minute

// ErrUnread says that MayBeLastCopy has found no loss, but did not get to the end.
var ErrUnread = errors.New("could not finish reading its shards")

// TwinComplete returns nil if this cell could be made again from its twin.
func (s *Service) TwinComplete(ctx context.Context) error {
	return s.Complete(ctx, s.Peers.Self().SiteID().Other(), s.Peers.Self().CellID())
}

// Complete returns nil if a cell serves, and is no unfinished copy.
func (s *Service) Complete(ctx context.Context, at vault.Site, cell vault.CellID) error {
	return s.completeBy(ctx, at, cell, &StandingRequest{Quorum: true})
}

// MayBeLastCopy is Complete for a cell of this site whose twin is to be given up. It must also keep all that backups reach.
func (s *Service) MayBeLastCopy(ctx context.Context, cell vault.CellID) error {
	return s.completeBy(ctx, s.Peers.Self().SiteID(), cell, &StandingRequest{Quorum: true, LastCopy: true})
}

// readLastCopy looks for rot that no read has met. With an error, mayBeWhole says that the reading broke off before it had found any.
func (s *Service) readLastCopy(ctx context.Context) (mayBeWhole bool, err error) {
	if err := s.keys.ConfirmAll(ctx); err != nil {
		return false, err
	}
	err = s.shards.ReadFor(ctx, lastCopyReading)
	return vault.KindOf(err) != vault.Damaged, err
}

func (s *Service) completeBy(ctx context.Context, at vault.Site, cell vault.CellID, request *StandingRequest) error {
	name := s.Peers.Map().Sites[at].Name
	standing, err := callAtLength(ctx, standingCall, s.Peers.Cell(at, cell), request)
	switch {
	case err != nil:
		return vault.Errorf(vault.Unavailable, "cell %d at %s does not answer: %v", cell, name, err.Error())
	case standing.Stage != Stage_CLOSED && standing.Doubt != "" && standing.Complete:
		return vault.Errorf(vault.Unavailable, "cell %d at %s %w: %s", cell, name, ErrUnread, standing.Doubt)
	case standing.Stage != Stage_CLOSED && standing.Doubt != "":
		return vault.Errorf(vault.Unavailable, "cell %d at %s cannot show that it has all that backups need: %s", cell, name, standing.Doubt)
	case standing.Stage == Stage_CLOSED || !standing.Complete:
		return vault.Errorf(vault.Unavailable, "cell %d at %s has not finished copying from its twin", cell, name)
	}
	return nil
}

// Works is Complete for a cell that is said to be lost. It fails if the cell is too slow to tell.
func (s *Service) Works(ctx context.Context, at vault.Site, cell vault.CellID) (bool, error) {
	askNodes(ctx, s.Peers.Map().Members(at, cell), s.known) // all at once, so that silent ones are not waited for in turn
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := s.Complete(ctx, at, cell)
	if err != nil && ctx.Err() != nil {
		return false, err
	}
	return err == nil, nil
}

// Leads reports whether a cell answers with its quorum.
func (s *Service) Leads(ctx context.Context, at vault.Site, cell vault.CellID) bool {
	_, err := call(ctx, standingCall, s.Peers.Cell(at, cell), &StandingRequest{Quorum: true})
	return err == nil
}

// Opened returns the log for services whose leader needs the twin's records, but not the site's other cells.
func (s *Service) Opened() rsm.Log { return s.logFrom(Stage_OPEN) }

// CatchUpOnErasures destroys a retired node's key shards of all that the twin has removed (R8).
func (s *Service) CatchUpOnErasures(ctx context.Context) error {
	for ids := range slices.Chunk(s.keys.Held(), itemsPerPage) {
		request := new(Page)
		for _, id := range ids {
			request.Items = append(request.Items, id[:]...)
		}
		reply, err := call(ctx, endedCall, s.twin(), request)
		if err != nil {
			return err
		}
		if ids, err = parseIDs(reply.Items); err != nil {
			return err
		}
		if err := s.keys.Drop(ids); err != nil {
			return err
		}
	}
	return nil
}

func serveEnded(_ context.Context, state rsm.Reader, request *Page) (*Page, error) {
	ids, err := parseIDs(request.Items)
	reply := new(Page)
	for _, id := range ids {
		if catalog.GetTombstone(state, id) != nil {
			reply.Items = append(reply.Items, id[:]...)
		}
	}
	return reply, err
}

func parseIDs(raw []byte) (ids []vault.BackupID, err error) {
	if len(raw)%idSize != 0 {
		return nil, vault.Errorf(vault.Invalid, "%d bytes are not whole IDs", len(raw))
	}
	for id := range slices.Chunk(raw, idSize) {
		ids = append(ids, vault.BackupID(id))
	}
	return ids, nil
}
