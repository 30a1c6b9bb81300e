package remote

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A site that has gone back together with its high-water marks cannot know it. But a client that was told of a later
// commit can, so it keeps a note of its last backup, and shows that to a cell which has restarted without its twin (R16).
//
// Any number of clients may share the notes. Each is true whoever wrote it last, and one that is lost or torn only checks nothing.

const savedPurpose = "last saved backup v1 "

// savedKeys are those of a cell's note, and of a source's if one is given. Other sources that share the cache never replace the second.
func (c *Cluster) savedKeys(cell vault.CellID, source string) [][32]byte {
	keys := [][32]byte{c.cacheKey(savedPurpose, fmt.Sprintf("%d ", cell))}
	if source != "" {
		keys = append(keys, c.cacheKey(savedPurpose, fmt.Sprintf("%d %s", cell, source)))
	}
	return keys
}

// NoteSaved keeps in the cache that a source's backup has been acknowledged.
func (c *Cluster) NoteSaved(source string, b *api.Backup) {
	id, err := vault.ID16[vault.BackupID](b.GetId())
	if err != nil {
		return
	}
	note, _ := (&api.Saved{Backup: id[:], Created: b.Created}).MarshalVT() // it has no field that could fail
	for _, key := range c.savedKeys(id.Cell(), source) {
		c.putNote(key, note)
	}
}

// SavedSince reports whether the cache knows of a backup after a date, whose note an older backup's must not replace.
func (c *Cluster) SavedSince(source string, cell vault.CellID, date int64) bool {
	return slices.ContainsFunc(c.lastSaved(cell, source), func(note *api.Saved) bool { return note.Created > date })
}

// lastSaved returns the notes that bear on a cell's answer about a source, or about any if that is "".
func (c *Cluster) lastSaved(cell vault.CellID, source string) (notes []*api.Saved) {
	for _, key := range c.savedKeys(cell, source) {
		kept, note := c.getNote(key), new(api.Saved)
		if kept != nil && note.UnmarshalVT(kept) == nil {
			notes = append(notes, note)
		}
	}
	return notes
}

// CheckSaved fails if a node that has answered alone has forgotten this client's last backup.
func (c *Cluster) CheckSaved(ctx context.Context, s vault.Site, node wire.Caller, cell vault.CellID, source string) error {
	notes := c.lastSaved(cell, source)
	if len(notes) == 0 {
		return nil
	}
	own, err := api.AskNode.Call(ctx, node, &api.BackupIDs{Saved: notes})
	if err != nil || len(own.Forgotten) == 0 {
		return err
	}
	id, err := vault.ID16[vault.BackupID](own.Forgotten)
	if err != nil {
		return err
	}
	return vault.Errorf(vault.Unavailable,
		"%s is on old disks: it has no record of backup %s, which this machine's cache says was saved. "+
			"Bring the other site within reach, or see lockvault site accept-old --help", c.Map().Sites[s].Name, id)
}

// sourceOf returns the source that a request is about, or "".
func sourceOf(request wire.Message) string {
	if about, ok := request.(interface{ GetSource() string }); ok {
		return about.GetSource()
	}
	return ""
}
