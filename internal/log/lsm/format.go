package lsm

import (
	"encoding/binary"
	"errors"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Point says how far the state has come, and is stored with it.
type Point struct {
	Index, Term uint64 // of the last log entry applied
	Note        []byte // the owner's own record
}

// Format says how a store's keys and Point lie in Pebble.
type Format struct {
	// Space is the first byte of every key in a new store. PointKey starts with another.
	Space    byte
	PointKey string
	Encode   func(space byte, at Point) []byte
	// Decode returns an Invalid error for what a newer release wrote.
	Decode func(raw []byte) (space byte, at Point, err error)
}

// The format of a replica, which docs/formats/cell.md describes.
const (
	replicaVersion = 1
	pointBytes     = 18
	firstSpace     = 1
	secondSpace    = 2
)

// replicaFormat is the only one with a second space, for a Stage.
var replicaFormat = Format{
	Space: firstSpace, PointKey: "\x00point",
	Encode: func(space byte, at Point) []byte {
		raw := binary.BigEndian.AppendUint64([]byte{replicaVersion, space}, at.Index)
		return append(binary.BigEndian.AppendUint64(raw, at.Term), at.Note...)
	},
	Decode: func(raw []byte) (space byte, at Point, err error) {
		if len(raw) > 0 && raw[0] > replicaVersion {
			return 0, at, vault.Errorf(vault.Invalid, "it has format %d and this program reads %d: run a newer Lockvault", raw[0], replicaVersion)
		}
		if len(raw) < pointBytes || raw[1] != firstSpace && raw[1] != secondSpace {
			return 0, at, errors.New("its applied index is malformed")
		}
		return raw[1], Point{binary.BigEndian.Uint64(raw[2:]), binary.BigEndian.Uint64(raw[10:]), raw[pointBytes:]}, nil
	},
}

func otherSpace(space byte) byte { return firstSpace + secondSpace - space }

func diskKey(space byte, key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), space), key...)
}
