package api

import (
	"path"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A backup of Windows is known by the drives or shares in its manifest. Paths are compared with it as Windows
// compares them: either slash parts two names, and capital and small letters are the same.

// StartsWithDrive reports whether a path is absolute as Windows writes it, as C:\Users or C:/Users.
func StartsWithDrive(name string) bool {
	if len(name) < 2 || name[1] != ':' {
		return false
	}
	letter := name[0] | 0x20
	return 'a' <= letter && letter <= 'z' && (len(name) == 2 || name[2] == '\\' || name[2] == '/')
}

// WithoutLongPrefix turns \\?\C:\Users into C:\Users, and \\?\UNC\server\data into \\server\data. It takes either
// slash. Any other path stays as it is, such as that of the device \\.\C:.
func WithoutLongPrefix(name string) string {
	slashed := strings.ReplaceAll(name, `\`, "/")
	if !strings.HasPrefix(slashed, "//?/") && !strings.HasPrefix(slashed, "//./") {
		return name
	}
	const share = "UNC/"
	switch rest := name[len("//?/"):]; {
	case len(rest) > len("C:") && StartsWithDrive(rest):
		return rest
	case strings.HasPrefix(strings.ToUpper(slashed[len("//?/"):]), share):
		return name[:len("//")] + rest[len(share):]
	}
	return name
}

func isWindowsPath(named []byte) bool {
	return StartsWithDrive(strings.TrimPrefix(string(named), "/")) || strings.HasPrefix(string(named), `\\`)
}

// Native rewrites a path that was typed for Windows in the backup's own form, if the backup is of Windows.
func (o Origin) Native(name string) string {
	if !o.Windows || name == "" {
		return name
	}
	if plain := WithoutLongPrefix(name); o.Named != nil { // a backup of 0.8.0 may have the prefix itself
		name = plain
	}
	if StartsWithDrive(name) {
		name = "/" + name
	}
	if clean := path.Clean(strings.ReplaceAll(name, `\`, "/")); clean != "/" { // which would stand for everything
		return clean
	}
	return name
}

// Fold returns the same text for all paths that mean the same on the backup's source. It keeps the slashes.
// On every system an accent means the same as part of its letter and after it: nobody who reads or types a name can tell which it has.
func (o Origin) Fold(name string) string { return foldIf(o.Windows, name) }

func foldIf(windows bool, name string) string {
	if name = norm.NFC.String(name); windows {
		return strings.ToUpper(tree.Spell(name))
	}
	return name
}

// Within is tree.Within as the backup's source would judge it.
func (o Origin) Within(name, folder string) bool { return tree.Within(o.Fold(name), o.Fold(folder)) }

// restBelow returns what follows a folder in a path that lies in it, with its first slash. The two may be spelled differently.
func restBelow(name, folder string) string {
	if folder == "" {
		return name
	}
	names := strings.Count(folder, "/") + 1
	if parts := strings.SplitN(name, "/", names+1); len(parts) > names {
		return "/" + parts[names]
	}
	return ""
}

// PlacesOf returns where a path would be in the backup's tree. It may be spelled there in several ways.
func (l Layout) PlacesOf(name string) ([]string, error) {
	place, possible := l.Place(name)
	if !possible {
		return nil, nil
	}
	return l.Tree.Spellings(place, l.Windows)
}
