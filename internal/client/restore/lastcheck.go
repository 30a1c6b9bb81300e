package restore

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Until its last check of the lease, a restore can put back all that it has replaced. Afterwards it cannot, so nothing that
// follows may depend on the backup, which can be erased at any moment (R15). All that those steps need is read before.

// conclude makes the last check, once all is renamed into place, and then takes the steps that cannot be undone.
func (j *job) conclude(top *merged) error {
	parted, err := j.findPartedLinks()
	if err == nil {
		err = j.readAhead(top)
	}
	if err == nil {
		err = j.snapshot.EnsureLease()
	}
	if err != nil {
		return j.stopPlacing(err, top)
	}
	j.committed, j.repeating = true, false
	err = j.commit(top)
	if err == nil && j.pruner != nil && j.merging {
		err = j.pruner.run()
	}
	for i := 0; err == nil && i < len(parted); i++ {
		err = j.miss(parted[i].path, parted[i].why)
	}
	return err
}

// readAhead reads what settle will ask of the backup about a merged folder and those under it.
func (j *job) readAhead(m *merged) error {
	if j.Overwrite && j.mayBeUnread(m.path) {
		_, _ = j.hasContents(m.path) // settle reports a lost part of the tree, and the last check anything else
	}
	if j.shed[m.path] {
		if err := j.setAttributesAside(m.path); err != nil {
			return fmt.Errorf("keep the attributes of %q at hand: %w", m.path, err)
		}
	}
	for _, below := range m.below {
		if err := j.readAhead(below); err != nil {
			return err
		}
	}
	return nil
}

// setAttributesAside writes into the staging those of a folder for which memory has no room.
func (j *job) setAttributesAside(path string) error {
	whole, err := j.snapshot.Lookup(path)
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(whole.Xattrs); err != nil {
		return err
	}
	name := j.prefix + ".attributes-" + strconv.Itoa(len(j.setAside))
	file, err := j.staging.createFile(name, false)
	if err != nil {
		return err
	}
	j.setAside[path] = name
	return errors.Join(file.writeAt(encoded.Bytes(), 0), file.close())
}

// outline is the names and kinds of the selected entries, in a few bytes each. It is all that a pruner needs of the tree.
type outline struct {
	// Each entry is one of the marks below, its last name, and a zero byte. A markUp between two leaves a folder.
	encoded []byte
	// failure is what ended the walk, if a part of the tree is lost.
	failure error
}

const (
	markUp = iota
	markFolder
	markImplied
	markOther
)

func outlineOf(entries iter.Seq2[*tree.Entry, error]) *outline {
	o, folder := new(outline), ""
	for e, err := range entries {
		if err != nil {
			o.failure = err
			break
		}
		parent, name := tree.Split(e.Path)
		for ; !tree.Within(parent, folder); folder, _ = tree.Split(folder) {
			o.encoded = append(o.encoded, markUp)
		}
		mark := byte(markOther)
		if e.Kind == tree.Dir {
			mark, folder = markFolder, e.Path
		}
		if e.Implied {
			mark = markImplied
		}
		o.encoded = append(append(append(o.encoded, mark), name...), 0)
	}
	return o
}

// entries yields each with only its path, and whether it is a folder, and an implied one.
func (o *outline) entries(yield func(*tree.Entry, error) bool) {
	folder := ""
	for rest := o.encoded; len(rest) > 0; {
		mark := rest[0]
		if rest = rest[1:]; mark == markUp {
			folder, _ = tree.Split(folder)
			continue
		}
		var name []byte
		name, rest, _ = bytes.Cut(rest, []byte{0})
		e := &tree.Entry{Path: strings.TrimPrefix(folder+"/"+string(name), "/"), Kind: tree.File}
		if mark != markOther {
			e.Kind, e.Implied, folder = tree.Dir, mark == markImplied, e.Path
		}
		if !yield(e, nil) {
			return
		}
	}
	if o.failure != nil {
		yield(nil, o.failure)
	}
}
