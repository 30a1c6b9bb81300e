package backup

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// send makes a Put, or several if the link takes only smaller ones. Those leave the drafts out, since a draft may point
// only to chunks of its own Put.
func (s *sender) send(u *upload, request *api.PutRequest) (refs []vault.Ref, _ error) {
	for rest := request; ; {
		stored, count, err := s.sendPiece(u, rest)
		if err != nil || count == len(request.Lengths) {
			return stored, err
		}
		if len(stored) != count {
			return nil, errUnplaced(count)
		}
		if refs = append(refs, stored...); count == len(rest.Lengths) {
			return refs, nil
		}
		_, rest = splitPut(rest, count)
	}
}

func errUnplaced(chunks int) error {
	return vault.Errorf(vault.Failed, "a node did not say where it stored all of %d chunks", chunks)
}

// splitPut returns a Put of a request's first chunks, and one of the others.
func splitPut(whole *api.PutRequest, count int) (first, rest *api.PutRequest) {
	bytes, keys := 0, count*len(vault.ChunkKey{})
	for _, length := range whole.Lengths[:count] {
		bytes += int(length)
	}
	first = &api.PutRequest{
		Upload: whole.Upload, Sealed: whole.Sealed[:bytes], Keys: whole.Keys[:keys], Lengths: whole.Lengths[:count],
	}
	rest = &api.PutRequest{
		Upload: whole.Upload, Sealed: whole.Sealed[bytes:], Keys: whole.Keys[keys:], Lengths: whole.Lengths[count:],
	}
	return first, rest
}

// sendPiece stores as many of a request's first chunks as the link takes in one Put, and returns their number.
// The Puts of a large backup go straight to the site's cells, in turn.
func (s *sender) sendPiece(u *upload, request *api.PutRequest) (refs []vault.Ref, count int, err error) {
	transfer := u.route.Upload(func(i int) int { return int(request.Lengths[i]) })
	var lane, cellLane, number int
	direct := s.askedBytes.Load() > asideAfterBytes && len(request.Sealed) >= directBytes
	if direct {
		cellLane, number = s.nextCell()
		lane = s.firstLane() + cellLane
	} else {
		lane = s.lane()
	}
	refs, err = u.obtain(lane, func(route remote.Route, to wire.Caller) (reply granting, err error) {
		err = transfer.Try(u.ctx, len(request.Lengths), func(ctx context.Context, taken int) (err error) {
			piece := request
			if count = taken; count < len(request.Lengths) {
				piece, _ = splitPut(request, count)
			}
			if direct {
				cell := route.PackCell(number)
				number++ // for a further try
				piece.Cell = new(uint32(cell))
				to = route.Lane(cellLane).Direct(u.id.Home(), cell, to)
			}
			reply, err = api.Put.Call(ctx, to, piece)
			return err
		})
		return reply, err
	})
	return refs, count, err
}

// nextCell returns the lane of the next Put that goes straight to a cell, and the number that chooses the cell.
func (s *sender) nextCell() (lane, number int) {
	turn := s.nextTurn(&s.directPuts)
	if lane = turn % putLanes; len(s.run.Cluster.Map().Cells) > putLanes {
		return lane, turn/putsPerWindow*putLanes + lane
	}
	return lane, turn
}
