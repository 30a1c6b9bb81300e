//go:build unix

package wire_test

import (
	"context"
	"net"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/lockvault/lockvault/internal/pki"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

// This file is wire.Registrar and wire.Caller on gRPC, for comparison.

func init() { transports["grpc"] = grpcTransport }

// kindCodes is added to a vault.Kind to make a status code.
const kindCodes = 100

type grpcCodec struct{}

func (grpcCodec) Name() string { return "vt" }

func (grpcCodec) Marshal(v any) (mem.BufferSlice, error) {
	message := v.(wire.Message)
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		raw := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(raw)
		return mem.BufferSlice{mem.SliceBuffer(raw)}, err
	}
	raw := mem.DefaultBufferPool().Get(size)
	_, err := message.MarshalToSizedBufferVT(*raw)
	return mem.BufferSlice{mem.NewBuffer(raw, mem.DefaultBufferPool())}, err
}

func (grpcCodec) Unmarshal(data mem.BufferSlice, v any) error {
	return v.(wire.Message).UnmarshalVTUnsafe(data.Materialize())
}

type grpcServer struct{ *grpc.Server }

// identified holds a connection's identity, so that it is parsed once.
type identified struct {
	credentials.TLSInfo
	identity *vault.Identity
}

type identifying struct {
	credentials.TransportCredentials
}

func (c identifying) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	identity, err := pki.Identify(info.(credentials.TLSInfo).State.PeerCertificates[0])
	return conn, identified{info.(credentials.TLSInfo), identity}, err
}

func (s grpcServer) Register(route wire.Route) {
	handle := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		caller, _ := peer.FromContext(ctx)
		from, request := caller.AuthInfo.(identified).identity, route.NewRequest()
		if !from.Has(route.Roles) {
			return nil, status.Error(kindCodes+codes.Code(vault.Denied), "the credential may not do that")
		}
		if err := decode(request); err != nil {
			return nil, err
		}
		reply, err := route.Serve(ctx, from, request)
		if err != nil {
			return nil, status.Error(kindCodes+codes.Code(vault.KindOf(err)), err.Error())
		}
		return reply, nil
	}
	s.RegisterService(&grpc.ServiceDesc{ServiceName: route.Name, Methods: []grpc.MethodDesc{{MethodName: "call", Handler: handle}}}, nil)
}

type grpcCaller struct{ *grpc.ClientConn }

func (c grpcCaller) Call(ctx context.Context, method string, request, reply wire.Message) error {
	var reached peer.Peer
	err := c.Invoke(ctx, "/"+method+"/call", request, reply, grpc.Peer(&reached))
	switch code := status.Code(err); {
	case err == nil:
		return nil
	case code > kindCodes:
		return vault.Errorf(vault.Kind(code-kindCodes), "%s", status.Convert(err).Message())
	case reached.Addr == nil:
		return vault.Rekind(vault.Unavailable, err)
	}
	return vault.Rekind(vault.Unknown, err)
}

func grpcTransport(c *cluster) func() (wire.Caller, func()) {
	s := grpcServer{grpc.NewServer(
		grpc.Creds(identifying{credentials.NewTLS(c.trust.ServerTLS(c.credential(nodeIdentity(1))))}),
		grpc.ForceServerCodecV2(grpcCodec{}), grpc.MaxRecvMsgSize(wire.MaxMessageBytes),
		grpc.MaxConcurrentStreams(4096), grpc.NumStreamWorkers(64),
		grpc.InitialWindowSize(wire.MaxMessageBytes), grpc.InitialConnWindowSize(4*wire.MaxMessageBytes),
	)}
	echo.Handle(s, func(_ context.Context, _ *vault.Identity, in *blob) (*blob, error) { return in, nil })
	sink.Handle(s, func(context.Context, *vault.Identity, *blob) (*blob, error) { return &blob{}, nil })
	listener, err := c.network.Listen("127.0.0.1:0")
	require.NoError(c.tb, err)
	go func() { _ = s.Serve(listener) }()
	c.tb.Cleanup(s.Stop)
	config := c.poolConfig(source).TLS
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithAuthority(config.ServerName),
		grpc.WithNoProxy(), grpc.WithContextDialer(c.network.Dial), grpc.WithDisableRetry(),
		grpc.WithInitialWindowSize(wire.MaxMessageBytes), grpc.WithInitialConnWindowSize(4 * wire.MaxMessageBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcCodec{}), grpc.MaxCallRecvMsgSize(wire.MaxMessageBytes)),
	}
	return func() (wire.Caller, func()) {
		conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), options...)
		require.NoError(c.tb, err)
		return grpcCaller{conn}, func() { _ = conn.Close() }
	}
}
