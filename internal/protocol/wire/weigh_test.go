package wire_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestARequestIsChargedForWhatItDecodesTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, new(testnet.Memory))
		c.clientBytes = 16 << 20
		s := c.serve("a", 1)
		api.Commit.Handle(s, func(context.Context, *vault.Identity, *api.CommitRequest) (*api.CommitReply, error) {
			<-s.release
			return &api.CommitReply{}, nil
		})
		to := c.pool(source).At(s.address, 1)
		commit := func(mounts int) error {
			coverage := &api.Coverage{Mounts: slices.Repeat([]*api.Mount{{}}, mounts)}
			_, err := api.Commit.Call(t.Context(), to, &api.CommitRequest{Manifest: &api.Manifest{Coverage: coverage}})
			return err
		}
		first := make(chan error)
		go func() { first <- commit(100_000) }() // 200 KB
		synctest.Wait()
		time.AfterFunc(time.Minute, func() { close(s.release) })
		require.ErrorIs(t, commit(1), vault.Busy)
		require.NoError(t, <-first)
		require.NoError(t, commit(1))
		require.ErrorIs(t, commit(200_000), vault.Invalid)
	})
}

type rawRequest []byte

func (r rawRequest) SizeVT() int                                   { return len(r) }
func (r rawRequest) MarshalToSizedBufferVT(to []byte) (int, error) { return copy(to, r), nil }
func (rawRequest) UnmarshalVTUnsafe([]byte) error                  { return nil }
func (rawRequest) Reset()                                          {}

// Each such label would be hashed whole, so that a request of 15 MiB took the work of 600 GB.
func TestALabelCannotReachPastItsOwnBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, new(testnet.Memory))
		s := c.serve("a", 1)
		api.Commit.Handle(s, func(context.Context, *vault.Identity, *api.CommitRequest) (*api.CommitReply, error) {
			return &api.CommitReply{}, nil
		})
		field := func(of proto.Message, name protoreflect.Name, value []byte) []byte {
			number := of.ProtoReflect().Descriptor().Fields().ByName(name).Number()
			return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
		}
		nameAsNumber := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), 1000)
		manifest := append(field(new(api.Manifest), "labels", nameAsNumber), field(new(api.Manifest), "root", make([]byte, 1000))...)
		err := c.pool(source).At(s.address, 1).Call(t.Context(), api.Commit.Spec, rawRequest(field(new(api.CommitRequest), "manifest", manifest)), new(api.CommitReply))
		require.ErrorIs(t, err, vault.Invalid)
	})
}
