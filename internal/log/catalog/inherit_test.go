package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Each field of a Backup is in one of these lists.
var (
	inheritedFields = []protoreflect.Name{
		"source", "created", "order", "incomplete", "keep", "open_ended", "shrunk_from", "churn", "timing", "series",
		"independent", "unparked", "clashes", "tracked", "compared_with", "placing", "rejudged", "suspect", "strand",
		"filters", "read_filters", "read_series", "gaps", "lacks", "has_mounts", "job", "series_rest", "named_day", "identified", "once", "place", "doubtful", "imported",
		"filed_by_date",
	}
	droppedFields = []protoreflect.Name{
		// The copy has its own contents.
		"id", "logical_bytes", "files", "sealed_manifest", "wraps", "charge", "name_tag", "indexed", "name_hash", "object", "replaces",
		// Only a backup whose locks and holds have ended is redacted.
		"lock", "locked_by", "holds", "released", "parking",
		// A redaction is no second import for the audit trail.
		"imported_by",
		// The log keeps these for each ID.
		"replaced_by", "history", "reinstated", "sequence", "last_refusal", "generation", "root_index", "root_parts",
		"damaged", "fresh_secret", "revision", "unconfirmed", "gone", "made", "adopted_at",
	}
)

// filled returns a record in which every field is set.
func filled() *Backup {
	b := new(Backup)
	message := b.ProtoReflect()
	for i := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(i); {
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Message() != nil:
			message.Mutable(field)
		default:
			message.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.BoolKind: true, protoreflect.StringKind: "a", protoreflect.BytesKind: []byte("a"), protoreflect.Int64Kind: int64(1),
				protoreflect.Uint64Kind: uint64(1), protoreflect.Fixed64Kind: uint64(1), protoreflect.Uint32Kind: uint32(1), protoreflect.Fixed32Kind: uint32(1),
			}[field.Kind()]))
		}
	}
	return b
}

func TestR17_ARedactedCopyInheritsEachFieldThatItIsNotKnownToDrop(t *testing.T) {
	copied := filled().RedactedAs(new(Backup)).shared().ProtoReflect()
	for i := range copied.Descriptor().Fields().Len() {
		field := copied.Descriptor().Fields().Get(i)
		inherited := slices.Contains(inheritedFields, field.Name())
		assert.NotEqual(t, inherited, slices.Contains(droppedFields, field.Name()), "%s must be in one of the lists", field.Name())
		assert.Equal(t, inherited, copied.Has(field), field.Name())
	}
}
