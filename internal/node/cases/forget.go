package cases

import (
	"regexp"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// stagingName matches a restore's hidden folder. Any other name that stands in it does so by chance.
var stagingName = regexp.MustCompile("^" + regexp.QuoteMeta(tree.StagingMark) + "[0-9a-f]{32}-[0-9a-f]+$")

// blurred returns what a redacted copy keeps of the record of what its backup left out. No path or pattern in it has the last
// name of one of the paths. It covers all that the record did, so a rollback to the copy spares no less.
func blurred(c *api.Coverage, paths []string) *api.Coverage {
	names := make([]string, len(paths))
	for i, path := range paths {
		_, names[i] = tree.Split(path)
	}
	tells := func(part string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(part, name) })
	}
	kept := &api.Coverage{Partial: true, TopBytes: c.TopBytes, Mounts: c.Mounts} // it lacks the paths too
	if v := c.Volumes; v != nil {                                                // a guess of a name could be checked against the digests of the mounts under the top
		kept.Volumes = &api.Volumes{Top: v.Top, Above: v.Above, System: v.System}
	}
	for _, pattern := range c.Exclude {
		parts := strings.Split(string(pattern), "/")
		if strings.HasPrefix(parts[0], "!") && slices.ContainsFunc(parts, tells) {
			continue
		}
		for i, part := range parts {
			if part != "." && part != "**" && tells(part) {
				parts[i] = "*"
			}
		}
		kept.Exclude = append(kept.Exclude, []byte(strings.Join(parts, "/")))
	}
	kept.AclAccounts = c.AclAccounts
	for _, sums := range c.MountSums {
		parts := strings.Split(string(sums.Folder), "/")
		if at := slices.IndexFunc(parts, tells); at >= 0 {
			parts = parts[:at]
		}
		kept.MountSums = append(kept.MountSums, &api.MountSums{Folder: []byte(strings.Join(parts, "/")), Groups: sums.Groups})
	}
	kept.StopsAtNamed = c.StopsAtNamed
	for _, path := range c.LeftOut {
		parts := strings.Split(string(path), "/")
		at, name := slices.IndexFunc(parts, tells), parts[len(parts)-1]
		if at >= 0 && stagingName.MatchString(name) && !slices.Contains(names, name) {
			// A restore refuses to resume from a backup of its own unfinished work, which it knows by this name at any depth.
			kept.LeftOut = append(kept.LeftOut, []byte(strings.Join(append(parts[:at:at], name), "/")))
			if at == len(parts)-1 {
				continue
			}
		}
		if at >= 0 {
			parts, kept.StopsAtNamed = parts[:at], false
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
	return slices.DeleteFunc(slices.Clone(named), func(one *api.Account) bool { return !a[account{one.Group, one.Id}] })
}
