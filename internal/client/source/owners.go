package source

import (
	"os"
	"os/user"
	"runtime"
	"strconv"
	"sync"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// owners remembers the names of users and groups.
type owners struct {
	mu    sync.Mutex
	names map[account]string
}

type account struct {
	group bool
	id    uint32
}

// maxAccounts is about as many as fit in a record that holds nothing else.
const maxAccounts = 4096

// name fills in n's. A neighbour that has them already mostly saves the search.
func (o *owners) name(n, neighbour *Node) {
	if runtime.GOOS == "windows" {
		return
	}
	if neighbour != nil && neighbour.UID == n.UID && neighbour.GID == n.GID {
		n.User, n.Group = neighbour.User, neighbour.Group
		return
	}
	n.User, n.Group = o.nameOf(account{false, n.UID}), o.nameOf(account{true, n.GID})
}

// Own gives a node this process's user and group, by number and name.
func (n *Node) Own() {
	n.UID, n.GID = uint32(max(os.Getuid(), 0)), uint32(max(os.Getgid(), 0))
	processOwners.name(n, nil)
}

var processOwners owners

// nameOf returns "" for an account that has none.
func (o *owners) nameOf(a account) string {
	o.mu.Lock()
	defer o.mu.Unlock()
	name, known := o.names[a]
	if known {
		return name
	}
	if number := strconv.FormatUint(uint64(a.id), 10); a.group {
		if found, err := user.LookupGroupId(number); err == nil {
			name = found.Name
		}
	} else if found, err := user.LookupId(number); err == nil {
		name = found.Username
	}
	if o.names == nil {
		o.names = map[account]string{}
	}
	o.names[a] = name
	return name
}

// noteACLs keeps the names of the accounts in a node's ACLs, as far as there is room.
func (r *Review) noteACLs(n *Node) {
	for _, xattr := range n.Xattrs {
		if !xattr.IsACL() {
			continue
		}
		tree.RenumberACL(xattr.Value, func(group bool, id uint32) uint32 {
			if a := (account{group, id}); !r.inACLs[a] && len(r.accounts) < maxAccounts {
				if name := r.disk.owners.nameOf(a); name != "" {
					r.inACLs[a], r.accounts = true, append(r.accounts, &api.Account{Group: group, Id: id, Name: []byte(name)})
				}
			}
			return id
		})
	}
}
