package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// An archive's record is in cell 0, and its holds are in every catalog cell. So a retirement tells each log that the round
// is over before it lists the holds to end, and the log takes no more of them (R31).

const endedRoundTable table = '&'

// ToEndRound returns the command that does so.
func ToEndRound(a *api.Archive) *Command {
	return &Command{Op: &Command_RoundEnded{RoundEnded: &RoundEnded{Archive: a.Name, Round: a.Round}}}
}

func endedRound(r rsm.Reader, archive string) uint64 {
	return numberIn(r.Get(keyFor(r, endedRoundTable).name(archive)))
}

func (m *machine) endRound(c *RoundEnded) error {
	if err := api.CheckArchiveName(c.GetArchive()); err != nil {
		return err
	}
	m.Set(endedRoundTable.key().name(c.Archive), number(max(endedRound(m, c.Archive), uint64(c.Round))))
	return nil
}

// checkRounds refuses the hold of an archive that has been retired.
func checkRounds(r rsm.Reader, holds ...*api.Hold) *Refusal {
	for _, hold := range holds {
		if isForArchive(hold) && uint64(hold.Round) <= endedRound(r, hold.Archive) {
			return Refused(vault.Locked, "%v", ErrRetired(hold.Archive))
		}
	}
	return nil
}

// ErrRetired refuses a step of an archive's writing or import.
func ErrRetired(archive string) error {
	return vault.Errorf(vault.Locked, "archive %q has been retired meanwhile", archive)
}
