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

// weigh returns how much memory decoding a request may take, or refuses it.
func (r *Route) weigh(body []byte) (bytes int, _ error) {
	request, described := r.NewRequest().(proto.Message)
	if !described {
		return 0, nil
	}
	fields := countFields(request.ProtoReflect().Descriptor(), body, maxRequestDepth, maxRequestFields)
	if fields < 0 {
		return 0, vault.Errorf(vault.Invalid, "%s: the request is malformed, or has over %d fields or %d levels", r.Name, maxRequestFields, maxRequestDepth)
	}
	return fields * fieldBytes, nil
}

// countFields counts a message's fields, nested ones included. It stops with -1 at a limit, or at what does not parse.
func countFields(message protoreflect.MessageDescriptor, raw []byte, depth, most int) (count int) {
	if depth == 0 {
		return -1
	}
	for len(raw) > 0 {
		number, kind, n := protowire.ConsumeTag(raw)
		if n < 0 || kind == protowire.StartGroupType {
			return -1
		}
		raw = raw[n:]
		if n = protowire.ConsumeFieldValue(number, kind, raw); n < 0 {
			return -1
		}
		inner := 0
		if field := message.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			switch value, _ := protowire.ConsumeBytes(raw); {
			case field.Message() != nil:
				inner = countFields(field.Message(), value, depth-1, most-count)
			case field.IsPacked():
				inner = len(value)/packedPerField + 1
			}
		}
		if raw, count = raw[n:], count+1+inner; inner < 0 || count > most {
			return -1
		}
	}
	return count
}

// packedPerField is how many bytes of packed numbers count as a field. Each may decode to eight.
const packedPerField = fieldBytes / 8
