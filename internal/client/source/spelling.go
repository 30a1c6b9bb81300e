package source

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Windows has several spellings for one path. Paths and patterns get the plain one as they enter, and are recorded so.

// plainWindowsPath keeps the prefix of a long path only if that needs it: without, Windows drops a name's last dots and spaces.
func plainWindowsPath(path string) string {
	plain := api.WithoutLongPrefix(path)
	names := strings.FieldsFunc(plain, func(r rune) bool { return r == '/' || r == '\\' })
	if slices.ContainsFunc(names, func(name string) bool { return strings.TrimRight(name, ". ") != name }) {
		return path
	}
	return plain
}

// driveClass matches a class of letters in the place of a drive, as in "[cC]:/".
var driveClass = lazyregexp.New(`^\[([A-Za-z-]+)\]:[/\\]`)

// plainWindowsPattern takes a pattern as it was typed. One that starts with a single backslash is from the top of any
// drive. One that starts with a slash is not, since it may be meant for the machines with Linux that share its list.
func plainWindowsPattern(text string) string {
	if body, keep := strings.CutPrefix(text, "!"); keep {
		return "!" + plainWindowsPattern(body)
	}
	text = api.WithoutLongPrefix(text)
	if strings.HasPrefix(text, `\`) && !strings.HasPrefix(text, `\\`) {
		return "?:" + text
	}
	if class := driveClass().FindStringSubmatch(text); class != nil {
		if letters := strings.ToUpper(class[1]); strings.Trim(letters, letters[:1]) == "" {
			return letters[:1] + ":/" + text[len(class[0]):]
		}
	}
	return text
}

// onAnyDrive returns what an absolute pattern that names no single drive may have been meant as.
func onAnyDrive(text string) string {
	if strings.HasPrefix(text, "/") {
		return "?:" + text
	}
	return driveClass().ReplaceAllString(text, "?:/")
}
