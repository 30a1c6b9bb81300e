package catalog

import (
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Sources yields the names of the sources that have backups in this cell, in order.
func Sources(r rsm.Reader) iter.Seq[string] { return SourcesAfter(r, "") }

// SourcesAfter is Sources for those that sort after a name.
func SourcesAfter(r rsm.Reader, name string) iter.Seq[string] {
	const atOnce = 1024
	return func(yield func(string) bool) {
		for heads := Heads(r, name, atOnce); len(heads) > 0; heads = Heads(r, heads[len(heads)-1].Source, atOnce) {
			for _, head := range heads {
				if !yield(head.Source) {
					return
				}
			}
		}
	}
}

// Positions is Listed with each backup's position, which the caller may keep.
func Positions(r rsm.Reader, source string, after []byte) iter.Seq2[[]byte, vault.BackupID] {
	return func(yield func([]byte, vault.BackupID) bool) {
		for position := range positions(r, source, after) {
			if !yield(slices.Clone(position), idAtEnd(position)) {
				return
			}
		}
	}
}
