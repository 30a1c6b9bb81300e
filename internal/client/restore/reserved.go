package restore

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unique"

	"github.com/lockvault/lockvault/internal/base/fileflags"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Flags, and the ACLs of macOS and Windows, can forbid renaming or removing an entry. So they are set last, when
// all is in place and an erasure can take nothing back. The tree has them as reserved attributes.

// owed is a reserved attribute that an entry is still to get.
type owed struct {
	path           string
	kind           tree.Kind
	size, modified int64
	attribute      unique.Handle[tree.Xattr]
}

// owe notes an entry's reserved attributes. Flags sort last, as they must: they may forbid a change of the ACL.
func (j *job) owe(e *tree.Entry) {
	for _, x := range e.Xattrs {
		switch {
		case !x.IsReserved() || x.Name == tree.WindowsLink || j.repeating || e.Implied || !j.selection.Contains(e.Path):
		case j.drives && isDrive(e.Path) && x.Name == tree.WindowsAttributes: // the top of a drive is marked as hidden
		case !onWindows && (x.Name == tree.WindowsSecurity || x.Name == tree.WindowsACL && (e.Mode&othersAll == 0 || e.Kind == tree.Symlink)):
			j.fallShort(&j.result.Attributes, e, errForeignACL) // no flaw, since its mode lets in only its owner
		case onWindows || !x.IsOfWindows():
			j.owed = append(j.owed, owed{strings.Clone(e.Path), e.Kind, e.Size, e.ModTime.Unix(), unique.Make(x)})
		}
	}
}

// undoesFlags reports whether an entry is to lose the flags that it has gained. Only a rollback does that:
// any other restore lets it inherit those of its folder. It also returns the flags that the backup has.
func (j *job) undoesFlags(e *tree.Entry) (saved string, undoes bool) {
	if at := xattrIndex(e, tree.FileFlags); at >= 0 {
		saved = e.Xattrs[at].Value
	}
	hasFlags := e.Kind == tree.File || e.Kind == tree.Dir
	return saved, j.Delete && !j.OnlyAdd && hasFlags && !j.lacksAttributes(e)
}

// setEarlyFlags sets the flags that work only on a file or folder that is still empty. setOwed reports any refusal.
func setEarlyFlags(made handle, e *tree.Entry) {
	at := xattrIndex(e, tree.FileFlags)
	if at < 0 {
		return
	}
	early := fileflags.Only(e.Xattrs[at].Value, "casefold")
	if e.Kind == tree.File {
		early = fileflags.Only(e.Xattrs[at].Value, "nocow", "compress", "nocompress")
	}
	if early != "" {
		_ = target{self: made}.setReserved(tree.Xattr{Name: tree.FileFlags, Value: early})
	}
}

// setOwed counts what the destination refuses, as setMetadata does.
func (j *job) setOwed() error {
	if len(j.owed) == 0 {
		return nil
	}
	j.repeating = false
	var unsynced error
	for _, o := range j.owed {
		changed, err := o.setUnder(j.root, cmp.Or(o.path, "."))
		e := &tree.Entry{Path: o.path, Kind: o.kind}
		if err != nil {
			j.fallShort(&j.result.Attributes, e, err)
		}
		if err != nil && !errors.Is(err, fileflags.ErrOnlyHints) {
			j.noteRefusal(e, err)
		}
		if changed != nil {
			unsynced = cmp.Or(unsynced, j.finishWith(*changed))
		}
	}
	return cmp.Or(unsynced, j.awaitSyncs(), j.syncRest(j.many()))
}

// setUnder follows no link on the way. It returns the entry, if it came as far as opening it.
func (o *owed) setUnder(in handle, path string) (*handle, error) {
	name, rest, deeper := strings.Cut(path, "/")
	if deeper {
		folder, err := in.openFolder(name)
		if err != nil {
			return nil, fmt.Errorf("set its flags or ACL: %w", err)
		}
		defer func() { _ = folder.close() }()
		return o.setUnder(folder, rest)
	}
	self, err := o.open(in, name)
	if err != nil {
		return nil, fmt.Errorf("set its flags or ACL: %w", err)
	}
	return &self, target{in: in, name: name, self: self}.setReserved(o.attribute.Value())
}

func (o *owed) open(in handle, name string) (handle, error) {
	found, err := in.stat(name)
	if err != nil {
		return handle{}, err
	}
	if o.kind == tree.Dir {
		folder, err := in.openFolder(name)
		if err != nil {
			return folder, err
		}
		return folder.steady()
	}
	if onWindows && o.kind == tree.Symlink && found.kind == tree.Symlink { // it is set by its path
		return handle{}, nil
	}
	// Some volumes round a time by up to two seconds.
	if found.kind != tree.File || found.size != o.size || found.modified.Sub(time.Unix(o.modified, 0)).Abs() > 2*time.Second {
		return handle{}, errors.New("it differs from the backup's file")
	}
	return in.openToSync(name)
}

// isSettled reports whether a folder with flags needs no change. If it is immutable, it would refuse even a needless one.
func (j *job) isSettled(e *tree.Entry, t *target) bool {
	if xattrIndex(e, tree.FileFlags) < 0 {
		return false
	}
	now, err := t.in.stat(t.name)
	return err == nil && j.sameMetadata(e, now, t)
}

var errForeignACL = errors.New("its ACL is that of another operating system")
