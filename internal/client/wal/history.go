package wal

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// initdb makes a segment's size a power of two in this range.
const leastSegmentBytes, usualSegmentBytes, mostSegmentBytes = 1 << 20, 16 << 20, 1 << 30

// targetReasons are the first words of the reasons that PostgreSQL records when a recovery has reached its target.
var targetReasons = []string{"before", "after", "at", "reached"}

// fork is where the log left a timeline.
type fork struct {
	place string // of the segment
	// atTarget says that a recovery was told to stop there. Otherwise the server had no more WAL, as in a failover.
	atTarget bool
}

// forkIn looks for a timeline among the ancestors that a history file lists. Each has a line with its number
// in decimal, the position at which it was left, and a reason.
func (a Archive) forkIn(history, timeline string) (_ fork, found bool, _ error) {
	text, err := a.Read(history)
	if err != nil {
		return fork{}, false, err
	}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		var number, high, low uint32
		if _, err := fmt.Sscanf(line, "%d %X/%X", &number, &high, &low); err != nil {
			return fork{}, false, fmt.Errorf("%s is not a timeline's history", history)
		}
		if fmt.Sprintf("%08X", number) != timeline {
			continue
		}
		size, err := a.segmentBytes()
		atTarget := len(words) > 2 && slices.Contains(targetReasons, words[2])
		return fork{fmt.Sprintf("%08X%08X", high, uint64(low)/size), atTarget}, true, err
	}
	return fork{}, false, nil
}

// segmentBytes returns the size of the server's segments, which their names do not tell.
func (a Archive) segmentBytes() (uint64, error) {
	at := slices.IndexFunc(a.Names, IsSegment)
	if at < 0 {
		return usualSegmentBytes, nil
	}
	size, err := a.Size(a.Names[at])
	if bits.OnesCount64(size) != 1 || size < leastSegmentBytes || size > mostSegmentBytes {
		size = usualSegmentBytes
	}
	return size, err
}
