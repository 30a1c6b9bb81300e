package status

import (
	"io/fs"
	"time"
)

// ProcessorTime is not measured on Windows, where only clients are supported.
func ProcessorTime() time.Duration { return 0 }

func heldBytes(info fs.FileInfo) uint64 { return uint64(info.Size()) }
