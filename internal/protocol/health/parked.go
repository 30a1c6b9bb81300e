package health

import (
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (s *Site) addParked(c *api.CellReport) {
	s.Parked, s.AwaitingOfficer = s.Parked+c.Parked, s.AwaitingOfficer+c.AwaitingOfficer
	s.LoneHolds = s.LoneHolds || c.LoneHolds > 0
	oldest := time.UnixMilli(c.OldestParked).UTC()
	if c.Parked > 0 && (s.OldestParked.IsZero() || oldest.Before(s.OldestParked)) {
		s.OldestParked = oldest
	}
}

// parked counts the backups that will be committed with nobody's help.
func (j *judge) parked() (count uint64) {
	for _, s := range j.Sites {
		count += s.Parked - s.AwaitingOfficer
	}
	return count
}

func (j *judge) explainParked(s *Site) {
	if s.Parked > s.AwaitingOfficer {
		j.problem("%s has %s, not saved until both sites have them; the oldest is from %s",
			s.Name, human.Count(s.Parked, "parked backup"), human.Time(s.OldestParked))
	}
	if s.LoneHolds {
		j.problem("%s has legal holds that the other site has yet to get", s.Name)
	}
	if s.AwaitingOfficer > 0 {
		j.Warnings = append(j.Warnings, fmt.Sprintf(
			"%s has %s of revoked credentials, for an officer to admit or erase: see lockvault list --parked",
			s.Name, human.Count(s.AwaitingOfficer, "parked backup")))
	}
}
