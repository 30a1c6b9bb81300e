package source

import (
	"errors"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// LacksKey reports whether some names that an open folder has listed are scrambled.
func LacksKey(folder int, names []string) bool {
	if !MayBeScrambled(names...) {
		return false
	}
	encrypted, status := handle(folder).key()
	return encrypted && status != unix.FSCRYPT_KEY_STATUS_PRESENT && !handle(folder).opensAFile(names)
}

// plainNames is names, or ErrNoKey.
func (h handle) plainNames() ([]string, error) {
	names, err := h.names()
	if err != nil || !MayBeScrambled(names...) {
		return names, err
	}
	switch encrypted, status := h.key(); {
	case status == unix.FSCRYPT_KEY_STATUS_PRESENT: // perhaps only since the listing
		return h.namesAgain()
	case encrypted && !h.opensAFile(names):
		return nil, ErrNoKey
	}
	return names, nil
}

func (h handle) namesAgain() ([]string, error) {
	again, err := h.openat(".", unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer again.Close()
	return again.names()
}

// scrambledTargetPrefix is the folder hash, always zero for a link, with which Linux has begun scrambled targets since 5.6.
const scrambledTargetPrefix = "AAAAAAAAAA"

// plainTarget is target, or ErrNoKey. A folder that was open when its key was removed lists plain names, but its links are scrambled.
func (h handle) plainTarget(name string) (string, error) {
	target, err := h.target(name)
	if err != nil || !MayBeScrambled(target) {
		return target, err
	}
	switch encrypted, status := h.key(); {
	case status == unix.FSCRYPT_KEY_STATUS_PRESENT: // perhaps only since the reading
		return h.target(name)
	case status == unix.FSCRYPT_KEY_STATUS_INCOMPLETELY_REMOVED: // a file that is still in use would open, and prove nothing
		return "", ErrNoKey
	case encrypted && strings.HasPrefix(target, scrambledTargetPrefix): // keys are cached by inode, so another file proves nothing
		return "", ErrNoKey
	case encrypted:
		if names, _ := h.namesAgain(); !h.opensAFile(names) {
			return "", ErrNoKey
		}
	}
	return target, nil
}

// key asks a folder's volume, which does not know of the keys that older programs keep in a session's keyring.
func (h handle) key() (encrypted bool, keyStatus uint32) {
	var st unix.Statx_t
	if unix.Statx(int(h), "", unix.AT_EMPTY_PATH, 0, &st) != nil || st.Attributes&unix.STATX_ATTR_ENCRYPTED == 0 {
		return false, 0
	}
	policy, status := unix.FscryptGetPolicyExArg{}, unix.FscryptGetKeyStatusArg{}
	policy.Size = uint64(len(policy.Policy))
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(h), unix.FS_IOC_GET_ENCRYPTION_POLICY_EX, uintptr(unsafe.Pointer(&policy))); errno != 0 {
		return true, 0
	}
	status.Key_spec.Type = unix.FSCRYPT_KEY_SPEC_TYPE_IDENTIFIER
	name := policy.Policy[unsafe.Offsetof(unix.FscryptPolicyV2{}.Master_key_identifier):]
	if policy.Policy[0] == unix.FSCRYPT_POLICY_V1 {
		status.Key_spec.Type = unix.FSCRYPT_KEY_SPEC_TYPE_DESCRIPTOR
		name = policy.Policy[unsafe.Offsetof(unix.FscryptPolicyV1{}.Master_key_descriptor):]
	}
	copy(status.Key_spec.U[:], name)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(h), unix.FS_IOC_GET_ENCRYPTION_KEY_STATUS, uintptr(unsafe.Pointer(&status))); errno != 0 {
		return true, 0
	}
	return true, status.Status
}

// opensAFile looks among some of a folder's names, and under them, for proof that this process has the key.
func (h handle) opensAFile(names []string) bool {
	for _, name := range names {
		var n Node
		if h.lstat(name, &n) != nil || n.Kind != tree.File && n.Kind != tree.Dir {
			continue
		}
		child, err := h.open(name, &n, false)
		if errors.Is(err, unix.ENOKEY) {
			return false
		} else if err != nil {
			continue
		}
		proved := n.Kind == tree.File
		if !proved {
			below, _ := child.names() // those that it lacks prove nothing
			proved = child.opensAFile(below)
		}
		if child.Close(); proved {
			return true
		}
	}
	return false
}
