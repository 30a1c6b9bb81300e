package lsm

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// mostSteps bounds what a dense cursor loses where the keys are not.
const mostSteps = 64

// Cursor finds many keys of one Version, and keeps its place on the disk between them.
// Keys may come in any order, but cost least if they ascend. One goroutine uses it.
type Cursor struct {
	// Dense says that few keys lie between those that are asked for. The cursor then steps over them, and does not seek.
	Dense bool

	version *Version
	base    *base
	disk    *pebble.Iterator // nil until a key needs it
	last    []byte           // the last key that was read, as the disk has it
}

// Cursor returns one that must be closed before the Version is released. A Writer's cursor sees its later changes.
func (v *Version) Cursor() *Cursor { return &Cursor{version: v, base: v.base} }

// Find is Version.Find.
func (c *Cursor) Find(key []byte) ([]byte, error) { return c.version.find(key, c) }

// Close ends the use of a Cursor.
func (c *Cursor) Close() {
	if c.disk != nil {
		_ = c.disk.Close() // it repeats an error that Find has returned
	}
}

func (c *Cursor) read(key []byte) (value []byte, err error) {
	if c.disk == nil {
		// Without the store's own filter, the key is likely to be absent.
		c.disk, err = c.base.snapshot.NewIter(&pebble.IterOptions{UseL6Filters: c.base.filter == nil})
		if err != nil {
			return nil, err
		}
	}
	ascends := len(c.last) > 0 && bytes.Compare(key, c.last[1:]) >= 0
	if c.last = append(append(c.last[:0], c.base.space), key...); !c.moveToLast(ascends) {
		return nil, c.disk.Error()
	}
	value, err = c.disk.ValueAndErr()
	return append([]byte{}, value...), err
}

// moveToLast reports whether the disk has that key.
func (c *Cursor) moveToLast(ascends bool) bool {
	if !c.Dense {
		return c.disk.SeekPrefixGE(c.last)
	}
	for steps := 0; ascends && steps < mostSteps && c.disk.Valid(); steps++ {
		if order := bytes.Compare(c.disk.Key(), c.last); order >= 0 {
			return order == 0
		}
		c.disk.Next()
	}
	return c.disk.Error() == nil && c.disk.SeekGE(c.last) && bytes.Equal(c.disk.Key(), c.last)
}
