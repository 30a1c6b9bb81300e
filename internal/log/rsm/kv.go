package rsm

import "iter"

// Reader and Writer are the ordered key-value view through which state machines reach
// their state. A state machine that uses only these does no I/O of its own.
//
// No method returns an error: a store that cannot read or write its own files
// stops the node, which then rejoins its cell.

// Reader reads keys. Callers must not change the slices that it hands out.
type Reader interface {
	// Get returns the key's value, or nil. The value stays valid.
	Get(key []byte) []byte
	// Scan yields the keys in [from, to) in order; a nil to means no end. Each
	// pair is valid only until the next. The store must not be written meanwhile.
	Scan(from, to []byte) iter.Seq2[[]byte, []byte]
}

// Writer also changes keys, and reads its own changes.
type Writer interface {
	Reader
	// Set copies key and value. The value must not be empty.
	Set(key, value []byte)
	Delete(key []byte)
}

// Use tells a store how a table, the keys that share their first two bytes, is read.
// It bears only on speed: every read of every table gives the right answer.
type Use struct {
	Prefix []byte
	// ScanOnly says that nothing gets a single key.
	ScanOnly bool
	// SeldomAbsent says that keys are looked up where they are known to be.
	SeldomAbsent bool
	// GrowsAfter is how many bytes lie between the prefix and a part of the key that grows with time.
	GrowsAfter int
}

// ScanPrefix yields the keys that start with prefix.
func ScanPrefix(r Reader, prefix []byte) iter.Seq2[[]byte, []byte] {
	return r.Scan(prefix, PrefixEnd(prefix))
}

// PrefixEnd returns the first key after all that start with prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}
