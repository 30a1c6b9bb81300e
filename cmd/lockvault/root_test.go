package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func runLine(t *testing.T, args ...string) (code int, stdout, stderr string) {
	var out, errs strings.Builder
	code = (&app{stdin: strings.NewReader(""), stdout: &out, stderr: &errs}).run(t.Context(), args)
	return code, out.String(), errs.String()
}

func TestBadInputGivesOneLineAndItsExitCode(t *testing.T) {
	t.Setenv("LOCKVAULT_CONFIG", "")
	damaged := filepath.Join(t.TempDir(), "client.json")
	require.NoError(t, os.WriteFile(damaged, []byte(`{"version":`), 0o600))
	id := vault.BackupID{}.String()
	for line, want := range map[string]int{
		"restroe": 2, "dev sideways": 2, "restore": 2, "restore a b --what": 2, "restore a b --limit-rate fast": 2,
		"restore a b --tar": 2, "ls " + id: 2, "ls \x1b[2J\n a b": 2,
		"ls " + id + " --config " + damaged: 2, "--config " + damaged + ".missing ls " + id: 2,
	} {
		code, stdout, stderr := runLine(t, strings.Split(line, " ")...)
		assert.Equal(t, want, code, "%s: %s", line, stderr)
		assert.Empty(t, stdout, line)
		assert.Equal(t, 1, strings.Count(stderr, "\n"), stderr)
	}
}

func TestALeftOutValueNeverMeansEverything(t *testing.T) {
	for want, args := range map[string][]string{
		"--path is empty": {"restore", "3fa9", "/srv", "--overwrite", "--path", ""},
		"keep-all":        {"policy", "set", "records", "--sources", "*", "--lock-monthly", "7y"},
	} {
		code, _, stderr := runLine(t, args...)
		assert.Equal(t, 2, code)
		assert.Contains(t, stderr, want)
	}
}

func TestExitCodes(t *testing.T) {
	for kind, want := range map[vault.Kind]int{
		vault.Failed: 1, vault.Invalid: 2, vault.Locked: 3, vault.NotFound: 4, vault.Unavailable: 5, vault.Unknown: 6,
		vault.Incomplete: 7, vault.Denied: 8, vault.Full: 5, vault.Busy: 5, vault.Damaged: 1,
	} {
		require.Equal(t, want, exitCode(vault.Errorf(kind, "test")), kind)
	}
}

func TestEveryHelpEndsInExamples(t *testing.T) {
	var check func(*cobra.Command)
	check = func(command *cobra.Command) {
		if command.Hidden || command.Name() == "completion" {
			return
		}
		if !command.HasSubCommands() {
			code, help, _ := runLine(t, append(strings.Fields(command.CommandPath())[1:], "--help")...)
			assert.Zero(t, code)
			assert.NotEmpty(t, command.Example, command.CommandPath())
			assert.True(t, strings.HasSuffix(help, command.Example+"\n"), help)
		}
		for _, child := range command.Commands() {
			check(child)
		}
	}
	check(new(app).rootCommand())
}

func TestShellCompletion(t *testing.T) {
	code, script, _ := runLine(t, "completion", "bash")
	require.Zero(t, code)
	require.Contains(t, script, "__start_lockvault")
	_, words, _ := runLine(t, "__complete", "rest")
	require.Contains(t, words, "restore")
}
