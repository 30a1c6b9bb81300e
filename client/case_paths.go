package client

import (
	"regexp"
	"strings"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// standIns are the ways to write a path for which a shell or Windows puts in another. A backup has only that other one.
var standIns = []struct {
	form      func() *regexp.Regexp
	onWindows bool // it is an ordinary name elsewhere
	why       string
}{
	{lazyregexp.New(`(^|[/\\])[^/\\. ]{1,6}~[[:alnum:]]{1,3}(\.[^/\\. ]{1,3})?([/\\]|$)`), true, "it has a short name of Windows, so give the long one"},
	{lazyregexp.New(`[^/\\.][. ]+([/\\]|$)`), true, "Windows drops a dot or a space at a name's end, so leave that out"},
	{lazyregexp.New(`\*`), false, "paths are literal, and a folder stands for all that is in it"},
	{lazyregexp.New(`^(~[/\\]|\$\{?\w+\}?/)|%[A-Za-z_]\w{2,}%`), false, "paths are literal, so write out the home folder or the variable"},
	{lazyregexp.New(`^["'].*["']$`), false, "paths are literal, so leave out the quotes"},
	{lazyregexp.New(`^//`), false, "a share's files have no absolute path, so give one below the backup's top"},
}

// checkMayMatch is for a case's path that no backup holds. It refuses one that stands for another path, even if absent
// paths are allowed: the case would close, with a signed export, while the files restore.
func checkMayMatch(path string) error {
	mayBeOfWindows := !strings.HasPrefix(path, "/") || api.StartsWithDrive(path[1:])
	for _, standIn := range standIns {
		if (mayBeOfWindows || !standIn.onWindows) && standIn.form().MatchString(path) {
			return vault.Errorf(Invalid, "no backup holds %q: %s", path, standIn.why)
		}
	}
	return nil
}
