package buf

import (
	"reflect"

	"golang.org/x/sys/unix"
)

// advise covers every huge page that bytes has a share in. What else lies in them is
// the heap's too, and the advice changes no contents. A refusal only costs speed.
func advise(bytes []byte) {
	at := reflect.ValueOf(bytes).Pointer()
	start, end := at&^(pageBytes-1), (at+uintptr(len(bytes))+pageBytes-1)&^(pageBytes-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
