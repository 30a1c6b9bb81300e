package source

import "strings"

// maxExpansions bounds the globs that one pattern's braces may stand for in a rollback.
const maxExpansions = 4096

// expandBraces returns the globs without braces that a valid one stands for. It reports false if they are too many.
func expandBraces(glob string) (globs []string, ok bool) {
	for todo := []string{glob}; len(todo) > 0; {
		glob, todo = todo[0], todo[1:]
		marks := firstBraces(glob)
		if marks == nil {
			globs = append(globs, glob)
			continue
		}
		before, after := glob[:marks[0]], glob[marks[len(marks)-1]+1:]
		for i, end := range marks[1:] {
			todo = append(todo, before+glob[marks[i]+1:end]+after)
		}
		if len(globs)+len(todo) > maxExpansions {
			return nil, false
		}
	}
	return globs, true
}

// firstBraces returns where a glob's first "{", the commas that belong to it and its "}" are.
func firstBraces(glob string) (marks []int) {
	depth, inClass := 0, false
	for i := 0; i < len(glob); i++ {
		switch c := glob[i]; {
		case c == '\\':
			i++
		case inClass || c == '[':
			inClass = c != ']'
		case c == '{':
			if depth++; depth == 1 {
				marks = append(marks, i)
			}
		case depth == 1 && strings.IndexByte(",}", c) >= 0:
			if marks = append(marks, i); c == '}' {
				return marks
			}
		case depth > 1 && c == '}':
			depth--
		}
	}
	return nil
}
