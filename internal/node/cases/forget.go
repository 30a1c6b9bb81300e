package cases

import (
	"regexp"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// stagingName matches a restore's hidden folder. Any other name that stands in it does so by chance.
var stagingName = lazyregexp.New("^" + regexp.QuoteMeta(tree.StagingMark) + "[0-9a-f]{32}-[0-9a-f]+$")

// maxCopyBytes is just under the gateway's limit for a manifest. Blurred patterns may be longer than their originals.
const maxCopyBytes = 64<<10 - 512

// forget takes the redacted paths out of a manifest, so that all else in it means what it did. It keeps the top, by which
// later cases find their way, unless all of the backup lies in one of the paths.
func forget(manifest *api.Manifest, paths []string) {
	if manifest.Object != nil { // both describe the only file, whose key may look like an absolute path
		manifest.Object, manifest.Paths = nil, nil
	}
	manifest.Unread = nil // a guess of a name could be checked against them
	before, detours := manifest.Origin(), manifest.Detours()
	gone := slices.Clone(paths)
	for _, path := range paths {
		if before.Named != nil && !strings.HasPrefix(path, "/") {
			path = "/" + tree.Join(before.Top, path)
		}
		gone = append(gone, path, detours.Real(path))
	}
	isGone := func(named []byte) bool {
		return slices.ContainsFunc(gone, func(path string) bool { return before.Within(api.Slashed(named), path) })
	}
	everything := before.Named != nil && slices.Contains(before.Places(paths), "")
	manifest.Paths = slices.DeleteFunc(manifest.NamedPaths(), isGone)
	if everything {
		manifest.Paths = nil
	} else if before.Named != nil {
		manifest.KeepTop(before.Top)
	}
	c := manifest.Coverage
	if c == nil {
		return
	}
	c.Mounts = slices.DeleteFunc(c.Mounts, func(m *api.Mount) bool { return isGone(m.Point) })
	var named []string
	for _, path := range manifest.Paths {
		named = append(named, api.Slashed(path))
	}
	kept := blurred(c, paths, before.Places(named))
	if everything {
		kept.Volumes = nil
	} else {
		kept.Symlinks = symlinksLeft(c.Symlinks, detours, gone)
	}
	if manifest.Coverage = kept; manifest.SizeVT() > maxCopyBytes {
		kept.Exclude = [][]byte{[]byte(api.Blur)}
	}
}

// blurred returns what a redacted copy keeps of the record of what its backup left out. No path or pattern in it has the last
// name of one of the paths, but for the places that are still named. It covers all that the record did, so a rollback to
// the copy spares no less.
func blurred(c *api.Coverage, paths, named []string) *api.Coverage {
	names := make(hiddenNames, len(paths))
	for i, path := range paths {
		_, names[i] = tree.Split(path)
	}
	// It is partial for lack of the paths. For lack of Grounds, the next backup reads every file.
	kept := &api.Coverage{Partial: true, TopBytes: c.TopBytes, Mounts: c.Mounts, Rules: c.MatchRules(), IgnoredInodes: c.IgnoredInodes}
	if v := c.Volumes; v != nil { // a guess of a name could be checked against the digests of the mounts under the top
		kept.Volumes = &api.Volumes{Top: v.Top, Above: v.Above, System: v.System}
	}
	for _, pattern := range c.Patterns() {
		for _, text := range names.patterns(pattern) {
			kept.Exclude = append(kept.Exclude, []byte(text))
		}
	}
	kept.AclAccounts = c.AclAccounts
	for _, sums := range c.MountSums {
		parts := strings.Split(string(sums.Folder), "/")
		if at := slices.IndexFunc(parts, names.standIn); at >= 0 {
			parts = parts[:at]
		}
		kept.MountSums = append(kept.MountSums, &api.MountSums{Folder: []byte(strings.Join(parts, "/")), Groups: sums.Groups})
	}
	kept.StopsAtNamed = c.StopsAtNamed
	for _, path := range c.LeftOut {
		parts := strings.Split(string(path), "/")
		at, name := slices.IndexFunc(parts, names.standIn), parts[len(parts)-1]
		if at >= 0 && stagingName().MatchString(name) && !slices.Contains(names, name) {
			// A restore refuses to resume from a backup of its own unfinished work, which it knows by this name at any depth.
			kept.LeftOut = append(kept.LeftOut, []byte(strings.Join(append(parts[:at:at], name), "/")))
			if at == len(parts)-1 {
				continue
			}
		}
		switch {
		case at < 0 || slices.Contains(named, string(path)):
		case c.StopsAtNamed: // as a pattern does
			kept.Exclude = append(kept.Exclude, []byte(names.leftOut(string(path))))
			continue
		default:
			parts = parts[:at]
		}
		kept.LeftOut = append(kept.LeftOut, []byte(strings.Join(parts, "/")))
	}
	return kept
}

// symlinksLeft returns those that a redacted copy keeps: all that lead to what is left in it, and no other that names one of the paths.
func symlinksLeft(all *api.Symlinks, detours api.Detours, paths []string) *api.Symlinks {
	if all == nil {
		return nil
	}
	plain := slices.Clone(paths)
	for _, path := range paths {
		plain = append(plain, detours.Real(path))
	}
	among := func(paths []string, raw []byte) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return tree.Within(api.Slashed(raw), path) })
	}
	kept := all.CloneVT()
	kept.Links = slices.DeleteFunc(kept.Links, func(link *api.Symlink) bool {
		return among(paths, link.Path) || !link.Followed && (among(plain, link.Path) || among(plain, link.Target))
	})
	for len(kept.MoreUnder) > 0 && among(plain, kept.MoreUnder) {
		above, _ := tree.Split(string(kept.MoreUnder))
		kept.MoreUnder = []byte(above)
	}
	return kept
}

// accounts holds the users and groups that the ACLs in a redacted copy name. The copy keeps their names, as it keeps those of
// its files' owners: a restore would give a bare number's rights to whoever has it. Any other name may be the person's, and goes.
type accounts map[account]bool

type account struct {
	group bool
	id    uint32
}

func (a accounts) note(e *tree.Entry) {
	for _, xattr := range e.Xattrs {
		if xattr.IsACL() {
			tree.RenumberACL(xattr.Value, func(group bool, id uint32) uint32 {
				a[account{group, id}] = true
				return id
			})
		}
	}
}

func (a accounts) among(named []*api.Account) []*api.Account {
	return slices.DeleteFunc(slices.Clone(named), func(one *api.Account) bool {
		return one.Id != api.MoreAccounts && !a[account{one.Group, one.Id}]
	})
}
