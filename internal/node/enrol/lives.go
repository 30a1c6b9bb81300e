package enrol

import (
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Within one life a cell forgets nothing. A new life may have begun on old disks, or on images of whole machines,
// and cannot always tell (R16). So nothing that can be spent or revoked outlasts the lives that would remember that:
//
//   - A recovery credential is known to one site's cell 0, and ends when that begins a new life.
//   - A token is spent at both sites, and ends when both have begun one.

// listPatience is how long a listing waits to hear of the other site's life.
const listPatience = time.Second

// issuedIn reports whether a token or a recovery credential was issued in a given life of a site's cell 0.
func issuedIn(record *api.Credential, at vault.Site, life uint64) bool {
	return int(at) < len(record.Lives) && record.Lives[at] == life
}

// outlived reports whether a record is of a recovery credential that this site issued in an earlier life.
func (s *Service) outlived(record *api.Credential) bool {
	return issuedAt(record, s.site()) && !issuedIn(record, s.site(), s.config.Life())
}

// checkLives refuses a token unless one of the cells that issued it is still in the same life. lives is by site.
func checkLives(record *api.Credential, sites []vault.Site, lives []uint64) error {
	for _, at := range sites {
		if issuedIn(record, at, lives[at]) {
			return nil
		}
	}
	return vault.Errorf(vault.Denied,
		"the token for %q has ended, since every site that recorded it has restarted: ask for a new one", record.Name)
}

// ranOut reports whether a token has outlasted its time by the run time of a site's cell 0. A slow clock cannot put that off.
func ranOut(record *api.Credential, at vault.Site, life uint64, runTime int64) bool {
	return issuedIn(record, at, life) && int(at) < len(record.TokenRunEnds) && runTime > record.TokenRunEnds[at]
}

// probe returns the present lives and run times of some sites' cells 0, by site. The run times are exact only with tick.
// It fails, with nothing changed, unless all answer.
func (s *Service) probe(ctx context.Context, tick bool, sites ...vault.Site) (lives []uint64, runTimes []int64, _ error) {
	lives, runTimes = make([]uint64, vault.Sites), make([]int64, vault.Sites)
	nothing := &api.ListCredentialsRequest{After: "z", Tick: tick} // past every serial, so that no record is read
	for _, at := range sites {
		found, err := findRecords.Call(ctx, s.config.Peers.Cell(at, registryCell), nothing)
		if err != nil {
			return nil, nil, vault.NoEffect(fmt.Errorf("record credentials at %s: %w", s.config.Peers.Map().Sites[at].Name, err))
		}
		lives[at], runTimes[at] = found.Life, found.RunTime
	}
	return lives, runTimes, nil
}

// otherLifeIfKnown returns 0 if the other site does not answer soon.
func (s *Service) otherLifeIfKnown(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	lives, _, err := s.probe(ctx, false, s.site().Other())
	if err != nil {
		return 0
	}
	return lives[s.site().Other()]
}
