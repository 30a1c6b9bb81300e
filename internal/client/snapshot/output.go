package snapshot

import (
	"io"
	"os"
)

// Output returns a writer that passes bytes on to w only while a lease runs. If w is a pipe, a socket or a terminal,
// it waits for room first and checks the lease afterwards, so no write is left waiting while an erasure is acknowledged.
func (s *Snapshot) Output(w io.Writer) io.Writer {
	out := &output{snapshot: s, write: w.Write}
	if file, ok := w.(*os.File); ok {
		if info, err := file.Stat(); err == nil && !info.Mode().IsRegular() {
			out.wait, out.write = withoutBlocking(file)
		}
	}
	return out
}

type output struct {
	snapshot *Snapshot
	// wait, if set, reports within a short time whether there is room. write may then take only some bytes, or none.
	wait  func() bool
	write func([]byte) (int, error)
}

func (o *output) Write(data []byte) (done int, err error) {
	for err == nil && done < len(data) {
		ready := o.wait == nil || o.wait()
		if err = o.snapshot.EnsureLease(); err == nil && ready {
			var n int
			if n, err = o.write(data[done:]); o.wait == nil {
				return n, err
			}
			done += n
		}
	}
	return done, err
}
