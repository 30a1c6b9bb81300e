package source

import (
	"fmt"
	"os"
	"os/user"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Most patterns of a shared list match nothing on a given machine, so that alone is no cause for a warning.
// One is given only if a pattern matches nothing while another reading of it does.

// slip is a pattern's other readings, and what a walk has found of them.
type slip struct {
	readings []reading
	matched  atomic.Bool            // the pattern as written
	advice   atomic.Pointer[string] // from the first reading that matched
}

type reading struct {
	pattern
	folded bool // it is for paths in lower case and composed form
}

var (
	variable = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^(~[\w.-]*)(?:/|$)|\$\{\w+\}|\$\w+|%\w+%`)
	})
	otherTool = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^(--exclude[= ]|-\s|!\s|(sh|fm|pp|pf|re):)\s*|\s+(#|//).*$|\s*[,;]$`)
	})
	separator = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`[\s,;|]+`)
	})
	asRegexp = strings.NewReplacer(`.*`, `*`, `\.`, `.`)
)

// expand puts in home folders and environment variables. Any that is not set stays, as in $RECYCLE.BIN.
func expand(text string) string {
	body, keep := strings.CutPrefix(text, "!")
	body = variable().ReplaceAllStringFunc(body, func(word string) string {
		name, slash := strings.CutSuffix(word, "/")
		value := os.Getenv(strings.Trim(name, "${}%"))
		switch {
		case name == "~" && slash:
			value, _ = os.UserHomeDir()
		case name[0] == '~':
			value = ""
			// On its own, "~backup/" is likelier a folder's name than all of that account's home.
			if strings.Trim(body[len(name):], "/*") != "" {
				value = homeOf(name[1:])
			}
		}
		if value == "" {
			return word
		}
		return escape(filepath.ToSlash(value)) + word[len(name):]
	})
	if keep {
		return "!" + body
	}
	return body
}

func homeOf(account string) string {
	if found, err := user.Lookup(account); err == nil {
		return found.HomeDir
	}
	return ""
}

