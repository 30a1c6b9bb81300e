package health

import (
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/tiebreaker"
)

// tiebreakerWarnings says if the replacement of a lost site may find no tiebreaker.
func tiebreakerWarnings(reply *api.StatusReply) []string {
	switch {
	case reply.NoTiebreaker:
		return []string{"the cluster has no tiebreaker, so replacing a site would need --without-tiebreaker: see lockvault tiebreaker set"}
	case reply.DefaultTiebreaker:
		return []string{"the tiebreaker is on the machine that ran init: give it a place outside both sites with lockvault tiebreaker set"}
	}
	if warning := tiebreaker.Warning(reply.Tiebreaker); warning != "" {
		return []string{warning}
	}
	return nil
}
