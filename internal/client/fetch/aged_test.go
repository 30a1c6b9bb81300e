package fetch

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
)

const agedChunkBytes, chunksPerPack, chunksPerStep, stepsAhead = 64 << 10, 128, 256, 128

// agedImage is a file of 16 GiB. Each night has rewritten a share of its chunks at random, and packed those in order.
func agedImage(nights int, share float64) []Want {
	random, image := rand.New(rand.NewPCG(90, 1)), make([]Want, 16<<30/agedChunkBytes)
	write := func(at, night, number int) {
		pack := vault.NewPackID(0, int64(night), uint64(number/chunksPerPack))
		image[at] = Want{vault.Ref{Pack: pack, Slot: uint16(number % chunksPerPack)}, agedChunkBytes}
	}
	for at := range image {
		write(at, 0, at)
	}
	gap := func() int { return int(random.ExpFloat64() / share) }
	for night := 1; night <= nights; night++ {
		for at, number := gap(), 0; at < len(image); at, number = at+1+gap(), number+1 {
			write(at, night, number)
		}
	}
	return image
}

// chunksPerRead plans a restore, and returns how many chunks the average read of a pack brings.
func chunksPerRead(plan *Plan, image []Want) float64 {
	var ahead []*Step
	reads := 0
	fixNext := func() {
		plan.Fix(ahead[0])
		packs := map[vault.PackID]bool{}
		for _, want := range ahead[0].wants {
			packs[want.Ref.Pack] = true
		}
		for _, r := range ahead[0].relays {
			packs[r.Ref.Pack] = true
		}
		reads += len(packs)
		ahead[0].unspilled.Store(true)
		ahead = ahead[1:]
	}
	for wants := range slices.Chunk(slices.Clone(image), chunksPerStep) {
		ahead = append(ahead, plan.Add(wants))
		if len(ahead) > stepsAhead {
			fixNext()
		}
	}
	for len(ahead) > 0 {
		fixNext()
	}
	return float64(len(image)) / float64(reads)
}

// lender gives a file that is opened with some flags.
type lender struct {
	cache.None
	t     *testing.T
	flags int
}

func (l lender) Scratch(int64) (*os.File, error) {
	return os.OpenFile(l.t.TempDir()+"/scratch", os.O_CREATE|l.flags, 0o600)
}

// Runs of eight chunks keep to the hour in either geometry: see TestAnAgedRestoreFromSlowDisksKeepsToTheHourInEitherGeometry.
func TestAnImageThatHasAgedForYearsIsReadInRunsThatKeepToTheHour(t *testing.T) {
	for _, age := range []struct {
		nights int
		share  float64
	}{{30, 0.06}, {365, 0.01}, {365, 0.002}, {7 * 365, 0.001}} {
		image := agedImage(age.nights, age.share)
		without := chunksPerRead(new(Reader).NewPlan(earlyBytes), image)
		with := chunksPerRead((&Reader{Cache: lender{t: t}}).NewPlan(earlyBytes), image)
		t.Logf("%v: %.1f chunks a read, or %.1f without a scratch file", age, with, without)
		require.GreaterOrEqual(t, with, 8.0)
	}
}
