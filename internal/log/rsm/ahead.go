package rsm

import (
	"bytes"
	"slices"
)

const (
	// leastAhead keys are worth the opening of a scan.
	leastAhead = 256
	// sparsestAhead is how many other keys a scan passes for each that is wanted, before it leaves the rest to lookups.
	sparsestAhead = 8
)

type readAhead struct {
	Reader
	values map[string][]byte
}

// ReadAhead returns a Reader like r that has read some keys in one scan, which is several times cheaper than looking up
// neighbours on the disk. They must be in order. Few keys, or keys that lie far apart, are still looked up one by one.
func ReadAhead(r Reader, keys [][]byte) Reader {
	if len(keys) < leastAhead {
		return r
	}
	ahead, passed := readAhead{r, make(map[string][]byte, len(keys))}, 0
	for key, value := range r.Scan(keys[0], append(slices.Clip(keys[len(keys)-1]), 0)) {
		for len(keys) > 0 && bytes.Compare(keys[0], key) < 0 {
			keys = keys[1:]
		}
		if len(keys) > 0 && bytes.Equal(keys[0], key) {
			ahead.values[string(key)] = slices.Clone(value)
		} else if passed++; passed > leastAhead+sparsestAhead*len(ahead.values) {
			break
		}
	}
	return ahead
}

func (r readAhead) Get(key []byte) []byte {
	if value, found := r.values[string(key)]; found {
		return value
	}
	return r.Reader.Get(key)
}