var escape = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`, `{`, `\{`).Replace

// LiteralPattern returns the pattern that matches just an absolute path.
func LiteralPattern(path string) string {
	return strings.NewReplacer(`$`, `[$]`, `%`, `[%]`).Replace(escape(filepath.ToSlash(path)))
}

func fold(text string) string { return norm.NFC.String(strings.ToLower(tree.Spell(text))) }

// otherTexts returns what a pattern's text may have been meant as, in a backup whose root is at top.
func otherTexts(text, top, realTop string) []string {
	bare := strings.TrimPrefix(otherTool().ReplaceAllString(strings.TrimSpace(text), ""), "!")
	bare = strings.Trim(strings.Trim(bare, "\"'`‘’“”\u200b"), " ")
	texts := []string{bare, expand(strings.ReplaceAll(bare, `\`, "/")), asRegexp.Replace(strings.Trim(bare, "^$")), strings.ReplaceAll(bare, "**", "**/*")}
	if first, rest, more := strings.Cut(bare, "/"); more && strings.HasPrefix(first, "~") && homeOf(first[1:]) != "" {
		texts = append(texts, escape(filepath.ToSlash(homeOf(first[1:])))+"/"+rest)
	}
	if strings.HasPrefix(bare, ".") && !strings.Contains(bare, "/") {
		texts = append(texts, "*"+bare) // an extension
	}
	if parts := separator().Split(bare, maxAlternatives); len(parts) > 1 && !strings.Contains(bare, "{") && strings.ContainsAny(bare, "*,;|") {
		texts = append(texts, parts...)
	}
	if !strings.ContainsAny(bare, "[{*?") {
		bare = texts[1]
	}
	if isOnDrive(top + "/") {
		texts = append(texts, onAnyDrive(bare))
	}
	switch {
	case strings.HasPrefix(bare, "/"):
		if below, ok := strings.CutPrefix(bare, escape(realTop)+"/"); ok {
			bare = "/" + below // through another symlink than the named path
		}
		texts = append(texts, "."+bare) // anchored as rsync and git do it
	case strings.Contains(strings.TrimSuffix(bare, "/"), "/"): // from the working folder, or from another above the top
		if here, err := os.Getwd(); err == nil {
			texts = append(texts, path.Join(escape(filepath.ToSlash(here)), bare))
		}
		for above := top; above != ""; {
			above, _ = tree.Split(above)
			if first, _, _ := strings.Cut(bare, "/"); first == "*" || strings.HasPrefix(top+"/", above+"/"+first+"/") {
				texts = append(texts, escape(above)+"/"+bare)
			}
		}
	}
	return texts
}

// watch has Match look out for slips.
func (ps *Patterns) watch(top, realTop string) {
	for i := range ps.list {
		p, seen := &ps.list[i], map[string]bool{}
		p.slip, seen[p.glob] = &slip{}, true
		texts := otherTexts(p.text, top, realTop)
		if first, rest, _ := strings.Cut(p.typed, "/"); rest != "" && strings.ContainsAny(first, "~$%") {
			texts = append(texts, "./"+rest, "/home/*/"+rest) // under sudo or a timer, the home is another's or is not set
		}
		for _, text := range texts {
			if other, ok := parsePattern(text); ok && !seen[other.glob] {
				seen[other.glob], p.slip.readings = true, append(p.slip.readings, reading{pattern: other})
			}
		}
		folded := reading{*p, true}
		folded.glob, folded.suffix = fold(p.glob), fold(p.suffix)
		p.slip.readings = append(p.slip.readings, folded)
	}
}

// observe takes a path that a walk has come to, and did or did not exclude.
func (ps *Patterns) observe(top, path string, excluded bool) {
	if len(ps.list) == 0 {
		return
	}
	of := subjectsOf(top, path)
	var folded subjects
	for i := range ps.list {
		p := &ps.list[i]
		switch {
		case p.slip.matched.Load():
		case p.matches(&of):
			p.slip.matched.Store(true)
		case p.slip.advice.Load() != nil || excluded != p.keep: // it is as the pattern would have it anyway
		default:
			for _, r := range p.slip.readings {
				if r.folded {
					if folded[ofAbsolutePath] == "" {
						folded = subjectsOf(fold(top), fold(path))
					}
					if r.matches(&folded) {
						p.slip.advise("it matches nothing, as its letter case or accents are not those of %s", path)
					}
				} else if r.matches(&of) {
					p.slip.advise("it matches nothing; to match %s, write %s", path, r.text)
					break
				}
			}
		}
	}
}

func (s *slip) advise(format string, args ...any) {
	s.advice.CompareAndSwap(nil, new(fmt.Sprintf(format, args...)))
}

// Slips is called after a walk. It tells of each pattern that did nothing, though it was plainly meant to.
func (d *Disk) Slips(tell func(pattern, advice string)) {
	for i := range d.patterns.list {
		p := &d.patterns.list[i]
		if p.slip.matched.Load() {
			continue
		}
		for path, place := range d.places {
			of := subjectsOf(d.top, path)
			of[ofAbsolutePath] = strings.TrimSuffix(of[ofAbsolutePath], "/")
			if place.named && !p.keep && p.matches(&of) && (path != "" || p.subject == ofAbsolutePath) {
				p.slip.advise("it matches only %s, which is saved because it is named", place.osPath)
			}
		}
		if above := d.excludedAbove(p); above != "" {
			p.slip.advise("it takes nothing back, as the folder %s is excluded: exclude %[1]s/* instead", above)
		}
		if advice := p.slip.advice.Load(); advice != nil {
			tell(p.typed, *advice)
		}
	}
}

// excludedAbove returns a folder that a pattern with "!" names on its way, and that is excluded.
func (d *Disk) excludedAbove(p *pattern) string {
	inside := strings.TrimPrefix(strings.TrimPrefix(p.glob, "**/"), d.top+"/")
	for above, _ := tree.Split(inside); p.keep && above != ""; above, _ = tree.Split(above) {
		if above[0] != '/' && !strings.ContainsAny(above, "*?[{") && d.patterns.excludes(d.top, above, true) {
			return above
		}
	}
	return ""
}
