package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// probed is a node that took so many milliseconds in each round, after waits for a processor of up to late.
func probed(late int, load uint32, waits ...int) reading {
	r := reading{reply: &ProbeReply{Late: int64(late) * int64(time.Millisecond), Load: load}}
	for i := range judgedRounds {
		r.waits = append(r.waits, time.Duration(waits[i%len(waits)])*time.Millisecond)
	}
	return r
}

func behindBy(seconds int) reading {
	r := probed(10, 900, 2)
	r.reply.Behind = int64(seconds) * int64(time.Second)
	return r
}

func TestANodeIsSlowOnlyBesideFellowsThatAreNot(t *testing.T) {
	quick, starved := probed(10, 300, 2), probed(90, 100, 47, 2, 50, 54)
	demoted := starved
	demoted.demoted = true
	for name, c := range map[string]struct {
		self, rest reading
		some       []reading
		slow       []vault.NodeID
	}{
		"it is starved":                        {quick, quick, []reading{starved}, []vault.NodeID{1}},
		"two are":                              {quick, quick, []reading{starved, starved}, []vault.NodeID{1, 2}},
		"three are, for a common cause":        {quick, quick, []reading{starved, starved, starved}, nil},
		"it is the third to fall ill":          {quick, quick, []reading{starved, demoted, demoted}, []vault.NodeID{1, 2, 3}},
		"it had one hiccup":                    {quick, quick, []reading{probed(150, 100, 2, 2, 50, 100, 150, 2, 2, 2)}, nil},
		"it is the busiest":                    {quick, quick, []reading{probed(90, 900, 200)}, nil},
		"it is the busiest, and its disk lags": {quick, quick, []reading{probed(20, 900, 450)}, []vault.NodeID{1}},
		"its release tells of no load":         {quick, quick, []reading{probed(90, 0, 200)}, nil},
		"this node is the starved one":         {starved, quick, []reading{probed(10, 100, 95)}, nil},
		"it answers, and its replica lags":     {quick, quick, []reading{behindBy(2)}, []vault.NodeID{1}},
		"all replicas lag":                     {quick, behindBy(3), []reading{behindBy(10)}, nil},
		"all wait for processors":              {quick, probed(200, 100, 10), []reading{probed(400, 20, 200)}, nil},
		"all disks are slow, and its the most": {quick, probed(0, 100, 450), []reading{probed(0, 100, 1970)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			mates := slices.Concat(c.some, slices.Repeat([]reading{c.rest}, 7-len(c.some)))
			for i := range mates {
				mates[i].id = vault.NodeID(i + 1)
			}
			var slow []vault.NodeID
			for _, r := range calm.slowAmong(c.self, mates) {
				slow = append(slow, r.id)
			}
			require.Equal(t, c.slow, slow)
		})
	}
}
