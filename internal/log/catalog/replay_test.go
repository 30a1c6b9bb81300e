package catalog

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// storedLog is what one site logged in a test of this package, with a digest of the states that the program of that time went through.
type storedLog struct {
	Test     string
	Site     vault.Site
	Commands [][]byte
	Digest   string
}

func (l *storedLog) replay() string {
	var state rsm.Mem
	digest := sha256.New()
	for i, raw := range l.Commands {
		_, _ = Apply(&state, &rsm.Entry{Index: uint64(i + 1), Term: 1, Site: l.Site, Emit: func([]byte) {}}, raw) // some are refused
		for k, value := range state.Scan(nil, nil) {
			_, _ = fmt.Fprintf(digest, "%x %x\n", k, value)
		}
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// An upgrade finds each replica at another point of its log. The file never changes: a new meaning needs a new version.
func TestCommandsOfVersionThreeWriteWhatTheyAlwaysDid(t *testing.T) {
	requireSameStates(t, "testdata/logs-v3.json.gz")
}

// Release 0.7.0 wrote this file, from histories of several jobs that drawStep drew. It never changes either.
func TestEntriesOfLevelThreeWriteWhatTheyAlwaysDid(t *testing.T) {
	requireSameStates(t, "testdata/logs-level3.json.gz")
}

// Release 0.8.0 wrote this one, from the first 150 commands of each of its tests of this package.
func TestEntriesOfLevelFourWriteWhatTheyAlwaysDid(t *testing.T) {
	requireSameStates(t, "testdata/logs-level4.json.gz")
}

func requireSameStates(t *testing.T, name string) {
	file, err := os.Open(name)
	require.NoError(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	require.NoError(t, err)
	var logs []*storedLog
	require.NoError(t, json.NewDecoder(unpacked).Decode(&logs))
	require.NotEmpty(t, logs)
	for _, l := range logs {
		assert.Equal(t, l.Digest, l.replay(), "%s at site %d", l.Test, l.Site)
	}
}
