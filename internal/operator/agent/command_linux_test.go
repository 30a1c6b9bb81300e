package agent

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// startScript returns what a script prints when the agent runs it, or why it fails.
func startScript(t *testing.T, script string) (string, error) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "dump"), []byte(script), 0o600))
	p, err := findProgram(dir, "dump")
	require.Error(t, err, "it is not executable")
	require.Nil(t, p)
	// Another process makes the program, since a file that this one has had open for writing may be busy.
	require.NoError(t, exec.Command("install", filepath.Join(dir, "dump"), filepath.Join(dir, "records")).Run())
	p, err = findProgram(dir, "records")
	require.NoError(t, err)
	line, err := p.commandLine(t.Context())
	if err != nil {
		return "", err
	}
	out, err := exec.Command(line[0], line[1:]...).Output()
	return string(out), err
}

func TestEX7_AFailureInAPipelineFailsTheScript(t *testing.T) {
	for _, first := range []string{
		"#!/bin/bash", "#! /bin/bash -e", "#!/bin/bash -", "#!/bin/bash --", "#!/bin/bash --norc", "#!/usr/bin/env bash", "#!/bin/sh",
	} {
		_, err := startScript(t, first+"\n(echo half; exit 2) | cat\n")
		require.Error(t, err, first)
		out, err := startScript(t, first+"\n# no | pipe\ncase a in a|b) false || echo 'whole |' \"${0##*/}\" $#;; esac\n")
		require.NoError(t, err, first)
		require.Equal(t, "whole | records 0\n", out, first)
	}
	out, err := startScript(t, "#!/bin/bash\necho whole | cat\n")
	require.NoError(t, err)
	require.Equal(t, "whole\n", out)
}

func TestEX7_AShellWithoutPipefailRunsNoPipeline(t *testing.T) {
	for script, why := range map[string]string{
		"\ndump |\n  gzip\n":              "line 2 of records has a pipeline",
		"\nsave() { a && b | c; }\nsave":  "line 2 of records has a pipeline",
		"\n\necho \"$(dump | gzip)\"\n":   "line 3 of records has a pipeline",
		"\ncat <<END\n`dump | gzip`\nEND": "line 3 of records has a pipeline",
		"\nif":                            "cannot be searched",
	} {
		_, err := (&program{path: "records", script: []byte("#!/no/such/sh" + script)}).commandLine(t.Context())
		require.ErrorContains(t, err, why)
		require.ErrorContains(t, err, `make "#!/bin/bash" the first line`)
	}
}

func TestEX7_ABatchFileRunsNoPipeline(t *testing.T) {
	for script, runs := range map[string]bool{
		"@echo off\r\ndump | gzip\r\n":                                false,
		"REM a | b\r\n:: a | b\r\ndump \"a|b\" a^|b || exit /b 1\r\n": true,
	} {
		_, err := (&program{path: `C:\commands\records.CMD`, script: []byte(script)}).commandLine(t.Context())
		require.Equal(t, runs, err == nil, script)
	}
}

func TestEX8_ADumpIsLabelledWithItsCommandsDigest(t *testing.T) {
	a, digests := &agent{Config: Config{CommandDir: t.TempDir()}}, map[string]bool{}
	padding := strings.Repeat("#", 2*maxScriptBytes)
	for _, text := range []string{"#!/bin/bash\nrecords", "#!/bin/bash\nbilling", "#!/bin/bash\nrecords", padding + "a", padding + "b"} {
		require.NoError(t, os.WriteFile(filepath.Join(a.CommandDir, "dump"), []byte(text), 0o700))
		_, labels, err := a.inputOf(t.Context(), &api.Job{Command: "dump", File: "dump.sql"})
		require.NoError(t, err)
		digests[labels[api.CommandLabel]] = true
	}
	require.Len(t, digests, 4)
}

func TestTP1_PipefailNeverChangesAScriptsCourseUnasked(t *testing.T) {
	for _, script := range []string{
		"if yes | grep -q y; then echo whole; fi",
		"yes | grep -q y && echo whole",
		"(set -e; yes | head -1; echo whole); true",
		"set -eu; x=$(yes | head -1); echo whole",
		"! yes | grep -q y\n",
		"until yes | grep -q y; do exit; done; echo whole",
		"has() { yes | grep -q y; }\nif has; then echo whole; fi",
		"yes | grep -q y\nif [ $? = 0 ]; then echo whole; fi",
		"# no pipefail\nif x=$(yes | head -1); then echo whole; fi",
	} {
		_, err := startScript(t, "#!/bin/bash\n"+script)
		require.ErrorContains(t, err, `add "set -o pipefail"`, script)
	}
	out, err := startScript(t, "#!/bin/bash\nif yes | grep -q y; then set -o pipefail; echo whole | cat; fi")
	require.NoError(t, err)
	require.Equal(t, "whole\n", out)
	_, err = startScript(t, "#!/bin/bash\nbash -c 'set -o pipefail; exit 2' | cat")
	require.Error(t, err, "only the inner shell has set the option")
}

