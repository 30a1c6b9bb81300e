//go:build unix

package devnode

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
)

const (
	mutexSampling = 16      // one contended lock in this many
	blockSampling = 100_000 // one sample for this many nanoseconds blocked
)

// profiler writes NAME.prof files into a node's folder.
type profiler struct {
	dir string
	cpu *os.File // open while recording
}

func (p *profiler) set(on bool) (err error) {
	if on == (p.cpu != nil) {
		return nil
	}
	if on {
		if p.cpu, err = p.create("cpu"); err != nil {
			return err
		}
		runtime.SetMutexProfileFraction(mutexSampling)
		runtime.SetBlockProfileRate(blockSampling)
		return pprof.StartCPUProfile(p.cpu)
	}
	pprof.StopCPUProfile()
	runtime.SetMutexProfileFraction(0)
	runtime.SetBlockProfileRate(0)
	err, p.cpu = p.cpu.Close(), nil
	runtime.GC() // the heap profile is as of the last collection
	for _, name := range []string{"heap", "mutex", "block", "goroutine"} {
		file, failed := p.create(name)
		if failed != nil {
			return failed
		}
		err = errors.Join(err, pprof.Lookup(name).WriteTo(file, 0), file.Close())
	}
	return err
}

func (p *profiler) create(name string) (*os.File, error) {
	return os.Create(filepath.Join(p.dir, name+".prof"))
}
