package shard

import (
	"os"

	"golang.org/x/sys/unix"
)

// trialDirect writes cold shards past the page cache. It is off since it gains little: see journal/cost-of-a-byte.md.
var trialDirect = os.Getenv("TRIAL_DIRECT") != ""

const directBlock, stageBytes = 4096, 4 << 20

// stage is aligned memory. Only the bulk lane's one commit uses it.
var stage []byte

func (w *writer) writeDirect(data []byte, offset int64) (err error) {
	if stage == nil {
		if stage, err = unix.Mmap(-1, 0, stageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
			return err
		}
		_ = unix.Madvise(stage, unix.MADV_HUGEPAGE)
	}
	head := int(-offset & (directBlock - 1))
	middle := copy(stage, data[head:][:(len(data)-head)&^(directBlock-1)])
	for i, part := range [][]byte{data[:head], stage[:middle], data[head+middle:]} {
		if _, err := unix.FcntlInt(w.file.Fd(), unix.F_SETFL, i%2*unix.O_DIRECT); err != nil {
			return err
		}
		if _, err := w.file.Write(part); err != nil {
			return err
		}
	}
	return nil
}
