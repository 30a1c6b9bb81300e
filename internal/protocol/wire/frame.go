package wire

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	protocolVersion = 1
	headerBytes     = 12
	levelAt         = 3       // the byte of the header that holds the sender's format level
	apartAt         = levelAt // in an answer to a client, that byte is 1 if the node is out of touch with its twin
	maxMethodBytes  = 255
	maxErrorBytes   = 4 << 10
	// bulkBytes is the size from which a message would hold up the small ones behind it.
	bulkBytes = 256 << 10
)

type frameType uint8

// The types of frame. docs/formats/wire.md describes them; no value may change.
const (
	frameCall    frameType = 1 // detail: the length of the method's name, which precedes the body
	frameReply   frameType = 2
	frameError   frameType = 3 // from the handler; detail: a vault.Kind
	frameRefusal frameType = 4 // the handler never ran; detail: a vault.Kind
	frameCancel  frameType = 5
	framePing    frameType = 6
	framePong    frameType = 7 // detail and call: a step of the request that is arriving, or zeros
	frameGoodbye frameType = 8 // refuses every unanswered call; detail: a vault.Kind
)

type header struct {
	typ    frameType
	detail uint8
	call   uint32
	size   int // of the body
}

// parseHeader checks all that can be checked before the body is allocated.
func parseHeader(raw *[headerBytes]byte) (header, error) {
	if raw[0] != protocolVersion {
		return header{}, vault.Errorf(vault.Invalid,
			"protocol version %d is not known to this release, which speaks version %d", raw[0], protocolVersion)
	}
	h := header{typ: frameType(raw[1]), detail: raw[2], call: binary.BigEndian.Uint32(raw[4:])}
	var limit uint32
	switch h.typ {
	case frameCall, frameReply:
		limit = MaxMessageBytes
	case frameError, frameRefusal, frameGoodbye:
		limit = maxErrorBytes
	case frameCancel, framePing, framePong:
	default:
		return header{}, vault.Errorf(vault.Invalid, "frame type %d is not known to this release", h.typ)
	}
	size := binary.BigEndian.Uint32(raw[8:])
	if size > limit {
		return header{}, vault.Errorf(vault.Invalid, "a frame of %d bytes is past its limit of %d", size, limit)
	}
	h.size = int(size)
	return h, nil
}

// frame is an encoded frame, which owns its buffer.
type frame struct {
	*buf.Buffer
	lent      [][]byte // follow Bytes, and belong to a Lender
	lentBytes int
	gone      func() // if set, runs once the frame is written or dropped
}

// emptyFrames saves an allocation for each message. They hold no bytes.
var emptyFrames = sync.Pool{New: func() any { return new(frame) }}

func (f *frame) size() int { return len(f.Bytes) + f.lentBytes }

func (f *frame) release() {
	if f.gone != nil {
		f.gone()
	}
	f.Release()
	*f = frame{}
	emptyFrames.Put(f)
}

func (f *frame) setCall(call uint32) { binary.BigEndian.PutUint32(f.Bytes[4:], call) }
func (f *frame) setSize(size int)    { binary.BigEndian.PutUint32(f.Bytes[8:], uint32(size)) }

// newFrame writes the header and the method's name, and leaves room for the body.
func newFrame(h header, method string) *frame {
	f := emptyFrames.Get().(*frame)
	f.Buffer = buf.Take(headerBytes + len(method) + h.size)
	f.Bytes[0], f.Bytes[1], f.Bytes[2], f.Bytes[3] = protocolVersion, byte(h.typ), h.detail, 0
	f.setCall(h.call)
	f.setSize(h.size)
	copy(f.Bytes[headerBytes:], method)
	return f
}

func messageFrame(typ frameType, call uint32, method string, message Message) (*frame, error) {
	size := message.SizeVT()
	if err := checkSize(method, size); err != nil {
		return nil, err
	}
	f := newFrame(header{typ, uint8(len(method)), call, size}, method)
	if err := marshal(message, f.Bytes[headerBytes+len(method):]); err != nil {
		f.release()
		return nil, err
	}
	return f, nil
}

func marshal(message Message, into []byte) error {
	if _, err := message.MarshalToSizedBufferVT(into); err != nil {
		return vault.Errorf(vault.Invalid, "encode a message: %w", err)
	}
	return nil
}

func checkSize(method string, size int) error {
	if size > MaxMessageBytes || len(method) > maxMethodBytes {
		return vault.Errorf(vault.Invalid, "a message of %d bytes is past the limit of %d", size, MaxMessageBytes)
	}
	return nil
}

func errorFrame(typ frameType, call uint32, err error) *frame {
	text := err.Error()
	text = text[:min(len(text), maxErrorBytes)]
	f := newFrame(header{typ, uint8(vault.KindOf(err)), call, len(text)}, "")
	copy(f.Bytes[headerBytes:], text)
	return f
}

func parseError(h header, body []byte) error {
	return vault.Errorf(max(vault.Kind(h.detail), vault.Failed), "%s", body)
}

// unanswered marks an error that is not a handler's answer, so another node may do better.
type unanswered struct{ error }

func (e unanswered) Unwrap() error { return e.error }

// linkError marks a failure of the connection, as against anything that a node has said.
type linkError struct{ error }

func (e linkError) Unwrap() error { return e.error }

// Broken reports whether a call failed because its connection broke or fell silent, or could not be made.
func Broken(err error) bool {
	_, broken := errors.AsType[linkError](err)
	return broken
}
