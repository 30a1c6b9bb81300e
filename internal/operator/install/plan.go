// Package install turns an operator's plan of sites, hosts and disks into a cluster's
// configs. It accepts only a plan that can work, and names each mistake by its line.
package install

import (
	"errors"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/planfile"
)

const (
	defaultPort = 7400
	firstPort   = 1024 // that needs no root
	maxPort     = 65535
	// maxSiteNodes bounds a plan, in which YAML's aliases can multiply disks.
	maxSiteNodes = 8192
	nullTag      = "!!null"
)

// Plan is a cluster's hardware and settings.
type Plan struct {
	settings config.Settings
	sites    []sitePlan
	// existingCells is set by Write, since releases up to 0.5.0 made more cells from the same plan.
	existingCells int
}

type sitePlan struct {
	name  string
	disks []disk
}

// disk is one node.
type disk struct {
	host, rack, dir   string
	port, metricsPort int
	capacity          uint64
	keys              config.KeyPlace
	line              int
}

// ReadPlan reads a plan's file.
func ReadPlan(file string) (*Plan, error) { return planfile.Read(file, parsePlan) }

// parser holds what one host's entry needs to know of the rest of the file.
type parser struct {
	Plan
	partial           bool // the file lists only hardware for a cluster that exists
	port, metricsPort int
	disksOn           map[string][]disk // by host
}

func parsePlan(raw []byte) (*Plan, error) { return new(parser).parse(raw) }

func (p *parser) parse(raw []byte) (*Plan, error) {
	top, err := planfile.Parse(raw)
	if err != nil {
		return nil, err
	}
	p.port, p.disksOn = defaultPort, map[string][]disk{}
	var sites *yaml.Node
	err = planfile.Fields(top, map[string]func(*yaml.Node) error{
		"sites":               func(n *yaml.Node) error { sites = n; return nil },
		"port":                readPort(&p.port),
		"metrics-port":        readPort(&p.metricsPort),
		"chunk-size":          p.readChunkSize,
		"catalog-cells":       readCount(&p.settings.CatalogCells, "catalog-cells is a number of cells, from 1 up"),
		"erasures-per-day":    readCount(&p.settings.ErasuresPerDay, "erasures-per-day is a number from 1 to 65535"),
		"max-skew":            p.readDuration(&p.settings.MaxSkew),
		"upload-timeout":      p.readDuration(&p.settings.UploadTimeout),
		"max-lock":            p.readSpan(&p.settings.MaxLock),
		"max-source-lock":     p.readSpan(&p.settings.MaxSourceLock),
		"compaction-deadline": p.readDuration(&p.settings.CompactionDeadline),
		"cleanup-interval":    p.readDuration(&p.settings.CleanupInterval),
		"policy-delay":        p.readSpan(&p.settings.PolicyDelay),
	})
	if err != nil {
		return nil, err
	}
	if sites == nil {
		return nil, planfile.Wrong(top, `"sites" is missing`)
	}
	if err := p.readSites(sites); err != nil {
		return nil, err
	}
	return &p.Plan, p.checkSpelling()
}

func (p *parser) readSites(sites *yaml.Node) error {
	if err := planfile.Pairs(sites, p.readSite); err != nil || p.partial {
		return err
	}
	if len(p.sites) != vault.Sites {
		return planfile.Wrong(sites, "a cluster has exactly %d sites, not %d", vault.Sites, len(p.sites))
	}
	if a, b := len(p.sites[0].disks), len(p.sites[1].disks); p.cells()*config.MaxCellNodes < max(a, b) {
		return planfile.Wrong(sites, "the sites hold the same data, so %d disks at one and %d at the other is too uneven", a, b)
	}
	return nil
}

