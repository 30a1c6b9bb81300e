package buf

import "reflect"

// BlockBytes is the alignment of a direct write, in the file and in memory.
const BlockBytes = 4096

// Aligned drops the first bytes, so that the rest begins with a block.
func Aligned(bytes []byte) []byte { return bytes[-reflect.ValueOf(bytes).Pointer()%BlockBytes:] }
