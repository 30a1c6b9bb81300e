package nbd

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type text struct{ *bytes.Reader }

func (t text) Stretch(offset int64) (int64, bool, error) { return t.Size() - offset, false, nil }

// recording is a connection on which a client has sent everything already.
type recording struct {
	net.Conn
	replies bytes.Buffer
}

func (r *recording) Write(data []byte) (int, error) { return r.replies.Write(data) }
func (r *recording) Close() error                   { return nil }

// converse returns all that the server says to a client's bytes.
func converse(t *testing.T, sent []byte) (*bytes.Buffer, error) {
	unused, _ := net.Pipe()
	conn := &recording{Conn: unused}
	server := &Server{Name: "disk", Export: text{bytes.NewReader([]byte("0123456789"))}, Failed: func(error) {}}
	server.Output = func(net.Conn) (io.WriteCloser, error) { return conn, nil }
	err := (&connection{Server: server, conn: conn, in: bufio.NewReader(bytes.NewReader(sent))}).serve(t.Context())
	return &conn.replies, err
}

func option(kind uint32, parts ...any) []byte {
	data := pack(parts...)
	return pack(optionHeader{optionMagic, kind, uint32(len(data))}, data)
}

var (
	clientFlags = pack(uint32(flagFixedNewstyle | flagNoZeroes))
	oldStyle    = slices.Concat(clientFlags, option(optExportName))
	disconnect  = pack(request{Magic: requestMagic, Command: cmdDisconnect})
)

func TestEachRequestGetsItsDataOrItsError(t *testing.T) {
	for name, c := range map[string]struct {
		request
		payload string
		code    uint32
		data    string
	}{
		"read":            {request: request{Command: cmdRead, Offset: 7, Length: 3}, data: "789"},
		"past the end":    {request: request{Command: cmdRead, Offset: 8, Length: 3}, code: errInvalid},
		"wrapping around": {request: request{Command: cmdRead, Offset: 1<<64 - 1, Length: 2}, code: errInvalid},
		"write":           {request: request{Command: cmdWrite, Length: 2}, payload: "ab", code: errPermission},
		"trim":            {request: request{Command: cmdTrim, Length: 2}, code: errPermission},
		"unasked status":  {request: request{Command: cmdBlockStatus, Length: 2}, code: errInvalid},
		"unknown":         {request: request{Command: 99}, code: errInvalid},
	} {
		c.Magic, c.Cookie = requestMagic, 42
		replies, err := converse(t, slices.Concat(oldStyle, pack(c.request), []byte(c.payload), disconnect))
		require.NoError(t, err, name)
		replies.Next(binary.Size(greeting{}))
		require.Equal(t, pack(exportInfo{10, exportFlags}, simpleReply{simpleReplyMagic, c.code, 42}, []byte(c.data)), replies.Bytes(), name)
	}
}

func TestABadOptionIsRefusedAndTheHandshakeGoesOn(t *testing.T) {
	for want, sent := range map[uint32][]byte{
		repUnsupported: option(99),
		repUnknown:     option(optGo, uint32(1), []byte("x"), uint16(0)),
		repInvalid:     option(optGo, uint32(1<<31)),
	} {
		replies, err := converse(t, slices.Concat(clientFlags, sent, option(optAbort)))
		require.ErrorIs(t, err, errAborted)
		replies.Next(binary.Size(greeting{}))
		var first optionReplyHeader
		require.NoError(t, binary.Read(replies, binary.BigEndian, &first))
		require.Equal(t, want, first.Type)
	}
}

func FuzzServer(f *testing.F) {
	f.Add(slices.Concat(oldStyle, pack(request{requestMagic, 0, cmdRead, 1, 2, 3})))
	f.Add(slices.Concat(clientFlags, option(optList), option(optStructuredReply),
		option(optSetMetaContext, uint32(0), uint32(1), uint32(len(allocationContext)), []byte(allocationContext)),
		option(optGo, uint32(0), uint16(0)), pack(request{requestMagic, cmdFlagOne, cmdBlockStatus, 1, 2, 3})))
	f.Fuzz(func(t *testing.T, sent []byte) {
		replies, err := converse(t, sent)
		require.True(t, bytes.HasPrefix(replies.Bytes(), []byte("NBDMAGICIHAVEOPT")))
		if err != nil {
			require.NotContains(t, err.Error(), "runtime error")
		}
	})
}