func isName(text string) bool {
	return text != "" && text[0] != '-' && strings.Trim(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_") == ""
}

func isHost(text string) bool {
	if ip, err := netip.ParseAddr(text); err == nil {
		return !ip.IsUnspecified() && ip.Zone() == ""
	}
	labels := strings.Split(text, ".")
	mistypedAddress := strings.Trim(labels[len(labels)-1], "0123456789") == ""
	return !mistypedAddress && !slices.ContainsFunc(labels, func(label string) bool { return !isName(label) })
}

func (p *parser) readSite(name, hosts *yaml.Node) error {
	if !isName(name.Value) {
		return planfile.Wrong(name, "a site's name is letters, digits, - and _, not %q", name.Value)
	}
	if len(p.sites) > 0 && strings.EqualFold(p.sites[0].name, name.Value) {
		return planfile.Wrong(name, "the sites %q and %q differ only in letter case", p.sites[0].name, name.Value)
	}
	if len(p.sites) == vault.Sites {
		return planfile.Wrong(name, "a cluster has exactly %d sites, and %q is a third", vault.Sites, name.Value)
	}
	if hosts.Kind != yaml.SequenceNode {
		return planfile.Wrong(name, "site %s needs a list of hosts, each like: - {host: NAME, rack: NAME, disks: [PATH]}", name.Value)
	}
	s := sitePlan{name: name.Value}
	for _, host := range hosts.Content {
		if err := p.readHost(&s, planfile.Resolve(host)); err != nil {
			return err
		}
		if len(s.disks) > maxSiteNodes {
			return planfile.Wrong(host, "a site has at most %d disks", maxSiteNodes)
		}
	}
	if len(s.disks) < config.MinCellNodes && !p.partial {
		return planfile.Wrong(name, "site %s has %d disks, and needs at least %d", s.name, len(s.disks), config.MinCellNodes)
	}
	p.sites = append(p.sites, s)
	return nil
}

func (p *parser) readHost(s *sitePlan, entry *yaml.Node) error {
	var d disk
	var dirs *yaml.Node
	err := planfile.Fields(entry, map[string]func(*yaml.Node) error{
		"disks": func(n *yaml.Node) error { dirs = n; return nil },
		"keys": func(n *yaml.Node) (err error) {
			d.keys.KeyDir, err = readFolder(n, "keys")
			return err
		},
		"accept-copy-on-write": func(n *yaml.Node) error {
			if n.Decode(&d.keys.AcceptCopyOnWrite) != nil {
				return planfile.Wrong(n, "write true or false, not %q", n.Value)
			}
			return nil
		},
		"rack": func(n *yaml.Node) error {
			if d.rack = n.Value; !isName(d.rack) || n.Tag == nullTag {
				return planfile.Wrong(n, "a rack's name is letters, digits, - and _, not %q", n.Value)
			}
			return nil
		},
		"host": func(n *yaml.Node) error {
			d.host = strings.ToLower(n.Value)
			if !isHost(d.host) || n.Tag == nullTag {
				return planfile.Wrong(n, "%q is not a host name or an IP address that others can reach (leave out any port)", n.Value)
			}
			return nil
		},
	})
	switch {
	case err != nil:
		return err
	case d.host == "":
		return planfile.Wrong(entry, `"host" is missing`)
	case dirs == nil || dirs.Kind != yaml.SequenceNode || len(dirs.Content) == 0:
		return planfile.Wrong(entry, "host %s needs a list of disks, like: disks: [/srv/lockvault/0]", d.host)
	}
	for _, dir := range dirs.Content {
		if err := p.addDisk(s, d, planfile.Resolve(dir)); err != nil {
			return err
		}
	}
	return nil
}

func readFolder(n *yaml.Node, what string) (string, error) {
	dir := path.Clean(n.Value)
	// A missing comma would join two paths with a space.
	if !path.IsAbs(dir) || dir == "/" || strings.ContainsFunc(dir, func(r rune) bool { return r <= ' ' || r > '~' || r == ';' }) {
		return "", planfile.Wrong(n, "%s is the absolute path of a folder, in ASCII with no spaces, not %q", what, n.Value)
	}
	return dir, nil
}

func (p *parser) addDisk(s *sitePlan, d disk, dir *yaml.Node) (err error) {
	d.line = dir.Line
	if d.dir, err = readFolder(dir, "a disk"); err != nil {
		return err
	}
	if strings.ContainsAny(d.dir, "$*?[]{},#'\"`\\") || strings.Contains(d.dir, "..") {
		return planfile.Wrong(dir, "%q is taken letter for letter: write out each disk's folder, with no pattern, variable or comment", dir.Value)
	}
	if strings.HasPrefix(d.dir, "/dev/") && !strings.HasPrefix(d.dir, "/dev/shm/") {
		return planfile.Wrong(dir, "%s is a device: give the folder where it is mounted", d.dir)
	}
	others := p.disksOn[d.host]
	for _, other := range others {
		if d.overlaps(other) {
			return planfile.Wrong(dir, "%s on %s overlaps %s on line %d", d.dir, d.host, other.dir, other.line)
		}
	}
	if d.port = p.port + len(others); p.metricsPort != 0 {
		d.metricsPort = p.metricsPort + len(others)
	}
	if max(d.port, d.metricsPort) > maxPort || d.port == p.metricsPort || d.metricsPort == p.port {
		return planfile.Wrong(dir, "%s runs out of ports: each disk takes the next one after port and after metrics-port", d.host)
	}
	p.disksOn[d.host], s.disks = append(others, d), append(s.disks, d)
	return nil
}

func readPort(into *int) func(*yaml.Node) error {
	return func(n *yaml.Node) (err error) {
		if *into, err = strconv.Atoi(n.Value); err != nil || *into < firstPort || *into > maxPort {
			return planfile.Wrong(n, "a port is a number from %d to %d, not %q", firstPort, maxPort, n.Value)
		}
		return nil
	}
}

func (p *parser) readChunkSize(n *yaml.Node) error {
	var size human.Size
	err := size.Set(n.Value)
	if p.settings.ChunkSize = uint64(size); err == nil {
		err = chunk.CheckAverage(uint64(size))
	}
	if err != nil {
		return planfile.Wrong(n, "%q: %v", n.Value, err)
	}
	return nil
}

func readCount(into *uint16, rule string) func(*yaml.Node) error {
	return func(n *yaml.Node) error {
		count, err := strconv.ParseUint(n.Value, 10, 16)
		if err != nil || count == 0 {
			return planfile.Wrong(n, "%s, not %q", rule, n.Value)
		}
		*into = uint16(count)
		return nil
	}
}

// readSpan is for the times of locks and policies, where "m" could mean months.
func (p *parser) readSpan(into *time.Duration) func(*yaml.Node) error {
	return func(n *yaml.Node) error {
		if _, err := human.ParseSpan(n.Value); err != nil {
			return planfile.Wrong(n, "%q: %v", n.Value, err)
		}
		return p.readDuration(into)(n)
	}
}

func (p *parser) readDuration(into *time.Duration) func(*yaml.Node) error {
	return func(n *yaml.Node) error {
		err := (*human.Duration)(into).Set(n.Value)
		if err == nil && *into == 0 {
			err = errors.New("it cannot be zero")
		} else if err == nil {
			err = p.settings.Check()
		}
		if err != nil {
			return planfile.Wrong(n, "%q: %v", n.Value, err)
		}
		return nil
	}
}
