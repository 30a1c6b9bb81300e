package source

import (
	"os/user"
	"runtime"
	"strconv"
	"sync"
)

// owners remembers the names of users and groups.
type owners struct {
	mu            sync.Mutex
	users, groups map[uint32]string
}

// name fills in n's. A neighbour that has them already mostly saves the search.
func (o *owners) name(n, neighbour *Node) {
	if runtime.GOOS == "windows" {
		return
	}
	if neighbour != nil && neighbour.UID == n.UID && neighbour.GID == n.GID {
		n.User, n.Group = neighbour.User, neighbour.Group
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.users == nil {
		o.users, o.groups = map[uint32]string{}, map[uint32]string{}
	}
	var known bool
	if n.User, known = o.users[n.UID]; !known {
		if found, err := user.LookupId(strconv.FormatUint(uint64(n.UID), 10)); err == nil {
			n.User = found.Username
		}
		o.users[n.UID] = n.User
	}
	if n.Group, known = o.groups[n.GID]; !known {
		if found, err := user.LookupGroupId(strconv.FormatUint(uint64(n.GID), 10)); err == nil {
			n.Group = found.Name
		}
		o.groups[n.GID] = n.Group
	}
}
