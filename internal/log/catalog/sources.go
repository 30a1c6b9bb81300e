package catalog

import (
	"iter"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Sources yields the names of the sources that have backups in this cell, in order.
func Sources(r rsm.Reader) iter.Seq[string] {
	const atOnce = 1024
	return func(yield func(string) bool) {
		for heads := Heads(r, "", atOnce); len(heads) > 0; heads = Heads(r, heads[len(heads)-1].Source, atOnce) {
			for _, head := range heads {
				if !yield(head.Source) {
					return
				}
			}
		}
	}
}
