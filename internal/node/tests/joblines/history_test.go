package joblines_test

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A step is one event in a history. Any step can be deleted, and what is left is still a history.
type step struct {
	// Do is one of these, for the whole cluster:
	//
	//	start    with Level, before all else
	//	wait     until Hour, counted from the start
	//	upgrade  to the program's level
	//	cut      the link, so that backups are parked
	//	heal     the link
	//	check    all sources
	//
	// Or it is one of these, for Source:
	//
	//	add      Count files to Folder
	//	edit     the first Count files of Folder
	//	encrypt  the last Count files of Folder, and give them Names
	//	backup   Paths Without some patterns, as Job, At a site. If it is Unnamed, only the model knows the job
	//	dump     Count bytes to a stream whose name is in Paths, as Job, At a site
	//	follow   the line of Job's next backup with a control source
	//	redact   one file from the backup that is Count before the newest
	//	erase    the newest unusual backup whose line has run again
	//	thin     by removing what a policy of Count dailies and KeepAll hours would expire now
	Do      string      `json:"do"`
	Source  string      `json:"source,omitempty"`
	Level   vault.Level `json:"level,omitempty"`
	Hour    int         `json:"hour,omitempty"`
	Job     string      `json:"job,omitempty"`
	Unnamed bool        `json:"unnamed,omitempty"`
	Paths   []string    `json:"paths,omitempty"`
	Without []string    `json:"without,omitempty"`
	At      vault.Site  `json:"at,omitempty"`
	Folder  string      `json:"folder,omitempty"`
	Count   int         `json:"count,omitempty"`
	KeepAll int         `json:"keep-all,omitempty"`
	Names   string      `json:"names,omitempty"`
}

// What an attack does to names, if it does not leave them alone.
const (
	extended  = "extended"
	scrambled = "scrambled"
)

// A history is written as one step on each line, in JSON.
type history []step

// of leaves out the steps of other sources.
func (h history) of(source string) history {
	return slices.DeleteFunc(slices.Clone(h), func(s step) bool { return s.Source != "" && s.Source != source })
}

func (h history) text(t *testing.T) string {
	var text strings.Builder
	for _, s := range h {
		require.NoError(t, json.NewEncoder(&text).Encode(s))
	}
	return text.String()
}

func readHistory(t *testing.T, path string) (h history) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	lines := json.NewDecoder(file)
	lines.DisallowUnknownFields()
	for lines.More() {
		var s step
		require.NoError(t, lines.Decode(&s))
		h = append(h, s)
	}
	return h
}
