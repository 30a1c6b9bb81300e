package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func (w *world) archiveHold(action Action, name string) *Intent {
	in := w.intent(action)
	in.Hold, in.OrAlready = api.ArchiveHold(name, 1, "carol"), true
	return in
}

func TestR31_AnArchivesHoldIsItsOwn(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, laptop(), refsOf(1))
	require.Zero(t, w.change(id, w.hold(Action_HOLD, "archive:feb")), "as an earlier release allowed")
	for _, name := range []string{"jan", "feb"} {
		require.Zero(t, w.change(id, w.archiveHold(Action_HOLD, name)))
	}
	require.Equal(t, vault.Locked, w.change(id, w.hold(Action_RELEASE, "archive:jan")))
	require.Zero(t, w.change(id, w.hold(Action_RELEASE, "archive:feb")))
	require.Len(t, GetBackup(w.at(west), id).Holds, 2)

	for i := range MaxHolds {
		require.Zero(t, w.change(id, w.hold(Action_HOLD, fmt.Sprint("court ", i))))
	}
	require.Equal(t, vault.Failed, w.change(id, w.hold(Action_HOLD, "one more")))
	require.Zero(t, w.change(id, w.archiveHold(Action_HOLD, "mar")))
}

func TestR31_TheLogAdmitsAnOriginOnceAndNeverAfterItsErasure(t *testing.T) {
	w := newWorld(t)
	origin := w.newID(east).Again(7, west, 1)
	commit := func(try uint16) (vault.BackupID, error) {
		id := origin.Again(0, east, try)
		w.do(east, beginCommand(id, laptop()))
		u := GetUpload(w.at(east), id)
		w.do(west, ToJoin(u))
		command := w.commitCommands(u, 1, refsOf(1))[0]
		command.GetCommit().Backup.Backdate(&api.Past{Created: w.date - year.Milliseconds()})
		_, err := w.try(east, command)
		return id, err
	}
	first, err := commit(1)
	require.NoError(t, err)
	w.carry(first)
	_, err = commit(2)
	require.ErrorContains(t, err, "imported already")
	require.Zero(t, w.erase(first))
	_, err = commit(3)
	require.ErrorIs(t, err, vault.Locked)
}

func TestR31_NoClockShortensAnImportedLock(t *testing.T) {
	const day = 24 * time.Hour
	at := func(days int) int64 { return time.Date(2030, 1, 1+days, 0, 0, 0, 0, time.UTC).UnixMilli() }
	for name, c := range map[string]struct {
		cluster, client, ends int
		left                  time.Duration
	}{
		"all agree":                    {10, 10, 100, 90 * day},
		"the cluster is fast":          {500, 10, 100, 90 * day},
		"the client is fast":           {10, 500, 100, 90 * day},
		"its countdown was behind":     {10, 10, 130, 120 * day},
		"only its countdown is left":   {110, 110, 130, 20 * day},
		"it has ended":                 {140, 140, 130, 0},
		"its countdown had ended soon": {10, 10, 50, 90 * day},
	} {
		b, past := &Backup{Created: at(c.cluster)}, &api.Past{Created: at(0), LockedUntil: at(100), LockEnds: at(c.ends), AskedAt: at(c.client)}
		b.Backdate(past)
		b.Resume(past)
		require.Equal(t, at(100), b.Lock.Until, name)
		require.Equal(t, c.left, time.Duration(b.Lock.Length), name)
	}
}
