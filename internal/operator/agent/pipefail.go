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
	namesPipefail = regexp.MustCompile(`(?m)^[^#\n(]*(-[a-zA-Z]*o[a-zA-Z]*|\bsetopt\b.*)\s+["']?pipefail\b`)

	turnsOn  = regexp.MustCompile(`^(set .*-\w*o\w*|shopt (.* )?-[oq]*s.*|setopt( .*)?) pipefail( |$)`)
	turnsOff = regexp.MustCompile(`^(set .*\+\w*o\w*|shopt (.* )?-[oq]*u.*|unsetopt( .*)?) pipefail( |$)`)
)

// setting is what a file does to pipefail.
type setting int

const (
	untouched setting = iota
	turnedOn
	turnedOff
)

// settingBy returns what a file does to that option in its own shell, and not in one that it starts.
// A script's author may choose where it holds. A sourced file was not written for the script, so it turns the option
// on only if that is sure, which it is not in a branch or after a return, and off if that is possible.
func (p *pipelines) settingBy(file *syntax.File, isSourced bool) (left setting) {
	mayHaveReturned := false
	for _, top := range file.Stmts {
		syntax.Walk(top, func(node syntax.Node) bool {
			switch n := node.(type) {
			case *syntax.CallExpr:
				switch command := plainCommand(n); {
				case turnsOn.MatchString(command) || p.sourcedSettings[n] == turnedOn:
					if !isSourced || top.Cmd == n && !mayHaveReturned {
						left = turnedOn
					}
				case isSourced && turnsOff.MatchString(command) || p.sourcedSettings[n] == turnedOff:
					left = turnedOff
				case strings.HasPrefix(command+" ", "return "):
					mayHaveReturned = true
				}
			case *syntax.BinaryCmd:
				return n.Op != syntax.Pipe && n.Op != syntax.PipeAll
			case *syntax.FuncDecl:
				return !isSourced
			}
			return subshellIn(node) == nil
		})
	}
	return left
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
