package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// serialEnds returns where a plain scan ends each chunk.
func (g *gateway) serialEnds(text string) (ends []int) {
	cutter, err := g.codec.NewCutter(int(g.layout.Settings.ChunkSize))
	require.NoError(g.t, err)
	for data, end := []byte(text), 0; end < len(data); ends = append(ends, end) {
		length := cutter.Next(data[end:])
		if end += length; length == 0 {
			end = len(data)
		}
	}
	return ends
}

// ends returns where each chunk of a file in the last backup ends.
func (g *gateway) ends(path string) (ends []int) {
	end := 0
	for _, x := range g.extents(g.entries()[path]) {
		end += int(x.Length)
		ends = append(ends, end)
	}
	return ends
}

func (g *gateway) count(method string) int {
	return len(slices.DeleteFunc(slices.Clone(g.calls), func(called string) bool { return called != method }))
}

func TestCutsTakenFromTheParentAreThoseOfAPlainScan(t *testing.T) {
	for _, average := range []int{chunk.MinAverage, 16 << 10} {
		g, f, rng := newGateway(t, uint32(average)), newFolder(0, 0), rand.New(rand.NewPCG(1, 1))
		data := randomText(1, 2<<20) + strings.Repeat("\x00", 1<<20+7) + strings.Repeat(randomText(2, 3*average), 20) + randomText(3, 1<<20)
		for night := range 6 {
			f.write("image", data)
			g.backUp(f)
			require.Equal(t, g.serialEnds(data), g.ends("image"))
			for range 30 {
				at, length := rng.IntN(len(data)-4*average), rng.IntN(2*average)
				data = data[:at] + randomText(byte(rng.Int()), length+night%2*rng.IntN(99)) + data[at+length:]
			}
			// The old last chunk is now in the middle, where nothing ends it.
			data += randomText(byte(night), average)
		}
	}
}

func TestThinChangesAreGatheredIntoFewCalls(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(1, 24<<20)
	g.backUp(f)
	data := []byte(f.data["file-000000"])
	for at := 0; at < len(data); at += 100 << 10 {
		data[at]++
	}
	f.write("file-000000", string(data))
	g.backUp(f)
	require.Equal(t, 1, g.count(api.Put.Name), "the tree goes with the data")
	require.Equal(t, 1, g.count(api.Query.Name))
}

func TestLongFilesShareAFlush(t *testing.T) {
	g, f, same := newGateway(t, 1024), newFolder(0, 0), randomText(1, 1200<<10)
	for i := range 12 {
		f.write(fmt.Sprintf("%02d-long", i), fmt.Sprint(i)+same)
		f.write(fmt.Sprintf("%02d-short", i), randomText(byte(i), 3000))
	}
	g.backUp(f)
	require.LessOrEqual(t, g.count(api.Put.Name), 3)
}

func TestAChangeThatFillsNoCallDoesNotHoldUpAWalkPastTheBacklog(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(backlogBudget/stepWeight*5/4, 1)
	g.backUp(f)
	f.write("file-000000", "changed")
	g.backUp(f)
}

func TestALongBackupAsksAboutManyBlocksAtOnce(t *testing.T) {
	const size = 96 << 20
	g, f := newGateway(t, 64<<10), newFolder(1, size)
	g.backUp(f)
	require.Less(t, g.count(api.Query.Name), size/maxBlockBytes*2/3)
}

func TestQueriesAreLargeOnlyWhileTheyFindAllAndMemoryIsIdle(t *testing.T) {
	p := (&run{Job: new(Job)}).newPacker(sendBudget)
	q, large := &p.queries, sendBudget/largeQueryShare
	q.askedBytes = 1 << 30
	require.False(t, q.mayBeLarge(large))
	q.foundAll.Store(true)
	require.True(t, q.mayBeLarge(large))
	require.False(t, q.mayBeLarge(large+1))
	for _, hasRoom := range []bool{true, false} {
		p.budget.excuse(large)
		p.budget.add(large)
		require.Equal(t, hasRoom, p.budget.hasRoom())
		require.Equal(t, hasRoom, q.mayBeLarge(large))
	}
}

func TestPutsAreLargeOnlyWhileTheyAreQuickAndUnthrottled(t *testing.T) {
	r := &run{Job: new(Job)}
	p := r.newPacker(sendBudget)
	require.Equal(t, putBytes, p.putSize())
	p.budget.resize(sendBudget, leastSendBudget)
	require.Equal(t, largePutBytes, p.putSize())
	r.BytesPerSecond = 1 << 30
	require.Equal(t, putBytes, p.putSize())
	r.BytesPerSecond = 0
	p.budget.resize(-sendBudget/2, leastSendBudget)
	require.Equal(t, putBytes, p.putSize())
}