func TestTP9_APipelineInSourcedTextHidesNoFailure(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"piped": "(exit 2) | cat", "settings": "NAME=whole", "loop": ". " + dir + "/loop"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	for _, first := range []string{"#!/bin/sh\n", "#!/bin/bash\n"} {
		for _, script := range []string{". " + dir + "/piped", "cd " + dir + "; . ./piped", "eval '(exit 2) | cat'", ". " + dir + "/loop"} {
			_, err := startScript(t, first+script)
			require.Error(t, err, first+script)
		}
		out, err := startScript(t, first+". "+dir+"/settings; echo $NAME")
		require.NoError(t, err)
		require.Equal(t, "whole\n", out)
	}
}

func TestTP6_ACommandWritesToAFileThatOutlastsIt(t *testing.T) {
	heard, log := io.Pipe()
	a := &agent{Config: Config{CommandLog: log}}
	closeLog, err := a.openCommandLog()
	require.NoError(t, err)
	release, hold, err := os.Pipe()
	require.NoError(t, err)
	defer release.Close()
	// The script leaves a filter behind, which reports only after the script and the agent's run have ended.
	script := exec.Command("/bin/sh", "-c", "(read line <&3; echo progress >&2) &")
	script.Stderr, script.ExtraFiles, script.WaitDelay = a.commandLog, []*os.File{release}, time.Millisecond
	require.NoError(t, script.Run())
	closeLog()
	require.NoError(t, hold.Close())
	line, err := bufio.NewReader(heard).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "progress\n", line)
}

func TestTP1_ASourcedFileIsReadAsTheShellWould(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"my env": "A=1", "piped": "dump | gzip", "strict": "set -o pipefail", "unused": "f() { set -o pipefail; }",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	for script, want := range map[string]struct{ piped, strict bool }{
		`. "@/my env"`:                        {},
		`. '@'/"my env"`:                      {},
		`. "@/piped"`:                         {piped: true},
		`. @/pipe[d]`:                         {piped: true},
		`. "@/$name"`:                         {piped: true},
		`. "@/strict"; a | b || exit`:         {piped: true, strict: true},
		`. @/unused; a | b || exit`:           {piped: true},
		`su -c "set -o pipefail" | b || exit`: {piped: true},
		`f() { set -euo "pipefail"; a | b; }`: {piped: true, strict: true},
		"#!/bin/bash -o pipefail\na | b || c": {piped: true, strict: true},
	} {
		found := pipelinesIn("job", []byte(strings.ReplaceAll(script, "@", dir)))
		require.Equal(t, want.piped, found.first != "", script)
		require.Equal(t, want.strict, found.pipefail == turnedOn, script)
	}
}

func TestTL1_OnlyPipefailThatHoldsInTheScriptsShellVouchesForIt(t *testing.T) {
	const dump = "\n(exit 2) | cat || exit 1\n"
	library := filepath.Join(t.TempDir(), "library")
	requireFails := func(start string, refused bool) {
		_, err := startScript(t, "#!/bin/bash\n"+start+dump)
		require.Error(t, err, start)
		require.Equal(t, refused, strings.Contains(err.Error(), `add "set -o pipefail"`), start)
	}
	for line, refused := range map[string]struct{ own, sourced bool }{
		"HOST=$(set -o pipefail; uname | cat)":   {true, true},
		"(set -o pipefail) 2>/dev/null && HAS=1": {true, true},
		"set +o pipefail":                        {true, true},
		"set -e +o pipefail":                     {true, true},
		"shopt -uo pipefail":                     {true, true},
		"set -o pipefail | cat":                  {true, true},
		"set -o pipefail &":                      {true, true},
		"f() ( set -o pipefail )":                {true, true},
		"if true; then set -o pipefail; fi":      {false, true},
		"set -o errexit -o pipefail":             {},
		"shopt -s -o pipefail":                   {},
		"builtin set -Eeuo pipefail":             {},
		"command set -o pipefail 2>/dev/null":    {},
	} {
		requireFails(line, refused.own)
		require.NoError(t, os.WriteFile(library, []byte(line), 0o600))
		requireFails(". "+library, refused.sourced)
		requireFails("(. "+library+")", true)
	}
	require.NoError(t, os.WriteFile(library, []byte("set -o pipefail\nset +o pipefail"), 0o600))
	requireFails(". "+library, true)
}

func TestTA1_PipefailCountsAmongOtherLettersInAnyOrder(t *testing.T) {
	for _, line := range []string{"set -eou pipefail", "set -oue pipefail", "shopt -qso pipefail"} {
		_, err := startScript(t, "#!/bin/bash\n"+line+"\necho dump | cat || exit 1\n")
		require.NoError(t, err, line)
	}
}

func TestTA2_ASourcedFileCannotTakePipefailAway(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"off":     "set -o pipefail\nuname >/dev/null\nset +o pipefail",
		"nested":  "set -o pipefail\n. " + dir + "/off",
		"returns": "[ -n \"$STRICT\" ] || return 0\nset -o pipefail",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	for _, script := range []string{
		"set -eo pipefail\n. DIR/off\n(exit 2) | cat",
		". DIR/off\n(exit 2) | cat",
		". DIR/nested\n(exit 2) | cat || exit 1",
		". DIR/returns\n(exit 2) | cat || exit 1",
	} {
		_, err := startScript(t, "#!/bin/bash\n"+strings.ReplaceAll(script, "DIR", dir))
		require.ErrorContains(t, err, `add "set -o pipefail"`, script)
	}
	_, err := startScript(t, "#!/bin/bash\n. "+dir+"/off\nset -o pipefail\necho dump | cat || exit 1")
	require.NoError(t, err)
}
