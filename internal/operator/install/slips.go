package install

import (
	"fmt"
	"net/netip"
	"strings"
)

// checkSpelling refuses a plan in which one host or rack would count as two, since shards
// that were meant to be apart would then fail together, and one whose hosts could not reach each other.
func (p *Plan) checkSpelling() error {
	hosts, shortNames := map[string]disk{}, map[string]disk{}
	var loopback, other *disk
	for _, s := range p.sites {
		racks, placed := map[string]disk{}, map[string]disk{}
		for _, d := range s.disks {
			host := d.host
			ip, notIP := netip.ParseAddr(host)
			if notIP == nil {
				host = ip.Unmap().String()
			} else if short, _, long := strings.Cut(host, "."); long {
				shortNames[short] = d
			}
			if first, seen := hosts[host]; seen && first.host != d.host {
				return respelt("host", d.host, d.line, first.host, first.line)
			}
			rack := strings.NewReplacer("-", "", "_", "").Replace(strings.ToLower(d.rack))
			if first, seen := racks[rack]; seen && first.rack != d.rack {
				return respelt("rack", d.rack, d.line, first.rack, first.line)
			}
			if first, seen := placed[host]; seen && first.rack != d.rack {
				return fmt.Errorf("line %d: host %s is in another rack on line %d", d.line, d.host, first.line)
			}
			hosts[host], racks[rack], placed[host] = d, d, d
			switch {
			case ip.IsLoopback() || host == "localhost":
				loopback = &d
			default:
				other = &d
			}
		}
	}
	for short, long := range shortNames {
		if d, seen := hosts[short]; seen {
			return respelt("host", d.host, d.line, long.host, long.line)
		}
	}
	if loopback != nil && other != nil {
		return fmt.Errorf("line %d: %s is not an address at which %s can reach this host", loopback.line, loopback.host, other.host)
	}
	return nil
}

func respelt(what, name string, line int, other string, otherLine int) error {
	return fmt.Errorf("line %d: %s %q looks like %q on line %d: spell them alike, or plainly apart", line, what, name, other, otherLine)
}
