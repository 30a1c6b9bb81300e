package restore

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/client/snapshot"
)

// Before its first rename into an empty destination, a restore leaves a note in the staging. A
// later try that finds it renames the rest, and touches nothing that is in place.

const (
	noteVersion = 1
	noteSuffix  = ".whole"
)

var errEarlierTry = errors.New("in an earlier try of this restore")

// note says that the staging was whole and on the disk, and what the restore has to report.
type note struct {
	Version                                        uint8
	Names                                          [sha256.Size]byte // see digest
	Files, Bytes, Missed, Torn, Owners, Attributes uint64
}

// digest stands for a set of names, in any order.
func digest(names []string) (sum [sha256.Size]byte) {
	for _, name := range names {
		one := sha256.Sum256([]byte(name))
		subtle.XORBytes(sum[:], sum[:], one[:])
	}
	return sum
}

// unplaced lists the entries that are still to be renamed into an empty destination.
func (d *destination) unplaced(staging handle) ([]string, error) {
	names, err := staging.names()
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, d.prefix) || slices.Contains(d.ofVolume, name) }), err
}

// writeNote does not fail: without a note, a kill only makes the next try need Overwrite.
func (j *job) writeNote(names []string) {
	r := &j.result
	raw, _ := binary.Append(nil, binary.BigEndian, note{
		noteVersion, digest(names), r.Files, r.Bytes, r.Missed, r.Torn, r.Owners.Count, r.Attributes.Count,
	})
	if file, err := j.staging.createFile(j.prefix+noteSuffix, false); err == nil {
		_ = file.writeAt(raw, 0)
		_ = file.close()
	}
}

// findNote returns an earlier try's note, if the destination holds just what that try has placed.
func (d *destination) findNote(present []string) *note {
	if found, err := d.root.stat(d.name); err != nil || !found.private() {
		return nil
	}
	staging, err := d.root.openFolder(d.name)
	if err != nil {
		return nil
	}
	defer func() { _ = staging.close() }()
	file, err := staging.openFile(d.prefix + noteSuffix)
	if err != nil {
		return nil
	}
	defer func() { _ = file.close() }()
	found, raw := new(note), make([]byte, binary.Size(note{}))
	if !file.readAt(raw, 0) {
		return nil
	}
	_, _ = binary.Decode(raw, binary.BigEndian, found) // raw has its size
	rest, err := d.unplaced(staging)
	if err != nil || found.Version != noteVersion || found.Names != digest(append(rest, slices.DeleteFunc(slices.Clone(present), d.apartFromFilling)...)) {
		return nil
	}
	return found
}

// dropNote comes before any change to an earlier try's staging.
func (d *destination) dropNote() error {
	if _, err := d.staging.stat(d.prefix + noteSuffix); err != nil {
		return nil
	}
	return errors.Join(d.staging.unlink(d.prefix+noteSuffix), d.staging.sync())
}

// recall stands in for staging, when an earlier try has done that.
func (j *job) recall() error {
	n := j.whole
	j.result = Result{
		Files: n.Files, Bytes: n.Bytes, ReusedBytes: n.Bytes, Missed: n.Missed, Torn: n.Torn,
		Owners: Shortfall{Count: n.Owners, Why: errEarlierTry}, Attributes: Shortfall{Count: n.Attributes, Why: errEarlierTry},
	}
	j.firstCause = errors.New("what an earlier try of this restore left out")
	for e, err := range j.snapshot.Entries(j.selection, true) {
		switch {
		case errors.Is(err, snapshot.ErrGap):
		case err != nil:
			return err
		case e.Path != "":
			return nil
		default:
			j.remember(e)
		}
	}
	return nil
}
