package nbd

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"net/url"
	"strings"
	"time"
)

const (
	defaultPort = "10809"
	// bitmapContext is followed by the name of one of QEMU's dirty bitmaps.
	bitmapContext = "qemu:dirty-bitmap:"
	stateDirty    = 1 << 0
	// mostAlignment is the largest least block size that the protocol allows.
	mostAlignment = 64 << 10
)

// ErrAddress is the error of an address that Dial does not take.
var ErrAddress = errors.New("an NBD address reads nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH, and TLS is not supported")

var errMalformed = errors.New("the NBD server sent a malformed reply")

// IsAddress reports whether a name is meant as an NBD address, and not as a path. That goes for QEMU's nbd:HOST:PORT too, which Dial refuses.
func IsAddress(name string) bool {
	name = strings.ToLower(name)
	scheme, _, found := strings.Cut(name, "://")
	return found && strings.HasPrefix(scheme, "nbd") || strings.HasPrefix(name, "nbd:") ||
		strings.HasPrefix(name, "nbd+unix:") || strings.HasPrefix(name, "nbd+tcp:")
}

func parseAddress(text string) (network, address, export string, err error) {
	u, err := url.Parse(text)
	if err != nil {
		return "", "", "", ErrAddress
	}
	u.RawQuery = strings.ReplaceAll(u.RawQuery, "+", "%2B") // it stands for a space only in forms
	export, socket := strings.TrimPrefix(u.Path, "/"), u.Query().Get("socket")
	switch {
	case u.Scheme == "nbd" && u.Hostname() != "":
		return "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), defaultPort)), export, nil
	case u.Scheme == "nbd+unix" && u.Host == "" && socket != "":
		return "unix", socket, export, nil
	}
	return "", "", "", ErrAddress
}

// Dial opens an export, until Close or the end of ctx. It also asks for a dirty bitmap, if one is named.
func Dial(ctx context.Context, uri, bitmap string) (*Client, error) {
	network, address, export, err := parseAddress(uri)
	if err != nil {
		return nil, err
	}
	conn, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return newClient(ctx, conn, export, bitmap)
}

func newClient(ctx context.Context, conn net.Conn, export, bitmap string) (*Client, error) {
	c := &Client{
		conn: conn, out: conn, in: bufio.NewReader(conn), name: export, sizes: blockSizes{Least: 1, Most: mostPayload},
		contexts: map[string]uint32{}, bitmap: bitmapContext + bitmap, calls: map[uint64]*call{},
	}
	c.ctx, c.stop = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() { _ = conn.Close() })
	timer := time.AfterFunc(handshakeTimeout, func() { c.stop(errSilent) })
	defer timer.Stop()
	if err := c.handshake(export, bitmap != ""); err != nil {
		c.stop(err)
		return nil, context.Cause(c.ctx)
	}
	go c.receiveAll()
	return c, nil
}

func (c *Client) receive(message any) error { return binary.Read(c.in, binary.BigEndian, message) }

func counted(text string) []byte { return pack(uint32(len(text)), []byte(text)) }

func (c *Client) handshake(export string, withBitmap bool) error {
	var hello greeting
	if err := c.receive(&hello); err != nil {
		return err
	}
	if hello.Magic != greetingMagic || hello.OptionMagic != optionMagic || hello.Flags&flagFixedNewstyle == 0 {
		return errors.New("the server does not speak NBD's fixed newstyle handshake")
	}
	if _, err := c.conn.Write(pack(uint32(flagFixedNewstyle))); err != nil {
		return err
	}
	// A server that refuses these reports no zeros and no changes.
	err := c.ask(optStructuredReply, nil)
	if err == nil && withBitmap {
		err = c.ask(optSetMetaContext, pack(counted(export), uint32(2), counted(allocationContext), counted(c.bitmap)))
	} else if err == nil {
		err = c.ask(optSetMetaContext, pack(counted(export), uint32(1), counted(allocationContext)))
	}
	if _, refused := errors.AsType[refusal](err); refused {
		clear(c.contexts)
	} else if err != nil {
		return err
	}
	if err := c.ask(optGo, pack(counted(export), uint16(1), uint16(infoBlockSize))); err != nil {
		return err
	}
	least := c.sizes.Least
	if c.info.Flags&exportHasFlags == 0 || c.Size() < 0 || bits.OnesCount32(least) != 1 || least > min(mostAlignment, c.sizes.Most) {
		return errMalformed
	}
	c.sizes.Most = min(c.sizes.Most, mostPayload) &^ (least - 1)
	return nil
}

// refusal is a server's error in reply to an option.
type refusal string

func (r refusal) Error() string { return "the NBD server refused: " + string(r) }

// ask sends an option, and takes in the replies up to the last.
func (c *Client) ask(option uint32, data []byte) error {
	if _, err := c.conn.Write(pack(optionHeader{optionMagic, option, uint32(len(data))}, data)); err != nil {
		return err
	}
	for {
		var header optionReplyHeader
		if err := c.receive(&header); err != nil {
			return err
		}
		if header.Magic != optionReplyMagic || header.Option != option || header.Length > mostOptionBytes {
			return errMalformed
		}
		reply := make(fields, header.Length)
		switch _, err := io.ReadFull(c.in, reply); {
		case err != nil || header.Type == repAck:
			return err
		case header.Type >= repUnsupported:
			return refusal(fmt.Sprintf("%q (error %d)", []byte(reply), header.Type-repUnsupported+1))
		case !c.learn(header.Type, reply):
			return errMalformed
		}
	}
}

func (c *Client) learn(kind uint32, reply fields) (valid bool) {
	if kind == repMetaContext {
		var id uint32
		valid = reply.number(&id)
		c.contexts[string(reply)] = id
		return valid
	}
	var about uint16
	switch valid = kind == repInfo && reply.number(&about); {
	case valid && about == infoExport:
		return reply.number(&c.info)
	case valid && about == infoBlockSize:
		return reply.number(&c.sizes)
	}
	return valid
}
