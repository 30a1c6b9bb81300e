package restore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// account is a user or a group, as the backup has it.
type account struct {
	group bool
	id    uint32
	name  string
}

// local is what an account is on this machine.
type local struct {
	id uint32
	// remark says how it differs, if it does. A stranger is unknown here, and its number is
	// somebody else's, who must not get its files. So id is then that of whoever restores.
	remark   error
	stranger bool
}

// owners gives saved owners the numbers that their names have on this machine.
type owners struct {
	numeric bool
	// ownAccounts reports whether the backup's list of accounts comes back with it, as a whole system's does.
	ownAccounts, ownGroups func() bool
	known                  sync.Map // of account to local
	// named returns the names that the backup's record, or else the restored entries, give to numbers. An ACL has only numbers.
	named func() map[account]string
	// lostName stands for any other number's name, if the record had no room for all and is of another system.
	lostName string
	// unread says why one of those two could not tell. No answer holds from then on.
	unread atomic.Pointer[error]
}

var errOwnersUnknown = errors.New("cannot tell who is to own the files")

func newOwners(s *snapshot.Snapshot, selection snapshot.Selection, numeric bool) *owners {
	o := &owners{numeric: numeric}
	if s.Manifest.GetCoverage().LacksAccounts() && !source.MadeHere(s.Manifest) {
		o.lostName = "(its name had no room in the backup: if the numbers are the same here, use --numeric-owner)"
	}
	asking := func(ask func(snapshot.Selection) (bool, error)) func() bool {
		return sync.OnceValue(func() bool {
			has, err := ask(selection)
			o.fail(err)
			return has
		})
	}
	o.ownAccounts, o.ownGroups = asking(s.HasAccounts), asking(s.HasGroups)
	o.named = sync.OnceValue(func() map[account]string {
		names := map[account]string{}
		for _, a := range s.Manifest.GetCoverage().GetAclAccounts() {
			names[account{group: a.Group, id: a.Id}] = string(a.Name)
		}
		for e, err := range s.Entries(selection, true) {
			if err != nil {
				if !errors.Is(err, snapshot.ErrGap) { // the stager meets that again
					o.fail(err)
				}
				continue
			}
			for _, a := range []account{{false, e.UID, e.User}, {true, e.GID, e.Group}} {
				if number := (account{group: a.group, id: a.id}); names[number] == "" {
					names[number] = strings.Clone(a.name)
				}
			}
		}
		return names
	})
	return o
}

func (o *owners) fail(err error) {
	if err != nil {
		o.unread.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", errOwnersUnknown, err)))
	}
}

// failed returns a reason to stop the restore, if the answers so far may be wrong.
func (o *owners) failed() error {
	if err := o.unread.Load(); err != nil {
		return *err
	}
	return nil
}

func (o *owners) of(e *tree.Entry) (owner, group local) {
	return o.find(account{false, e.UID, e.User}), o.find(account{true, e.GID, e.Group})
}

func (o *owners) find(a account) local {
	if o.numeric || a.name == "" || a.id == 0 {
		return local{id: a.id}
	}
	found, ok := o.known.Load(a)
	if !ok {
		a.name = strings.Clone(a.name)
		here := a.lookUp()
		if here.remark != nil && (a.group && o.ownGroups() || !a.group && o.ownAccounts()) {
			here = local{id: a.id}
		}
		found, _ = o.known.LoadOrStore(a, here)
	}
	return found.(local)
}

func (a account) lookUp() local {
	var number, holder string
	restorer := os.Geteuid()
	what, saved := "user", strconv.FormatUint(uint64(a.id), 10)
	if a.group {
		what, restorer = "group", os.Getegid()
		if g, err := user.LookupGroup(a.name); err == nil {
			number = g.Gid
		} else if g, err := user.LookupGroupId(saved); err == nil {
			holder = g.Name
		}
	} else if u, err := user.Lookup(a.name); err == nil {
		number = u.Uid
	} else if u, err := user.LookupId(saved); err == nil {
		holder = u.Username
	}
	if id, err := strconv.ParseUint(number, 10, 32); err == nil && uint32(id) != a.id {
		return local{id: uint32(id), remark: fmt.Errorf("%s %s was %d, and is %d here", what, a.name, a.id, id)}
	}
	if holder != "" {
		return local{uint32(restorer), fmt.Errorf("%s %s is unknown here, and %d is %s", what, a.name, a.id, holder), true}
	}
	return local{id: a.id}
}

// xattrs returns an entry's attributes, with this machine's numbers in its ACLs, and the accounts in those that differ here.
func (o *owners) xattrs(e *tree.Entry) (xattrs []tree.Xattr, differing []local) {
	if o.numeric || !slices.ContainsFunc(e.Xattrs, tree.Xattr.IsACL) {
		return e.Xattrs, nil
	}
	xattrs = slices.Clone(e.Xattrs)
	for i, x := range xattrs {
		if x.IsACL() {
			xattrs[i].Value = tree.RenumberACL(x.Value, func(group bool, id uint32) uint32 {
				here := o.find(account{group, id, cmp.Or(o.named()[account{group: group, id: id}], o.lostName)})
				if here.remark != nil {
					differing = append(differing, here)
				}
				return here.id
			})
		}
	}
	return xattrs, differing
}
