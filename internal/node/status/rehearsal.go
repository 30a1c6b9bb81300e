package status

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The result of the last rehearsal of a recovery is kept in cell 0 of the site that it read.
// The log's order decides which is last, so a wrong clock cannot pin one.

const (
	// rehearsalVersion is the first byte of the stored result.
	rehearsalVersion = 1
	// maxRehearsalBytes bounds a result, which every status carries.
	maxRehearsalBytes = 2 << 10
)

var lastKey = []byte{byte(rsm.Rehearse), 'l'}

// ApplyRehearsal is the rsm.Apply of rehearsals. A command is an api.Rehearsal.
func ApplyRehearsal(store rsm.Writer, _ *rsm.Entry, command []byte) ([]byte, error) {
	store.Set(lastKey, append([]byte{rehearsalVersion}, command...))
	return nil, nil
}

func last(r rsm.Reader) *api.Rehearsal {
	raw, result := r.Get(lastKey), new(api.Rehearsal)
	if len(raw) == 0 || raw[0] != rehearsalVersion || result.UnmarshalVT(raw[1:]) != nil {
		return nil
	}
	return result
}

// ServeRehearsals takes results, and returns the function that adds the last one to a leader's report.
func ServeRehearsals(server wire.Registrar, log rsm.Log, wall *clock.Wall) func(*api.NodeReport) {
	api.RecordRehearsal.Handle(server, func(ctx context.Context, from *vault.Identity, result *api.Rehearsal) (*api.Empty, error) {
		if result.SizeVT() > maxRehearsalBytes {
			return nil, vault.Errorf(vault.Invalid, "a rehearsal's result has %d bytes at most", maxRehearsalBytes)
		}
		result.Finished, result.By = wall.Now().UnixMilli(), from.Name
		command, err := result.MarshalVT()
		if err == nil {
			_, err = log.Propose(ctx, rsm.Rehearse, command)
		}
		return new(api.Empty), err
	})
	return func(report *api.NodeReport) {
		if report.Cell != nil {
			log.View(func(r rsm.Reader) { report.Cell.Rehearsal = last(r) })
		}
	}
}
