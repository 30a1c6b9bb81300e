//go:build unix

package objects_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func asksWestToDecide(h *nodetest.HeldCall) bool {
	sent, _ := h.Request.(*catalog.Command)
	return h.FromSite(0) && slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil })
}

// duringSlowPut calls meanwhile while a put at east waits for west's decision: before west has made it, or after.
func (s *store) duringSlowPut(put *objects.Put, decided bool, meanwhile func()) {
	s.Steer(func(h *nodetest.HeldCall) error {
		if asksWestToDecide(h) && decided {
			defer time.Sleep(time.Second)
		} else if asksWestToDecide(h) {
			time.Sleep(time.Second)
		}
		return h.Send()
	})
	var putting sync.WaitGroup
	defer putting.Wait()
	putting.Go(func() {
		_, err := s.east.Put(s.T.Context(), put)
		assert.NoError(s.T, err)
	})
	time.Sleep(400 * time.Millisecond)
	meanwhile()
}

func TestR25_TheTwinShowsAVersionOnlyOnceItsHomeDoes(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.duringSlowPut(text("k", "v"), true, func() {
			for _, b := range []*objects.Bucket{s.west, s.east} {
				o, err := b.Find(t.Context(), nameOf("k"), nil)
				require.NoError(t, err)
				require.NotNil(t, o)
			}
		})
	})
}

func TestR25_AConditionAtTheSecondSiteSeesAPlainPutAtTheFirst(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.duringSlowPut(text("k", "plain"), false, func() {
			put := text("k", "conditional")
			put.Object.Condition = &api.Condition{NoneMatch: "*"}
			_, err := s.west.Put(t.Context(), put)
			require.ErrorIs(t, err, objects.ErrCondition)
		})
		s.requireShows("k", "plain")
	})
}

func TestR25_ADeleteDoesNotPassAConditionalPut(t *testing.T) {
	for at, site := range nodetest.SiteNames {
		for _, decided := range []bool{false, true} {
			t.Run(fmt.Sprint("at ", site, ", decided ", decided), func(t *testing.T) {
				withStore(t, func(t *testing.T, s *store) {
					s.mustPut(s.west, text("k", "old"))
					put := text("k", "new")
					put.Object.Condition = &api.Condition{Match: "old"}
					s.duringSlowPut(put, decided, func() {
						_, err := s.bucket(at).Delete(t.Context(), []byte("k"), nil)
						require.NoError(t, err)
					})
					s.requireShows("k", "")
				})
			})
		}
	}
}

func TestR15_ADeleteThatFindsNothingWaitsForAnUnfinishedErasure(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.mustPut(s.east, text("k", "v"))
		shredded := time.Now().Add(3 * time.Second)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "twin.shred" {
				time.Sleep(time.Until(shredded))
			}
			return h.Send()
		})
		var deletes sync.WaitGroup
		for range 2 {
			deletes.Go(func() {
				_, err := s.east.Delete(t.Context(), []byte("k"), nil)
				assert.NoError(t, err)
				assert.False(t, time.Now().Before(shredded), "west still has the key")
			})
			time.Sleep(time.Second)
		}
		deletes.Wait()
	})
}
