package agent

import (
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

var (
	startsWithPipefail = regexp.MustCompile(`\A#!.*\bpipefail\b`)
	// namesPipefail has to do for a script that cannot be parsed.
	namesPipefail = regexp.MustCompile(`(?m)^[^#\n(]*(-[a-zA-Z]*o|\bsetopt\b.*)\s+["']?pipefail\b`)

	turnsOn  = regexp.MustCompile(`^(set .*-[a-zA-Z]*o|shopt (.* )?-o?s.*|setopt( .*)?) pipefail( |$)`)
	turnsOff = regexp.MustCompile(`^(set .*\+[a-zA-Z]*o|shopt (.* )?-o?u.*|unsetopt( .*)?) pipefail( |$)`)
)

// turnsOnPipefail reports whether a file turns that option on in its own shell, and not only in one that it starts.
// A script's author may choose where it holds. A sourced file was not written for the script, so it counts only if it
// is sure to leave the option on: not in a branch or a function, and not turned off again.
func (p *pipelines) turnsOnPipefail(file *syntax.File, isSourced bool) (on bool) {
	for _, top := range file.Stmts {
		syntax.Walk(top, func(node syntax.Node) bool {
			switch n := node.(type) {
			case *syntax.CallExpr:
				if command := plainCommand(n); turnsOn.MatchString(command) || p.leavesPipefailOn[n] {
					on = on || !isSourced || top.Cmd == n
				} else if isSourced && turnsOff.MatchString(command) {
					on = false
				}
			case *syntax.BinaryCmd:
				return n.Op != syntax.Pipe && n.Op != syntax.PipeAll
			case *syntax.FuncDecl:
				return !isSourced
			}
			return subshellIn(node) == nil
		})
	}
	return on
}

// plainCommand joins the plain words of a command, from the builtin that it runs.
func plainCommand(call *syntax.CallExpr) string {
	var words []string
	for _, word := range call.Args {
		text := plainText(word.Parts)
		if len(words) > 0 || !slices.Contains([]string{"builtin", "command"}, text) {
			words = append(words, text)
		}
	}
	return strings.Join(words, " ")
}
