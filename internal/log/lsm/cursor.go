package lsm

import "github.com/cockroachdb/pebble/v2"

// Cursor finds many keys of one Version, and keeps its place on the disk between them.
// Keys may come in any order, but cost least if they ascend. One goroutine uses it.
type Cursor struct {
	version *Version
	base    *base
	disk    *pebble.Iterator // nil until a key needs it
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
	found := c.disk.SeekPrefixGE(diskKey(c.base.space, key))
	if !found {
		return nil, c.disk.Error()
	}
	value, err = c.disk.ValueAndErr()
	return append([]byte{}, value...), err
}
