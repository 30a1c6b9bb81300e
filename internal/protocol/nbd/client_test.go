package nbd

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// scripted returns a client of an export of 8 bytes, whose server sends these bytes after the first request.
func scripted(t *testing.T, reply []byte) *Client {
	ours, theirs := net.Pipe()
	opening := pack(greeting{greetingMagic, optionMagic, flagFixedNewstyle},
		optionReply(optStructuredReply, repAck),
		optionReply(optSetMetaContext, repMetaContext, uint32(0), []byte(allocationContext)),
		optionReply(optSetMetaContext, repMetaContext, uint32(1), []byte(bitmapContext+"b")),
		optionReply(optSetMetaContext, repAck),
		optionReply(optGo, repInfo, uint16(infoExport), exportInfo{8, exportHasFlags}), optionReply(optGo, repAck))
	go func() { _, _ = theirs.Write(opening) }()
	go func() {
		message := make([]byte, 1024)
		for err := error(nil); err == nil && !bytes.HasPrefix(message, pack(uint32(requestMagic))); {
			_, err = theirs.Read(message)
		}
		_, _ = theirs.Write(reply)
		_, _ = io.Copy(io.Discard, theirs)
	}()
	c, err := newClient(t.Context(), ours, "", "b")
	require.NoError(t, err)
	return c
}

func scriptedChunk(flags, kind uint16, parts ...any) []byte {
	return pack(structuredReply{structuredReplyMagic, flags, kind, 1, uint32(len(pack(parts...)))}, pack(parts...))
}

func TestAReadSucceedsOnlyIfEachByteHasComeOnce(t *testing.T) {
	secondHalf := scriptedChunk(0, replyData, int64(4), []byte("data"))
	for _, one := range []struct {
		last    []byte
		failure string
	}{
		{scriptedChunk(replyFlagDone, replyHole, int64(0), uint32(4)), ""},
		{scriptedChunk(replyFlagDone, replyNone), "malformed"},
		{scriptedChunk(replyFlagDone, replyHole, int64(4), uint32(4)), "malformed"},
		{scriptedChunk(replyFlagDone, replyHole, int64(-4), uint32(8)), "malformed"},
		{scriptedChunk(replyFlagDone, replyError, uint32(errIO), uint16(0)), "input/output error"},
		{nil, "does not answer"},
	} {
		synctest.Test(t, func(t *testing.T) {
			into := []byte("oldbytes")
			_, err := scripted(t, pack(secondHalf, one.last)).ReadAt(into, 0)
			if one.failure != "" {
				require.ErrorContains(t, err, one.failure)
				return
			}
			require.NoError(t, err)
			require.Equal(t, "\x00\x00\x00\x00data", string(into))
		})
	}
}

var scriptedStatus = pack(
	scriptedChunk(0, replyBlockStatus, uint32(0), []extentStatus{{2, stateHole}, {99, stateZero}}),
	scriptedChunk(replyFlagDone, replyBlockStatus, uint32(1), []extentStatus{{3, 0}, {4, stateDirty}}))

func TestOnlyWhatBothContextsDescribeIsZeroOrClean(t *testing.T) {
	extents, err := scripted(t, scriptedStatus).Extents(0)
	require.NoError(t, err)
	require.Equal(t, []Extent{{2, false, true}, {1, true, true}, {4, true, false}}, extents)

	_, err = scripted(t, scriptedChunk(replyFlagDone, replyBlockStatus, uint32(0), extentStatus{8, 0})).Extents(0)
	require.ErrorIs(t, err, errMalformed)
}

func FuzzClientReplies(f *testing.F) {
	f.Add(scriptedStatus)
	f.Add(scriptedChunk(replyFlagDone, replyData, int64(0), []byte("12345678")))
	f.Add(pack(simpleReply{simpleReplyMagic, 0, 1}, []byte("12345678")))
	f.Fuzz(func(t *testing.T, reply []byte) {
		synctest.Test(t, func(t *testing.T) {
			_, _ = scripted(t, reply).ReadAt(make([]byte, 8), 0)
			extents, _ := scripted(t, reply).Extents(0)
			var total int64
			for _, extent := range extents {
				require.Positive(t, extent.Length)
				total += extent.Length
			}
			require.LessOrEqual(t, total, int64(8))
		})
	})
}
