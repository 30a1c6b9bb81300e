package tree

import "strings"

// How the names of a restore's hidden folders start: the one in which it builds, and those that hold what it is replacing.
const (
	StagingMark = ".lockvault-restore-"
	AsideMark   = ".lockvault-replaced-"
)

// OfRestore reports whether a name is that of a restore's hidden folder.
func OfRestore(name string) bool {
	return strings.HasPrefix(name, StagingMark) || strings.HasPrefix(name, AsideMark)
}
