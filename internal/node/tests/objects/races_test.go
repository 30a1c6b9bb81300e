//go:build unix

package objects_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// step is a read of one key, or a write of a value to it, perhaps only if it has another. "" stands for no value.
type step struct {
	reads, conditional bool
	expected, value    string
}

var register = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		switch s := input.(step); {
		case s.reads:
			return output == state, state
		case s.conditional && s.expected != state:
			return output == false, state
		default:
			return output == true, s.value
		}
	},
}

func TestR25_RacesAtBothSitesAreLinearizable(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.ToCell {
				time.Sleep(rand.N(40 * time.Millisecond))
				defer time.Sleep(rand.N(40 * time.Millisecond))
			}
			return h.Send()
		})
		var (
			clients sync.WaitGroup
			clock   atomic.Int64
			mu      sync.Mutex
			history []porcupine.Operation
		)
		for c := range 6 {
			b, seen := s.bucket(c%2), ""
			clients.Go(func() {
				for i := range 60 {
					time.Sleep(rand.N(300 * time.Millisecond))
					op := porcupine.Operation{ClientId: c, Call: clock.Add(1)}
					var err error
					op.Input, op.Output, err = s.randomStep(b, &seen, fmt.Sprint(c, "-", i))
					op.Return = clock.Add(1)
					if kind := vault.KindOf(err); kind == vault.Busy || kind == vault.Unavailable || !assert.NoError(t, err) {
						continue // it must have had no effect
					}
					mu.Lock()
					history = append(history, op)
					mu.Unlock()
				}
			})
		}
		clients.Wait()
		require.Greater(t, len(history), 340)
		requireLinearizable(t, history)
		s.Await("one version is left at most", func() bool { return s.backups() <= 1 })
	})
}

func (s *store) randomStep(b *objects.Bucket, seen *string, value string) (in step, out any, err error) {
	ctx, put := s.T.Context(), text("k", value)
	switch rand.N(7) {
	case 0, 1:
		o, err := b.Find(ctx, nameOf("k"), nil)
		*seen = o.GetObject().GetEtag()
		return step{reads: true}, *seen, err
	case 2, 3:
		page, err := b.List(ctx, &api.ListObjectsRequest{Prefix: nameOf(""), Limit: 9})
		*seen = ""
		for _, o := range page.GetObjects() {
			*seen += o.Object.Etag
		}
		return step{reads: true}, *seen, err
	case 4:
		_, err = b.Delete(ctx, []byte("k"), nil)
		return step{}, true, err
	case 5:
		in, put.Object.Condition = step{conditional: true, expected: *seen}, &api.Condition{Match: *seen}
		if *seen == "" {
			put.Object.Condition.NoneMatch = "*"
		}
	}
	in.value = value
	if _, err = b.Put(ctx, put); errors.Is(err, objects.ErrCondition) {
		return in, false, nil
	}
	return in, true, err
}

// requireLinearizable shows the steps around the one that cannot be placed. Clients of even numbers are at east.
func requireLinearizable(t *testing.T, history []porcupine.Operation) {
	verdict, info := porcupine.CheckOperationsVerbose(register, history, 0)
	if verdict == porcupine.Ok {
		return
	}
	placed := 0
	for _, partial := range info.PartialLinearizations()[0] {
		placed = max(placed, len(partial))
	}
	for _, op := range history[max(placed-14, 0):min(placed+10, len(history))] {
		t.Logf("client %d, from %d to %d: %+v gave %q", op.ClientId, op.Call, op.Return, op.Input, fmt.Sprint(op.Output))
	}
	t.Fatalf("only %d of %d steps are linearizable", placed, len(history))
}
