package chunk

const (
	// A fragment is this many times smaller than an average chunk. With 16, the lists of fragments take what is saved.
	fragmentFactor = 8
	// Chunks that would have smaller fragments are not split.
	minFragment = 4 << 10
	// MaxFragments is the most that NextFragment makes of one chunk.
	MaxFragments = maxFactor*fragmentFactor + 1
)

func (c *Cutter) fragment() int { return 2 * c.min / fragmentFactor }

// Splits reports whether the cluster's chunks are large enough to be split into fragments.
func (c *Cutter) Splits() bool { return c.fragment() >= minFragment }

// MostFragments bounds the number of fragments of a chunk of this length.
func (c *Cutter) MostFragments(length int) int { return length/c.fragment() + 1 }

// NextFragment returns the length of the fragment at an offset in a file, where so many bytes of its chunk are left.
// Fragments end at multiples of their size, as the pages of databases and disks do. A short end joins its neighbour.
func (c *Cutter) NextFragment(offset int64, left int) int {
	size := c.fragment()
	length := size - int(offset%int64(size))
	if length < size/2 {
		length += size
	}
	if left-length < size/2 {
		return left
	}
	return length
}
