package remote

import "crypto/sha256"

// Together returns a route whose lane 0 starts at the cell's front, its first node, so
// that small backups share messages and disk writes there. It does so only in a wide
// cluster, and not if the last backup heard that the cell is crowded.
func (r Route) Together() Route {
	c := r.cluster
	r.front = c.Map().Wide() && string(c.cache.Get(c.crowdKey())) != crowded
	return r
}

// start returns where in a cell's list of nodes the route begins.
func (r Route) start() int {
	if r.front && r.lane == 0 {
		return 0
	}
	return r.cluster.spread + r.lane
}

// What the cache says of the cell. Anything else counts as roomy.
const crowded, roomy = "crowded", "roomy"

func (c *Cluster) crowdKey() [32]byte {
	return sha256.Sum256(append([]byte("crowding v1 "), c.first.ClusterId...))
}

// NoteCrowding remembers what a gateway said, for the next backup.
func (c *Cluster) NoteCrowding(isCrowded bool) {
	if !c.Map().Wide() {
		return
	}
	if key := c.crowdKey(); isCrowded {
		c.cache.Put(key, []byte(crowded))
	} else if c.cache.Get(key) != nil {
		c.cache.Put(key, []byte(roomy))
	}
}
