package restore

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	setUserID, setGroupID = 0o4000, 0o2000
	othersAll             = 0o077
)

// target is an entry on disk. Files and folders are open as self.
type target struct {
	in   handle
	name string
	self handle
}

// setMetadata gives t what e says, in the one order that works: a new owner clears
// the set-ID bits and capabilities, and a mode or an ACL can forbid the rest.
// What the destination refuses is counted, and fails the restore at its end: see noteFlaw.
// Only a full one is an error here, and owners that cannot be told.
func (j *job) setMetadata(t target, e *tree.Entry, fresh bool) error {
	mode := e.Mode
	xattrs, inACLs := j.owners.xattrs(e)
	owner, group := j.owners.of(e)
	if err := j.owners.failed(); err != nil {
		return err
	}
	if owner.stranger && e.Kind != tree.Dir {
		mode &^= setUserID
	}
	if group.stranger && e.Kind != tree.Dir {
		mode &^= setGroupID
	}
	if !fresh || owner.id != j.owner.uid || group.id != j.owner.gid {
		if err := t.chown(int(owner.id), int(group.id)); isFull(err) {
			return err
		} else if err != nil {
			j.fallShort(&j.result.Owners, e, err)
			j.noteOwnerFlaw(e, fmt.Errorf("set its owner: %w", err))
			_ = t.chown(-1, int(group.id)) // a group of our own may still do
			if e.Kind != tree.Dir {
				mode &^= setUserID | setGroupID // it would run as somebody that it never did
			}
		}
	}
	j.noteOwners(e, append([]local{owner, group}, inACLs...))
	var refused error
	keep := func(err error) {
		if err != nil && !isFull(refused) {
			refused = err
			j.noteRefusal(e, err)
		}
	}
	if !fresh && e.Kind == tree.Dir && !j.lacksAttributes(e) {
		keep(t.self.removeXattrs(func(name string) bool { return xattrIndex(e, name) < 0 }))
	}
	if saved, undoes := j.undoesFlags(e); undoes {
		keep(t.dropStrayFlags(saved))
	}
	if !lacksTime(e) {
		keep(t.setModTime(e.ModTime))
		keep(t.checkModTime(e.ModTime))
	}
	for _, xattr := range xattrs {
		if xattr.Name != tree.AccessACL && !xattr.IsReserved() {
			keep(t.setXattr(xattr))
		}
	}
	if at := xattrIndex(e, tree.AccessACL); at >= 0 {
		if err := t.setXattr(xattrs[at]); err != nil {
			keep(err)
			mode &^= othersAll // the group's bits were the ACL's mask, and it may have kept some others out
		}
	}
	if e.Kind != tree.Symlink {
		keep(t.chmod(mode))
	}
	if isFull(refused) {
		return refused
	}
	if refused != nil {
		j.fallShort(&j.result.Attributes, e, refused)
	}
	return nil
}

// lacksTime reports whether an entry has no time, as one from a program's own FS may. A file on a disk
// can really bear the zero time, but it also has an inode and a change time.
func lacksTime(e *tree.Entry) bool {
	return e.ModTime.IsZero() && (e.Inode == 0 || e.ChangeTime.IsZero())
}

// checkModTime finds a time that the system has brought into its volume's range, which it does without an error.
func (t target) checkModTime(modified time.Time) error {
	if seconds := modified.Unix(); seconds >= 0 && seconds <= math.MaxInt32 {
		return nil
	}
	if found, err := t.in.stat(t.name); err == nil && found.modified.Sub(modified).Abs() > 2*time.Second {
		return fmt.Errorf("the volume cannot hold the time %s", modified.UTC().Format(time.DateTime))
	}
	return nil
}

func (j *job) noteOwners(e *tree.Entry, accounts []local) {
	var remark error
	for _, l := range accounts {
		if l.stranger {
			j.fallShort(&j.result.Strangers, e, l.remark)
			j.noteOwnerFlaw(e, fmt.Errorf("%w; create that account, or use --numeric-owner", l.remark))
			return
		}
		remark = cmp.Or(remark, l.remark)
	}
	if remark != nil {
		j.fallShort(&j.result.Renumbered, e, remark)
	}
}

// sameMetadata reports whether setMetadata would change nothing. Without self it leaves attributes aside.
func (j *job) sameMetadata(e *tree.Entry, found status, self *target) bool {
	owner, group := j.owners.of(e)
	if isRoot() && (owner.stranger || group.stranger) { // each try is to report it
		return false
	}
	sameTime := lacksTime(e) || found.modified.Equal(e.ModTime)
	if found.uid != owner.id || found.gid != group.id || !sameTime || found.mode != e.Mode && e.Kind != tree.Symlink {
		return false
	}
	if self == nil {
		return true
	}
	if saved, undoes := j.undoesFlags(e); undoes && self.hasStrayFlags(saved) {
		return false
	}
	names, err := self.xattrNames()
	xattrs, inACLs := j.owners.xattrs(e)
	if isRoot() && slices.ContainsFunc(inACLs, func(l local) bool { return l.stranger }) {
		return false
	}
	return err == nil && (j.lacksAttributes(e) || !hasOthers(names, e)) &&
		!slices.ContainsFunc(xattrs, func(x tree.Xattr) bool { return !x.IsReserved() && !self.hasXattr(x) })
}

// lacksAttributes reports whether the backup could not save all of an entry's. Those that it lacks are then left as they are.
func (j *job) lacksAttributes(e *tree.Entry) bool {
	return j.snapshot.Backup.Incomplete && e.ChangeTime.Equal(tree.LacksAttributes)
}

// hasOthers reports whether some of the attributes with these names are not the entry's.
func hasOthers(names []string, e *tree.Entry) bool {
	return slices.ContainsFunc(names, func(name string) bool { return xattrIndex(e, name) < 0 })
}

func xattrIndex(e *tree.Entry, name string) int {
	return slices.IndexFunc(e.Xattrs, func(x tree.Xattr) bool { return x.Name == name })
}
