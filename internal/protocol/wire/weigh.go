package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Two bytes of a request can decode to a whole structure, so a client's is weighed first.
const (
	maxRequestFields = 1 << 17
	maxRequestDepth  = 16
	// fieldBytes is more than one field takes once it is decoded, beside its own bytes.
	fieldBytes = 256
)

// scales is what the weighing of a request has found.
type scales struct {
	fields int
	newer  bool // a field or an enum's value is unknown to this release
}

// bytes returns how much memory decoding the request may take.
func (s scales) bytes() int { return s.fields * fieldBytes }

// weigh refuses a request that is past the limits, or that this release could read only in part.
func (r *Route) weigh(body []byte) (s scales, _ error) {
	if request, described := r.NewRequest().(proto.Message); described && !s.add(request.ProtoReflect().Descriptor(), body, maxRequestDepth) {
		return scales{}, vault.Errorf(vault.Invalid, "%s: the request is malformed, or has over %d fields or %d levels", r.Name, maxRequestFields, maxRequestDepth)
	}
	if s.newer {
		return scales{}, vault.Errorf(vault.Unavailable, "%s: the node runs release %s, which does not know all of this request: upgrade the nodes before the clients", r.Name, vault.Release)
	}
	return s, nil
}

// add counts a message's fields, nested ones included. It fails at a limit, or at what does not parse.
func (s *scales) add(message protoreflect.MessageDescriptor, raw []byte, depth int) bool {
	if depth == 0 {
		return false
	}
	for len(raw) > 0 {
		number, kind, n := protowire.ConsumeTag(raw)
		if n < 0 || kind == protowire.StartGroupType {
			return false
		}
		raw = raw[n:]
		if n = protowire.ConsumeFieldValue(number, kind, raw); n < 0 {
			return false
		}
		switch field := message.Fields().ByNumber(number); {
		case field == nil:
			s.newer = true
		case field.Enum() != nil && kind == protowire.VarintType:
			value, _ := protowire.ConsumeVarint(raw)
			s.newer = s.newer || field.Enum().Values().ByNumber(protoreflect.EnumNumber(value)) == nil
		case kind != protowire.BytesType:
			// In a map's entry the decoder would take the number for a length, and read on into what follows.
			if field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind {
				return false
			}
		case field.Message() != nil:
			if value, _ := protowire.ConsumeBytes(raw); !s.add(field.Message(), value, depth-1) {
				return false
			}
		case field.IsPacked():
			s.fields += n/packedPerField + 1
		}
		if raw, s.fields = raw[n:], s.fields+1; s.fields > maxRequestFields {
			return false
		}
	}
	return true
}

// packedPerField is how many bytes of packed numbers count as a field. Each may decode to eight.
const packedPerField = fieldBytes / 8
