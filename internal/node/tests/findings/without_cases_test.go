//go:build unix

package findings_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const otherScan = "srv/patients/4472/scan"

func filesOfFS(o nodetest.Office, files fs.FS) (paths []string) {
	require.NoError(o, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// requireOnly checks every call that takes ReadOptions, and lists what a backup of srv holds.
func requireOnly(o nodetest.Office, id client.BackupID, options client.ReadOptions, hidden string, want ...string) {
	dest := o.TempDir()
	_, err := o.Restore(o.Ctx, id, dest, client.RestoreOptions{ReadOptions: options})
	require.NoError(o, err)
	require.Equal(o, want, filesOfFS(o, os.DirFS(dest)))
	require.ErrorIs(o, o.WriteFile(o.Ctx, io.Discard, id, hidden, options), client.NotFound)

	options.Paths = want // OpenFS does not use them
	files := o.OpenFS(o.Ctx, id, options)
	defer func() { require.NoError(o, files.Close()) }()
	require.Equal(o, want, filesOfFS(o, files))
	_, err = files.Open(hidden)
	require.ErrorIs(o, err, fs.ErrNotExist)
	_, err = files.OpenFile(hidden)
	require.ErrorIs(o, err, fs.ErrNotExist)
}

func TestCH6_NoReaderGivesWhatIsLeftOut(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		paths := []string{liveScan, otherScan}
		for i := range 400 { // more than a node of the tree holds
			paths = append(paths, fmt.Sprint("srv/patients/4471/letter-", i))
		}
		c := newClinic(o, paths...)
		id := c.backUp("s", "srv")
		o.Opened("DSR", c.at("srv/patients/4471"))
		for _, options := range []client.ReadOptions{{WithoutCases: true}, {Exclude: []string{"4471"}}, {Exclude: []string{"4471/*"}}} {
			requireOnly(o, id, options, "patients/4471/scan", "patients/4472/scan")
		}
	})
}

func TestCH6_ARestoreLeavesOutEveryLookalike(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		paths := []string{liveScan, otherScan, "srv/old/4471/scan"}
		for i := range 70 {
			paths = append(paths, fmt.Sprintf("srv/snaps/%d/patients/4471/scan", i))
		}
		c := newClinic(o, paths...)
		beside := c.backUp("s", "srv")
		require.NoError(o, os.Rename(c.at("srv/patients/4471"), c.at("srv/renamed")))
		moved := c.backUp("s", "srv")
		o.Opened("DSR", c.at("srv/patients/4471"))
		for _, id := range []client.BackupID{beside, moved} {
			requireOnly(o, id, client.ReadOptions{WithoutCases: true}, "old/4471/scan", "patients/4472/scan")
			named, err := o.OpenCasesIn(o.Ctx, id, "snaps/69")
			require.NoError(o, err)
			require.Equal(o, []string{"DSR"}, named)
		}
	})
}

func TestCH6_ARepeatedRecoveryBelievesNoTryWithOtherCases(t *testing.T) {
	for _, first := range []bool{false, true} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, liveScan, otherScan, "www/index")
			c.backUp("pacs", "srv")
			c.backUp("web", "www")
			o.Opened("DSR", c.at("srv/patients/4471"))
			out, journal := o.TempDir(), filepath.Join(o.TempDir(), "journal")
			try := func(withoutCases bool, sources ...string) (failed []string) {
				plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: sources, To: out + "/{source}"}}}
				result, _ := o.Recover(o.Ctx, plan, client.RecoverOptions{Journal: journal, WithoutCases: withoutCases})
				for _, source := range result.Sources {
					if source.Err != nil {
						failed = append(failed, source.Source)
					}
				}
				return failed
			}
			require.Equal(o, []string{"none"}, try(first, "pacs", "web", "none"))
			require.Equal(o, []string{"pacs"}, try(!first, "pacs", "web"), "web has none of the case's files")
			require.Empty(o, try(first, "pacs", "web"))
			if first {
				return
			}
			require.Equal(o, []string{"pacs"}, try(true, "pacs", "web"), "the journal has gone, and the files are there")
			require.NoError(o, os.RemoveAll(out+"/pacs/patients/4471"))
			require.Empty(o, try(true, "pacs", "web"))
		})
	}
}

func TestNC4_AMachinesRollbackNeverDeletesACasesFiles(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, otherScan)
		require.NoError(o, os.Rename(c.at("srv/patients/4471"), c.at("away")))
		before := c.backUp("s", "srv")
		require.NoError(o, os.Rename(c.at("away"), c.at("srv/patients/4471")))
		with := c.backUp("s", "srv")
		time.Sleep(time.Second)
		o.Opened("DSR", c.at("srv/patients/4471"))
		machine := o.As(vault.Identity{Name: "s", Roles: vault.RoleSource, Source: "s"})
		options := client.RestoreOptions{ReadOptions: client.ReadOptions{WithoutCases: true}}
		_, err := machine.Restore(o.Ctx, before, o.TempDir(), options)
		require.NoError(o, err)

		options.Delete = true
		_, err = machine.Restore(o.Ctx, before, c.at("srv"), options)
		require.ErrorIs(o, err, client.Denied)
		_, err = machine.Restore(o.Ctx, with, c.at("srv"), options)
		require.NoError(o, err)
		require.FileExists(o, c.at(liveScan))
	})
}

func TestTR6_ARepeatedRollbackFindsTheFilesThatAnUnfinishedTryPutBack(t *testing.T) {
	for _, first := range []bool{false, true} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, liveScan, otherScan)
			c.backUp("pacs", "srv")
			o.Opened("DSR", c.at("srv/patients/4471"))
			journal := filepath.Join(o.TempDir(), "journal")
			try := func(withoutCases bool, sources ...string) error {
				step := client.RecoveryStep{Sources: sources, To: c.at("back/{source}"), Overwrite: true}
				options := client.RecoverOptions{Journal: journal, WithoutCases: withoutCases}
				_, err := o.Recover(o.Ctx, &client.RecoveryPlan{Steps: []client.RecoveryStep{step}}, options)
				return err
			}
			if first { // the files are there already, and no try has put them there
				require.NoError(o, os.CopyFS(c.at("back/pacs"), os.DirFS(c.at("srv"))))
			}
			require.Error(o, try(first, "pacs", "none"))
			// A try that is killed among its renames has written its journal up to here.
			lines, err := os.ReadFile(journal)
			require.NoError(o, err)
			begun := bytes.Index(lines, []byte(" begun "))
			require.NoError(o, os.Truncate(journal, int64(begun+bytes.IndexByte(lines[begun:], '\n'))))

			if !first {
				require.ErrorContains(o, try(true, "pacs"), "remove those")
				require.NoError(o, os.RemoveAll(c.at("back/pacs/patients/4471")))
			}
			require.NoError(o, try(true, "pacs"))
		})
	}
}

func TestTR8_CasesThatShareASearchEachGetTheirLookalikes(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, otherScan, "srv/patients/4473/scan", "srv/patients/4474/scan", "srv/old/4473/letter")
		c.backUp("s", "srv")
		require.NoError(o, os.Rename(c.at("srv/patients/4471"), c.at("srv/renamed")))
		id := c.backUp("s", "srv")
		for _, patient := range []string{"4471", "4473", "4474"} {
			o.Opened(patient, c.at("srv/patients/"+patient))
		}
		requireOnly(o, id, client.ReadOptions{WithoutCases: true}, "renamed/scan", "patients/4472/scan")
		named, err := o.OpenCasesIn(o.Ctx, id)
		require.NoError(o, err)
		require.Equal(o, []string{"4471", "4473", "4474"}, named)
	})
}
