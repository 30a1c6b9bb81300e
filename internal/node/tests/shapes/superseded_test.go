package shapes_test

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The readers have the old map, and reach every node. One of them is in mid-restore throughout.
func TestR8_AReplacedSiteThatStillRunsRestoresNoErasedBackup(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, old, west, id := t.Context(), slices.Clone(s.Site(0)), s.Site(1), s.Save("east", "records")
		reader, admin := s.Client("east"), s.Client("west")
		require.NoError(t, reader.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil))
		restorer, holder := s.Client("east"), s.Client("east")
		reading, resume, read := make(chan struct{}), make(chan struct{}), make(chan error)
		slow, lister, begun := s.Client("east"), s.Client("east"), sync.OnceFunc(func() { close(reading) })
		go func() {
			read <- slow.Read(ctx, id, client.ReadOptions{}, func(_ *client.Entry, content io.Reader) error {
				begun()
				<-resume
				_, err := io.Copy(io.Discard, content)
				return err
			})
		}()
		<-reading
		nodetest.Split(old, west)
		time.Sleep(time.Minute)

		change := &client.Reshaping{Lost: true, WholeSite: true}
		for i := range old {
			name := fmt.Sprint("new-", i)
			change.Add = append(change.Add, &site.Node{Id: uint32(len(s.Machines) + 1 + i), Name: name, Address: name + ":1"})
		}
		var err error
		s.Secrets.Map, err = admin.Reshape(ctx, change)
		require.NoError(t, err)
		for i, n := range change.Add {
			cfg, err := s.Secrets.Node(n.NodeID(), "/data")
			require.NoError(t, err)
			s.Machines[i] = &nodetest.Machine{Config: cfg, Disk: disktest.New()}
		}
		defer s.Halt(old)
		s.Boot(s.Site(0))
		s.Healthy()
		_, err = s.Client("").Erase(ctx, id)
		require.NoError(t, err)
		close(resume)
		require.Error(t, <-read)
		require.ErrorIs(t, reader.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil), client.NotFound)
		require.Empty(t, nodetest.Collect(t, lister.List(ctx, "")))

		later := s.Save("east", "later") // of which the old site has never heard
		require.NoError(t, restorer.WriteTar(ctx, io.Discard, later, client.ReadOptions{}, nil))
		_, err = holder.Hold(ctx, later, "court", "an order")
		require.NoError(t, err)
	})
}

// A disk full of key slots takes many calls. One slow call stands for them.
func TestR8_ARetiredNodeTakesAsLongAsItNeedsOverErasures(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		holds := func(m *nodetest.Machine) bool {
			rig, _ := s.Rigs.Load(m)
			service := rig.(*nodetest.SteeringRig).Keys.Load()
			return service == nil || service.InUse()
		}
		away := slices.Clone(s.Site(0)[slices.IndexFunc(s.Site(0), holds):][:1])
		s.Halt(away)
		_, err := s.Client("").Erase(t.Context(), id)
		require.NoError(t, err)
		s.Halt(slices.DeleteFunc(slices.Clone(s.Site(0)), func(m *nodetest.Machine) bool { return m == away[0] }))
		change := &client.Reshaping{Lost: true, WholeSite: true}
		for i := range s.Site(0) {
			name := fmt.Sprint("new-", i)
			change.Add = append(change.Add, &site.Node{Id: uint32(len(s.Machines) + 1 + i), Name: name, Address: name + ":1"})
		}
		_, err = s.Client("west").Reshape(t.Context(), change)
		require.NoError(t, err)

		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "rebuild.ended" {
				time.Sleep(40 * time.Second)
			}
			return h.Send()
		})
		s.Boot(away)
		s.Await("the shard has gone", func() bool { return !holds(away[0]) })
	})
}
