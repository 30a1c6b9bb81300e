package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// The host's counters are read every theftGap, and each reading leaves theftMemory of the earlier ones: a mean over about 20 s.
	theftGap    = 4 * time.Second
	theftMemory = 0.8
)

// watchTheft follows the thousandths of the processor time that this machine wants and its hypervisor gives to others.
// That stays 0 on a real machine, and where the kernel does not tell.
func watchTheft(ctx context.Context) func() uint32 {
	var share atomic.Uint32
	go func() {
		var last procfs.CPUStat
		var stolen, wanted float64
		for first := true; first || pace.Sleep(ctx, theftGap); first = false {
			now, err := hostTimes()
			if err != nil {
				return
			}
			if !first {
				stolen = stolen*theftMemory + now.Steal - last.Steal
				wanted = wanted*theftMemory + wantedOf(now) - wantedOf(last)
				share.Store(uint32(1000 * max(stolen, 0) / max(wanted, 1)))
			}
			last = now
		}
	}()
	return share.Load
}

func hostTimes() (procfs.CPUStat, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	stat, err := proc.Stat()
	return stat.CPUTotal, err
}

// stolenOfAll returns zeros where the kernel does not tell.
func stolenOfAll() (stolen, all float64) {
	now, _ := hostTimes()
	return now.Steal, wantedOf(now) + now.Idle + now.Iowait
}

func wantedOf(s procfs.CPUStat) float64 {
	return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ + s.Steal
}

// stolen is what the node tells its cell's log of that.
func (n *node) stolen() uint32 {
	if n.host.Stolen == nil || n.peers.Map().Level() < vault.LineLevel {
		return 0
	}
	return n.host.Stolen()
}
