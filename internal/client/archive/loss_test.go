package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/lockvault/lockvault/internal/client/snapshot"
)

func TestAR14_NoLostFileHidesABackupsFiles(t *testing.T) {
	recipient, key := newKeys(t)
	c, dir := newCluster(t, 1), t.TempDir()
	require.NoError(t, c.write(t, dir, recipient))
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		require.NoError(t, os.Rename(path, path+".lost"))
		r, err := Open(dir, key)
		require.NoError(t, err)
		for _, e := range c.entries {
			s, err := r.Snapshot(t.Context(), e)
			require.NoError(t, err, file.Name())
			entries := 0
			for _, err := range s.Entries(snapshot.Selection{""}, false) {
				require.NoError(t, err, file.Name())
				entries++
			}
			s.Close()
			require.Equal(t, 2, entries, file.Name())
		}
		r.Close()
		require.NoError(t, os.Rename(path+".lost", path))
	}
}

func TestAR14_AKeyIsReadHoweverItWasKept(t *testing.T) {
	dir := t.TempDir()
	made, err := GenerateKey(filepath.Join(dir, "key"))
	require.NoError(t, err)
	kept := func(name string, form func(string) string) string {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(form(string(read(t, dir, name)))), 0o600))
		return path
	}
	for how, form := range map[string]func(string) string{
		"with spaces": func(text string) string { return "  " + strings.ReplaceAll(text, "\n", " \r\n  ") },
		"with a mark": func(text string) string { return "\ufeff" + text },
		"in UTF-16": func(text string) string {
			wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return wide
		},
	} {
		_, err := ReadKey(kept("key", form))
		require.NoError(t, err, how)
		recipient, err := ReadRecipient(kept("key.pub", form))
		require.NoError(t, err, how)
		require.Equal(t, made.Fingerprint, recipient.Fingerprint, how)
	}
	_, err = ReadKey(kept("key", func(text string) string { return text[:len(text)-5] }))
	require.ErrorContains(t, err, "cut short")
}
