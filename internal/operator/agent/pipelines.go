package agent

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// maxSourced bounds the files that are followed from one script.
const maxSourced = 64

// pipelines says where a shell script has any, as a clause for a message. What cannot be searched counts as both kinds.
type pipelines struct {
	first string
	// tested is one whose status may steer the script. With pipefail, "if list | grep -q x" is false
	// whenever grep ends before list does, and a part of the dump would be left out in silence.
	tested string

	readsStatus  bool // the script uses $?
	exitsOnError bool
	// pipefail is turnedOn if the script's author has chosen where it holds, and turnedOff if a sourced file undoes it.
	pipefail setting
	// sourcedSettings has what each command that sources a file does to it.
	sourcedSettings map[*syntax.CallExpr]setting
	sourced         int
}

func pipelinesIn(path string, script []byte) *pipelines {
	p := &pipelines{sourcedSettings: map[*syntax.CallExpr]setting{}}
	if p.pipefail = p.search(path, script, false); p.pipefail == untouched && startsWithPipefail.Match(script) {
		p.pipefail = turnedOn
	}
	if p.readsStatus && p.first != "" {
		p.tested = cmp.Or(p.tested, p.first+" whose status the script may test")
	}
	return p
}

func (p *pipelines) noteUnknown(format string, args ...any) {
	why := fmt.Sprintf(format, args...)
	p.first, p.tested = cmp.Or(p.first, why), cmp.Or(p.tested, why)
}

// search notes the pipelines of a file, and returns what that does to pipefail.
func (p *pipelines) search(path string, script []byte, tested bool) setting {
	isSourced := p.sourced > 0
	file, err := parse(script)
	if err != nil {
		p.noteUnknown("%s cannot be searched for pipelines (%v)", path, err)
		if !isSourced && namesPipefail.Match(script) {
			return turnedOn
		}
		return untouched
	}
	p.exitsOnError = p.exitsOnError || errexit.Match(script)
	p.walk(path, file, tested)
	return p.settingBy(file, isSourced)
}

func parse(script []byte) (*syntax.File, error) {
	if len(script) > maxScriptBytes {
		return nil, fmt.Errorf("it has over %d bytes", maxScriptBytes)
	}
	return syntax.NewParser().Parse(bytes.NewReader(script), "")
}

// plainText returns a word without its quotes, or "" if the shell may put something in for a part of it.
func plainText(parts []syntax.WordPart) (text string) {
	for _, part := range parts {
		var piece string
		switch n := part.(type) {
		case *syntax.Lit:
			piece = n.Value
		case *syntax.SglQuoted:
			piece = n.Value
		case *syntax.DblQuoted:
			piece = plainText(n.Parts)
		}
		if piece == "" || strings.ContainsAny(piece, `\*?[{`) {
			return ""
		}
		text += piece
	}
	return text
}

// errexit matches a script in which a failure may end a subshell, and leave the rest to go on.
var errexit = regexp.MustCompile(`(\A#!.*|\bset\b.*) -[a-zA-Z]*e|\berrexit\b|\bERR\b`)

// walk searches a part of a script. tested says that its status may steer the script.
func (p *pipelines) walk(path string, top syntax.Node, tested bool) {
	syntax.Walk(top, func(node syntax.Node) bool {
		switch n := node.(type) {
		case *syntax.BinaryCmd:
			if n.Op == syntax.Pipe || n.Op == syntax.PipeAll {
				p.note(path, n.OpPos.Line(), tested)
			}
		case *syntax.ParamExp:
			p.readsStatus = p.readsStatus || n.Param != nil && n.Param.Value == "?"
		case *syntax.CallExpr:
			p.follow(path, n, tested)
		}
		if !tested { // each is met again below, which notes nothing new
			for _, part := range p.testedBy(node) {
				p.walk(path, part, true)
			}
		}
		return true
	})
}

// testedBy returns the parts of a node whose status decides what runs next. A function may be called anywhere.
func (p *pipelines) testedBy(node syntax.Node) []*syntax.Stmt {
	if inner := subshellIn(node); inner != nil && p.exitsOnError {
		return inner
	}
	switch n := node.(type) {
	case *syntax.IfClause:
		return n.Cond
	case *syntax.WhileClause:
		return n.Cond
	case *syntax.FuncDecl:
		return []*syntax.Stmt{n.Body}
	case *syntax.BinaryCmd:
		if n.Op == syntax.AndStmt || n.Op == syntax.OrStmt {
			return []*syntax.Stmt{n.X}
		}
	case *syntax.Stmt:
		if n.Negated {
			return []*syntax.Stmt{n}
		}
	}
	return nil
}

// subshellIn returns what a node runs in a process of its own.
func subshellIn(node syntax.Node) []*syntax.Stmt {
	switch n := node.(type) {
	case *syntax.Subshell:
		return n.Stmts
	case *syntax.CmdSubst:
		return n.Stmts
	case *syntax.ProcSubst:
		return n.Stmts
	case *syntax.Stmt:
		if n.Background {
			return []*syntax.Stmt{n}
		}
	}
	return nil
}

func (p *pipelines) note(path string, line uint, tested bool) {
	where := fmt.Sprintf("line %d of %s has a pipeline", line, path)
	if p.first = cmp.Or(p.first, where); tested {
		p.tested = cmp.Or(p.tested, where+" whose status the script may test")
	}
}

// follow searches the text that a command has the same shell run.
func (p *pipelines) follow(path string, call *syntax.CallExpr, tested bool) {
	if len(call.Args) < 2 || !slices.Contains([]string{".", "source", "eval"}, call.Args[0].Lit()) {
		return
	}
	name := plainText(call.Args[1].Parts)
	if p.sourced++; call.Args[0].Lit() == "eval" || !filepath.IsAbs(name) || p.sourced > maxSourced {
		p.noteUnknown("line %d of %s runs text that cannot be searched for pipelines", call.Pos().Line(), path)
		return
	}
	file, err := os.Open(name)
	if err != nil { // nor can the shell read it
		return
	}
	defer file.Close()
	script, err := io.ReadAll(io.LimitReader(file, maxScriptBytes+1))
	if err != nil {
		p.noteUnknown("%s cannot be searched for pipelines (%v)", name, err)
	}
	p.sourcedSettings[call] = p.search(name, script, tested)
}
