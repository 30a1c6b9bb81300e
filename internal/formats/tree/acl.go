package tree

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The extended attributes that Linux keeps ACLs in.
const (
	AccessACL  = "system.posix_acl_access"
	DefaultACL = "system.posix_acl_default"
)

// IsACL reports whether an attribute holds one.
func (x Xattr) IsACL() bool { return x.Name == AccessACL || x.Name == DefaultACL }

// IsACLCopy reports whether an attribute is one under which XFS shows root an ACL a second time.
// To set it would replace the ACL, so it is never saved or restored.
func (x Xattr) IsACLCopy() bool {
	return x.Name == "trusted.SGI_ACL_FILE" || x.Name == "trusted.SGI_ACL_DEFAULT"
}

// Linux's form of an ACL is a version, then for each entry a tag (2 bytes), permissions (2) and an ID (4).
const (
	aclVersion    = "\x02\x00\x00\x00"
	aclEntryBytes = 8
	aclNamedUser  = 0x02
	aclNamedGroup = 0x08
)

var aclTags = map[uint16]string{0x01: "user", aclNamedUser: "user", 0x04: "group", aclNamedGroup: "group", 0x10: "mask", 0x20: "other"}

// ACLText turns an ACL into lines such as "user:77:r--", and reports whether it was well formed.
func ACLText(value string) (text string, ok bool) {
	return NamedACLText(value, func(bool, uint32) string { return "" })
}

// NamedACLText has lines such as "user:ana:r--:77" for the accounts that have a name.
func NamedACLText(value string, nameOf func(group bool, id uint32) string) (text string, ok bool) {
	if len(value)%aclEntryBytes != len(aclVersion) || value[:len(aclVersion)] != aclVersion {
		return "", false
	}
	var lines []byte
	for entry := range slices.Chunk([]byte(value[len(aclVersion):]), aclEntryBytes) {
		tag := binary.LittleEndian.Uint16(entry)
		if aclTags[tag] == "" {
			return "", false
		}
		lines = append(append(lines, aclTags[tag]...), ':')
		var account, after string
		if id := binary.LittleEndian.Uint32(entry[4:]); tag == aclNamedUser || tag == aclNamedGroup {
			account = strconv.FormatUint(uint64(id), 10)
			if name := nameOf(tag == aclNamedGroup, id); strings.Trim(name, "0123456789") != "" { // or it would read as a number
				account, after = quoteInACL(name), ":"+account
			}
		}
		lines = fmt.Appendf(lines, "%s:%c%c%c%s\n", account, "-r"[entry[2]>>2&1], "-w"[entry[2]>>1&1], "-x"[entry[2]&1], after)
	}
	return string(lines), true
}

func quoteInACL(name string) string {
	var quoted []byte
	for _, c := range []byte(name) {
		if c <= ' ' || strings.IndexByte(`:,#\`, c) >= 0 {
			quoted = fmt.Appendf(quoted, `\%03o`, c)
		} else {
			quoted = append(quoted, c)
		}
	}
	return string(quoted)
}

// RenumberACL replaces the number of each user and group that an ACL names.
func RenumberACL(value string, number func(group bool, id uint32) uint32) string {
	if _, ok := ACLText(value); !ok {
		return value
	}
	raw := []byte(value)
	for entry := range slices.Chunk(raw[len(aclVersion):], aclEntryBytes) {
		if tag := binary.LittleEndian.Uint16(entry); tag == aclNamedUser || tag == aclNamedGroup {
			binary.LittleEndian.PutUint32(entry[4:], number(tag == aclNamedGroup, binary.LittleEndian.Uint32(entry[4:])))
		}
	}
	return string(raw)
}
