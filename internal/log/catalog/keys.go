package catalog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// table is the second byte of a key. docs/formats/catalog.md gives each one's layout.
type table byte

const (
	auditTable      table = 'a'
	copiedTable     table = 'A'
	backupTable     table = 'b'
	dueTable        table = 'd'
	fenceTable      table = 'e'
	groupTable      table = 'f'
	cutOffTable     table = 'z'
	doubtTable      table = 'D'
	leavingTable    table = 'V'
	heldBackTable   table = 'H'
	lossTable       table = 'g'
	headTable       table = 'h'
	intentTable     table = 'i'
	checkpointTable table = 'k'
	holdsTable      table = 'l'
	metaTable       table = 'm'
	nonceTable      table = 'n'
	orderTable      table = 'o'
	stageTable      table = 'p'
	verdictTable    table = 'q'
	rootTable       table = 'r'
	linkTable       table = 'c'
	sourceTable     table = 's'
	tickTable       table = 't'
	uploadTable     table = 'u'
	leftoverTable   table = 'w'
	retiredTable    table = 'x'
	lingerTable     table = 'y'
	lostKeyTable    table = 'K'
)

// Uses says how the large tables are read.
func Uses() []rsm.Use {
	return []rsm.Use{
		{Prefix: dueTable.key(), ScanOnly: true},
		{Prefix: orderTable.key(), ScanOnly: true},
		{Prefix: sourceTable.key(), ScanOnly: true},
		{Prefix: seriesTable.key(), ScanOnly: true},
		{Prefix: nameTable.key(), ScanOnly: true},
		{Prefix: dependentTable.key(), ScanOnly: true},
		{Prefix: looseTable.key(), ScanOnly: true},
		{Prefix: linkTable.key(), ScanOnly: true},
		{Prefix: auditTable.key(), SeldomAbsent: true},
		{Prefix: rootTable.key(), SeldomAbsent: true, GrowsAfter: 4},
	}
}

const (
	prefixSize = 2
	idSize     = len(vault.BackupID{})
	usualKey   = 64

	positionSize = 8 + idSize
)

// present is the value of a key that needs none.
var present = []byte{1}

// key is built by appending, so a key that is extended twice must be built twice.
type key []byte

func (t table) key() key { return t.after(make([]byte, 0, usualKey)) }

func (t table) after(space []byte) key { return append(space, byte(rsm.Catalog), byte(t)) }

func (k key) id(id vault.BackupID) key { return append(k, id[:]...) }
func (k key) u32(n uint32) key         { return binary.BigEndian.AppendUint32(k, n) }
func (k key) u64(n uint64) key         { return binary.BigEndian.AppendUint64(k, n) }

// name ends with a zero byte, which no source name holds.
func (k key) name(source string) key { return append(append(k, source...), 0) }

func idAtEnd(raw []byte) vault.BackupID { return vault.BackupID(raw[len(raw)-idSize:]) }

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// numberIn reads what number wrote, and gives 0 for an absent value.
func numberIn(raw []byte) uint64 {
	if len(raw) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(raw)
}

func encode(m wire.Message) []byte { return encodeAfter(nil, m) }

func encodeAfter(header []byte, m wire.Message) []byte {
	raw := make([]byte, len(header)+m.SizeVT())
	mustEncode(m.MarshalToSizedBufferVT(raw[copy(raw, header):]))
	return raw
}

func mustEncode(_ int, err error) {
	if err != nil {
		panic(err) // the buffer has the size that the message asked for
	}
}

type record[T any] interface {
	*T
	wire.Message
}

// decode reads a stored record, which then borrows raw. It gives nil for nil.
func decode[T any, P record[T]](raw []byte) *T {
	if raw == nil {
		return nil
	}
	m := new(T)
	mustDecode(P(m).UnmarshalVTUnsafe(raw))
	return m
}

// fieldsOf yields the fields of a stored record without decoding them, each as it follows its tag.
func fieldsOf(raw []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for len(raw) > 0 {
			number, size := shortField(raw)
			if size == 0 {
				number, _, size = protowire.ConsumeField(raw)
			}
			if size < 0 {
				mustDecode(protowire.ParseError(size))
			}
			if !yield(number, raw[protowire.SizeTag(number):size]) {
				return
			}
			raw = raw[size:]
		}
	}
}

// shortField is protowire.ConsumeField, inlined, for the usual field: a tag of one byte, and a number or a length of one. It gives 0 for any other.
func shortField(raw []byte) (_ protowire.Number, size int) {
	if len(raw) < 2 || raw[0]|raw[1] >= 0x80 {
		return 0, 0
	}
	switch kind := protowire.Type(raw[0] & 7); {
	case kind == protowire.VarintType:
		size = 2
	case kind == protowire.BytesType && 2+int(raw[1]) <= len(raw):
		size = 2 + int(raw[1])
	}
	return protowire.Number(raw[0] >> 3), size
}

func mustDecode(err error) {
	if err != nil {
		// The store checks its own blocks, so this is a bug, and the node must not go on.
		panic(fmt.Sprintf("catalog: a stored record is malformed: %v", err))
	}
}

// values copies out the values under a prefix.
func values(r rsm.Reader, prefix key) (all [][]byte) {
	for _, value := range rsm.ScanPrefix(r, prefix) {
		all = append(all, slices.Clone(value))
	}
	return all
}

func deletePrefix(w rsm.Writer, prefix key) {
	var doomed [][]byte
	for k := range rsm.ScanPrefix(w, prefix) {
		doomed = append(doomed, slices.Clone(k))
	}
	for _, k := range doomed {
		w.Delete(k)
	}
}
