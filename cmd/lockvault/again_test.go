//go:build unix && !client

package main

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// saveNights returns the IDs of some backups of the source "web", whose one file is "f".
func saveNights(o nodetest.Office, nights int) (ids []client.BackupID) {
	folder := nodetest.Folder(o, "f")
	for range nights {
		time.Sleep(time.Second)
		ids = append(ids, o.Save(client.Paths(folder), client.BackupOptions{Source: "web"}))
	}
	return ids
}

func TestCH8_AReadOfLatestChoosesAgainIfItIsErasedBeforeTheFirstByte(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		ids, a := saveNights(o, 4), &app{client: o.Client, stderr: io.Discard}
		cat := func(text, path string, erasures int) (tried []client.BackupID, err error) {
			of := choice{NewestOptions: client.NewestOptions{Source: "web"}}
			err = a.readChosen(o.Ctx, text, of, func(c *client.Client, id client.BackupID) (bool, error) {
				if tried = append(tried, id); len(tried) <= erasures {
					_, err := c.Erase(o.Ctx, id)
					require.NoError(o, err)
				}
				err := c.WriteFile(o.Ctx, io.Discard, id, path, client.ReadOptions{})
				return !errors.Is(err, client.ErrNothingWritten), err
			})
			return tried, err
		}
		tried, err := cat(client.Latest, "f", 2)
		require.NoError(o, err)
		require.Equal(o, []client.BackupID{ids[3], ids[2], ids[1]}, tried)

		tried, err = cat(client.Latest, "missing", 0)
		require.ErrorIs(o, err, client.NotFound)
		require.Len(o, tried, 1)
		tried, err = cat(ids[1].String(), "f", 1)
		require.ErrorIs(o, err, client.NotFound)
		require.Len(o, tried, 1)
		_, err = cat(client.Latest, "f", 1)
		require.ErrorIs(o, err, client.NotFound, "none is left")
	})
}

// resumes reports whether a restore carries on with a backup whose restore stopped at some time.
func resumes(o nodetest.Office, staged client.BackupID, stopped time.Time, backup string, flags ...string) bool {
	dest, said := nodetest.Folder(o, "placed"), new(strings.Builder)
	staging := dest + "/.lockvault-restore-" + staged.String() + "-0"
	require.NoError(o, os.Mkdir(staging, 0o700))
	require.NoError(o, os.Chtimes(staging, stopped, stopped))
	command := (&app{client: o.Client, stdout: io.Discard, stderr: said}).restoreCommand()
	command.SetArgs(append([]string{backup, dest, "--source", "web"}, flags...))
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	// The made-up staging does not list the file as its own, so even the resumed restore leaves that alone.
	require.ErrorContains(o, command.ExecuteContext(o.Ctx), "not empty")
	return strings.Contains(said.String(), "resuming the restore of backup "+staged.String())
}

func TestCH7_ARestoreOfLatestResumesTheBackupThatIsPartlyInPlace(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		old := saveNights(o, 1)[0]
		stranger := o.Save(client.Paths(nodetest.Folder(o, "g")), client.BackupOptions{Source: "other"})
		stopped := time.Now()
		newest := saveNights(o, 1)[0]
		for staged, want := range map[client.BackupID]bool{old: true, newest: false, stranger: false} {
			require.Equal(o, want, resumes(o, staged, stopped, client.Latest))
		}
	})
}

func TestTR7_AStoppedRestoreOverrulesNoOtherRequest(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		old := saveNights(o, 1)[0]
		stopped := time.Now()
		saveNights(o, 1)
		time.Sleep(2 * time.Second)
		require.False(o, resumes(o, old, time.Now(), client.Latest), "it was chosen by its ID")
		require.False(o, resumes(o, old, stopped, client.Latest, "--at", time.Now().Format(time.RFC3339)))
		require.False(o, resumes(o, old, stopped, client.LastNormal))
	})
}
