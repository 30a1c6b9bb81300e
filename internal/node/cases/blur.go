package cases

import (
	"slices"
	"strings"
	"unicode"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// hiddenNames holds the last names of the redacted paths. It rewrites patterns so that they show none of those, and
// still match all that they did.
type hiddenNames []string

// globMarks are the bytes that make a pattern's text differ from the names that it matches, other than wildcards.
const globMarks = `[]{}\`

var (
	globMark = lazyregexp.New(`[\[\]{}\\]`)
	notStar  = lazyregexp.New(`[^*]`)
	// globToken is an escaped letter, a class or a letter.
	globToken = lazyregexp.New(`(?s)\\.|\[[!^]?\]?(?:\\.|[^\]\\])*\]|.`)
	// globStart says how a pattern is read, and names nothing.
	globStart = lazyregexp.New(`^(?:\./|[A-Za-z]:/)?`)
)

func (h hiddenNames) standIn(text string) bool {
	unescaped := strings.ReplaceAll(text, `\`, "")
	return slices.ContainsFunc(h, func(name string) bool { return strings.Contains(text, name) || strings.Contains(unescaped, name) })
}

// patterns returns what takes the place of one pattern.
func (h hiddenNames) patterns(text string) []string {
	switch {
	case !h.standIn(text):
		return []string{text}
	case text[0] != '!':
		return h.wider(text)
	}
	texts := h.wider(strings.TrimPrefix(text[1:], api.MayTakeBack[1:]))
	for i := range texts {
		texts[i] = api.MayTakeBack + texts[i]
	}
	return texts
}

// wider returns patterns that show no name, and together match all that one does.
func (h hiddenNames) wider(text string) []string {
	start := globStart().FindString(text)
	text = text[len(start):]
	glob := h.glob(text)
	switch {
	case !strings.ContainsAny(text, globMarks):
		return []string{start + glob}
	case h.standIn(glob): // the name has braces of its own
		return []string{api.Blur}
	}
	return slices.Compact([]string{start + glob, start + h.literal(text)}) // a pattern also matches its own text
}

// glob blurs each stretch between slashes, braces and the commas in braces.
func (h hiddenNames) glob(text string) string {
	var out, stretch strings.Builder
	depth := 0
	for _, token := range globToken().FindAllString(text, -1) {
		switch {
		case token == "{":
			depth++
		case token == "}" && depth > 0:
			depth--
		case token != "/" && (token != "," || depth == 0):
			stretch.WriteString(token)
			continue
		}
		out.WriteString(h.stretch(stretch.String()) + token)
		stretch.Reset()
	}
	return out.String() + h.stretch(stretch.String())
}

// literal returns a glob that matches a path, letter for letter where it shows no name.
func (h hiddenNames) literal(path string) string {
	parts := strings.Split(path, "/")
	for i, part := range parts {
		parts[i] = globMark().ReplaceAllString(h.stretch(part), "?")
	}
	return strings.Join(parts, "/")
}

// leftOut returns a pattern for a path of the tree. What lies under the person's folder shows only by its depth.
func (h hiddenNames) leftOut(path string) string {
	parts := strings.Split(h.literal(path), "/")
	if first := slices.IndexFunc(strings.Split(path, "/"), h.standIn); first >= 0 {
		copy(parts[first+1:], slices.Repeat([]string{api.Blur}, len(parts)))
	}
	return "./" + strings.Join(parts, "/")
}

// stretch blurs a glob for one name. All of it goes, since the rest may tell of the person. If a hidden name only stands
// in a longer word, as "ann" in "scanner", its length stays, so that a rollback is in doubt about fewer files.
func (h hiddenNames) stretch(text string) string {
	if text == "**" || !h.standIn(text) {
		return text
	}
	if strings.ContainsAny(text, globMarks) || !isASCII(text) {
		return api.Blur
	}
	for _, name := range h {
		for range strings.Count(text, name) {
			before, after, _ := strings.Cut(text, name)
			if !oneWord(before, name) && !oneWord(name, after) {
				return api.Blur
			}
			text = before + strings.Repeat("?", len(name)) + after
		}
	}
	return notStar().ReplaceAllString(text, "?")
}

// isASCII is false for a text that may have several spellings, of different lengths.
func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII })
}

// oneWord reports whether two texts meet in the middle of a word of small letters, or of a number.
func oneWord(left, right string) bool {
	if left == "" || right == "" {
		return false
	}
	low, high := min(left[len(left)-1], right[0]), max(left[len(left)-1], right[0])
	return 'a' <= low && high <= 'z' || '0' <= low && high <= '9'
}
