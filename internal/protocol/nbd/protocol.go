// Package nbd speaks the Network Block Device protocol: its fixed newstyle handshake,
// simple and structured replies, and block status. All numbers are big-endian.
//
// A connection has two phases. In the handshake the client sends options, and the server answers each:
//
//	server: greeting          client: flags
//	client: StructuredReply   server: Ack
//	client: SetMetaContext    server: MetaContext "base:allocation", Ack
//	client: Go                server: Info with the size, Ack
//
// In transmission the client sends requests, and the server answers them in any order, each by its cookie.
//
// This file has the messages, which either side can read and write with encoding/binary.
package nbd

const (
	greetingMagic        = 0x4e42444d41474943 // "NBDMAGIC"
	optionMagic          = 0x49484156454f5054 // "IHAVEOPT"
	optionReplyMagic     = 0x3e889045565a9
	requestMagic         = 0x25609513
	simpleReplyMagic     = 0x67446698
	structuredReplyMagic = 0x668e33ef
)

// Flags of the handshake, for both sides.
const (
	flagFixedNewstyle = 1 << 0
	flagNoZeroes      = 1 << 1
)

// Options.
const (
	optExportName      = 1
	optAbort           = 2
	optList            = 3
	optInfo            = 6
	optGo              = 7
	optStructuredReply = 8
	optListMetaContext = 9
	optSetMetaContext  = 10
)

// Replies to options.
const (
	repAck         = 1
	repServer      = 2
	repInfo        = 3
	repMetaContext = 4
	repUnsupported = 1<<31 + 1
	repInvalid     = 1<<31 + 3
	repUnknown     = 1<<31 + 6
)

// Kinds of repInfo.
const (
	infoExport    = 0
	infoBlockSize = 3
)

// Flags of an export.
const (
	exportHasFlags    = 1 << 0
	exportReadOnly    = 1 << 1
	exportFlush       = 1 << 2
	exportWriteZeroes = 1 << 6
	exportMultiConn   = 1 << 8
)

// Commands, and their flag that asks for only one extent.
const (
	cmdRead        = 0
	cmdWrite       = 1
	cmdDisconnect  = 2
	cmdFlush       = 3
	cmdTrim        = 4
	cmdWriteZeroes = 6
	cmdBlockStatus = 7

	cmdFlagOne = 1 << 3
)

// Types of structured reply, and the flag of a request's last.
const (
	replyNone        = 0
	replyData        = 1
	replyHole        = 2
	replyBlockStatus = 5
	replyError       = 1<<15 + 1

	replyFlagDone = 1 << 0
)

// Errors. The numbers are the protocol's own, on every system.
const (
	errPermission = 1
	errIO         = 5
	errInvalid    = 22
	errNoSpace    = 28
)

// The metadata context that tells where holes are, and its states.
const (
	allocationContext = "base:allocation"
	stateHole         = 1 << 0
	stateZero         = 1 << 1
)

// mostPayload is the longest read or write that every peer must accept, and the longest that this one does.
const mostPayload = 32 << 20

type greeting struct {
	Magic, OptionMagic uint64
	Flags              uint16
}

// optionHeader is followed by Length bytes, as is optionReplyHeader.
type optionHeader struct {
	Magic          uint64
	Option, Length uint32
}

type optionReplyHeader struct {
	Magic                uint64
	Option, Type, Length uint32
}

type exportInfo struct {
	Size  uint64
	Flags uint16
}

type blockSizes struct{ Least, Preferred, Most uint32 }

// request is followed by Length bytes if it is a write.
type request struct {
	Magic          uint32
	Flags, Command uint16
	Cookie, Offset uint64
	Length         uint32
}

// simpleReply is followed by the data of a read that succeeded.
type simpleReply struct {
	Magic, Error uint32
	Cookie       uint64
}

// structuredReply is followed by Length bytes.
type structuredReply struct {
	Magic       uint32
	Flags, Type uint16
	Cookie      uint64
	Length      uint32
}

// extentStatus is one item of a replyBlockStatus.
type extentStatus struct{ Length, State uint32 }
