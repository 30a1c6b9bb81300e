package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// mostOptionBytes is ample, since a name has at most 4,096 bytes.
	mostOptionBytes = 64 << 10
	// allocationID is this server's number for allocationContext.
	allocationID      = 1
	preferredBytes    = 4096
	exportNamePadding = 124
	exportFlags       = exportHasFlags | exportReadOnly | exportMultiConn
)

var errAborted = errors.New("the client ended the handshake")

// pack joins messages, numbers of fixed size and byte slices.
func pack(parts ...any) (packed []byte) {
	for _, part := range parts {
		var err error
		if packed, err = binary.Append(packed, binary.BigEndian, part); err != nil {
			panic(err) // only for a type of no fixed size
		}
	}
	return packed
}

func (c *connection) receive(message any) error { return binary.Read(c.in, binary.BigEndian, message) }

// handshake returns nil once transmission begins.
func (c *connection) handshake() error {
	if _, err := c.conn.Write(pack(greeting{greetingMagic, optionMagic, flagFixedNewstyle | flagNoZeroes})); err != nil {
		return err
	}
	if err := c.receive(&c.clientFlags); err != nil {
		return err
	}
	if c.clientFlags&^(flagFixedNewstyle|flagNoZeroes) != 0 {
		return fmt.Errorf("the client's flags %#x are unknown", c.clientFlags)
	}
	for {
		var header optionHeader
		if err := c.receive(&header); err != nil {
			return err
		}
		if header.Magic != optionMagic || header.Length > mostOptionBytes {
			return errors.New("the client sent a malformed option")
		}
		data := make([]byte, header.Length)
		if _, err := io.ReadFull(c.in, data); err != nil {
			return err
		}
		replies, done, refusal := c.answer(header.Option, data)
		if _, err := c.conn.Write(replies); done || err != nil || refusal != nil {
			return errors.Join(refusal, err)
		}
	}
}

func optionReply(option, kind uint32, parts ...any) []byte {
	data := pack(parts...)
	return pack(optionReplyHeader{optionReplyMagic, option, kind, uint32(len(data))}, data)
}

// answer returns the replies to an option, and whether transmission follows them. An error ends the connection.
func (c *connection) answer(option uint32, data fields) (replies []byte, done bool, err error) {
	ack, info := optionReply(option, repAck), exportInfo{uint64(c.Export.Size()), exportFlags}
	switch option {
	case optExportName:
		if !c.serves(data) {
			return nil, false, fmt.Errorf("the client asked for the unknown export %q", []byte(data))
		}
		if c.clientFlags&flagNoZeroes != 0 {
			return pack(info), true, nil
		}
		return pack(info, [exportNamePadding]byte{}), true, nil
	case optAbort:
		return ack, false, errAborted
	case optList:
		if len(data) == 0 {
			return append(optionReply(option, repServer, uint32(len(c.Name)), []byte(c.Name)), ack...), false, nil
		}
	case optStructuredReply:
		if len(data) == 0 {
			c.structured = true
			return ack, false, nil
		}
	case optInfo, optGo:
		name, named := data.text()
		var wishes uint16
		counted := data.number(&wishes)
		if !named || !counted || len(data) != 2*int(wishes) {
			break
		}
		if !c.serves(name) {
			return optionReply(option, repUnknown, []byte("no such export")), false, nil
		}
		sizes := optionReply(option, repInfo, uint16(infoBlockSize), blockSizes{1, preferredBytes, mostPayload})
		return slices.Concat(optionReply(option, repInfo, uint16(infoExport), info), sizes, ack), option == optGo, nil
	case optListMetaContext, optSetMetaContext:
		return c.answerContexts(option, data), false, nil
	default:
		return optionReply(option, repUnsupported), false, nil
	}
	return optionReply(option, repInvalid), false, nil
}

func (c *connection) answerContexts(option uint32, data fields) []byte {
	listing := option == optListMetaContext
	if !listing {
		c.allocation = false
	}
	name, valid := data.text()
	var queries uint32
	valid = valid && data.number(&queries)
	matched := listing && queries == 0
	for ; valid && queries > 0; queries-- {
		var query []byte
		query, valid = data.text()
		matched = matched || string(query) == allocationContext || listing && string(query) == "base:"
	}
	switch {
	case !valid || len(data) > 0 || !listing && !c.structured:
		return optionReply(option, repInvalid)
	case !c.serves(name):
		return optionReply(option, repUnknown)
	case !matched:
		return optionReply(option, repAck)
	}
	var id uint32 // a listing gives none
	if !listing {
		c.allocation, id = true, allocationID
	}
	return append(optionReply(option, repMetaContext, id, []byte(allocationContext)), optionReply(option, repAck)...)
}

func (c *connection) serves(name []byte) bool { return len(name) == 0 || string(name) == c.Name }

// fields is what is left to read of an option.
type fields []byte

func (f *fields) number(into any) (ok bool) {
	n, err := binary.Decode(*f, binary.BigEndian, into)
	*f = (*f)[n:]
	return err == nil
}

// text reads a 32-bit length, and that many bytes.
func (f *fields) text() (text []byte, ok bool) {
	var length uint32
	if ok = f.number(&length); !ok || uint64(length) > uint64(len(*f)) {
		return nil, false
	}
	text, *f = (*f)[:length], (*f)[length:]
	return text, true
}
