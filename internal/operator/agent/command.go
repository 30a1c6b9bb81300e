package agent

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A shell gives a pipeline the status of its last command, so "dump | gzip" exits 0 after a failed dump, and the
// fragment would be saved as whole. The agent therefore runs a shell script with pipefail. It refuses one whose shell
// lacks that option, or whose course the option could change (R17).

// maxScriptBytes bounds what is searched for a pipeline.
const maxScriptBytes = 4 << 20

const digestBytes = 6

var errCommand = errors.New("the job's command cannot be run on this machine")

// shells are those that POSIX describes.
var shells = []string{"sh", "bash", "dash", "ash", "ksh", "ksh93", "mksh", "zsh", "yash", "posh"}

// program is a job's command, as it lies on this machine.
type program struct {
	path string
	// script is nil unless it is a batch file, or names its interpreter.
	script []byte
	// digest changes with its contents. It is short, since listings show it.
	digest string
}

func findProgram(folder, name string) (*program, error) {
	path, err := filepath.Abs(filepath.Join(folder, name)) // a bare name would be looked for in PATH
	if err == nil {
		path, err = exec.LookPath(path)
	}
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p, sum := &program{path: path}, sha256.New()
	content := bufio.NewReader(io.TeeReader(file, sum))
	if start, _ := content.Peek(2); string(start) == "#!" || p.isBatchFile() {
		if p.script, err = io.ReadAll(io.LimitReader(content, maxScriptBytes+1)); err != nil {
			return nil, err
		}
	}
	_, err = io.Copy(io.Discard, content)
	p.digest = hex.EncodeToString(sum.Sum(nil)[:digestBytes])
	return p, err
}

func (p *program) isBatchFile() bool {
	return slices.Contains([]string{".bat", ".cmd"}, strings.ToLower(filepath.Ext(p.path)))
}

// commandLine returns how to start the program so that no failure in a pipeline is lost.
func (p *program) commandLine(ctx context.Context) ([]string, error) {
	shell, options := p.shell()
	if shell == nil && p.isBatchFile() && batchHasPipeline(p.script) {
		return nil, fmt.Errorf("%s has a pipeline, in which cmd.exe would hide a failed dump: "+
			"let the dump write to standard output itself", p.path)
	}
	if shell == nil {
		return []string{p.path}, nil
	}
	found := pipelinesIn(p.path, p.script)
	strict := slices.Concat(shell, []string{"-o", "pipefail"})
	switch {
	case found.first == "":
		return []string{p.path}, nil
	case exec.CommandContext(ctx, strict[0], slices.Concat(strict[1:], []string{"-c", ":"})...).Run() != nil:
		return nil, fmt.Errorf(`%s, and the shell has no pipefail, so it would hide a failed dump: `+
			`make "#!/bin/bash" the first line of %s, and "set -o pipefail" the second`, found.first, p.path)
	case found.pipefail == turnedOff:
		return nil, fmt.Errorf(`%s, and a sourced file turns pipefail off, so a failed dump could be hidden: `+
			`add "set -o pipefail" to %s after the line that sources it`, found.first, p.path)
	case found.tested != "" && found.pipefail == turnedOn:
		return []string{p.path}, nil
	case found.tested != "":
		return nil, fmt.Errorf(`%s, so a failed dump could be hidden: add "set -o pipefail" to %s, and check that it still does the same`,
			found.tested, p.path)
	}
	return slices.Concat(strict, options, []string{p.path}), nil
}

// shell splits a shell script's first line where an option can be added. It returns nil for any other program.
// For "#!/usr/bin/env -S bash --norc -e", that is after "--norc", since long options must come first.
func (p *program) shell() (start, options []string) {
	first, _, _ := bytes.Cut(p.script, []byte("\n"))
	line, isScript := strings.CutPrefix(string(first), "#!")
	words := strings.Fields(line)
	at := slices.IndexFunc(words, func(word string) bool { return slices.Contains(shells, filepath.Base(word)) })
	if !isScript || at < 0 {
		return nil, nil
	}
	at++
	for at < len(words) && strings.HasPrefix(words[at], "--") && words[at] != "--" {
		at++
	}
	return words[:at], words[at:]
}

// batchText matches all in a batch file that may hold a bar which is no pipe: comments, quotes, escapes and "||".
var batchText = regexp.MustCompile(`(?im)^[ \t@]*(rem\b|::).*|"[^"\n]*"?|\^.|\|\|`)

func batchHasPipeline(script []byte) bool {
	return bytes.Contains(batchText.ReplaceAll(script, nil), []byte("|"))
}
