package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Two nodes of a cell keep each bucket's index, so that a listing need not wait for all manifests to be opened when
// one of them dies. Nothing depends on the nodes' agreeing who they are: any node can load an index, and answer from it.

const (
	keepersEach = 2
	// upkeepGap bounds how long a keeper has an erased name in memory.
	upkeepGap = time.Second
	// surveyGap is how often a node looks for buckets that it is to keep, and sweeps those that have changed.
	surveyGap = 15 * time.Second
	// idleIndexLife is how long a node that is no keeper holds an index that is not asked for.
	idleIndexLife = 5 * time.Minute
	// loadPatience is how long a listing waits for an index to be loaded, before its caller has to ask again.
	loadPatience = 5 * time.Second
)

var pageCall = wire.NewMethod[api.ListObjectsRequest, api.ObjectsReply]("objects.page", vault.RoleNode, wire.NeedsLeader)

// ranked returns the cell's live nodes in the order in which they become a bucket's keepers.
func (s *Service) ranked(source string) (nodes []vault.NodeID) {
	rank := map[vault.NodeID]uint64{}
	for _, member := range s.Peers.Members() {
		if id := member.NodeID(); id == s.Peers.Self().NodeID() || s.Peers.Alive(id) {
			digest := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(source), uint32(id)))
			nodes, rank[id] = append(nodes, id), binary.BigEndian.Uint64(digest[:])
		}
	}
	slices.SortFunc(nodes, func(a, b vault.NodeID) int { return cmp.Compare(rank[a], rank[b]) })
	return nodes
}

// list asks the first node that has the bucket's index, or else has the first keeper load it.
func (s *Service) list(ctx context.Context, from *vault.Identity, request *api.ListObjectsRequest) (*api.ObjectsReply, error) {
	if err := checkReader(from, request.Source); err != nil {
		return nil, err
	}
	if len(request.Prefix) < api.KindBytes || request.Prefix[0] != '/' {
		return nil, vault.Errorf(vault.Invalid, "a listing is of one kind of objects")
	}
	nodes := s.ranked(request.Source)
	request.IfLoaded = true
	for _, node := range nodes {
		if reply, err := pageCall.Call(ctx, s.Peers.Node(node), request); err == nil {
			return reply, nil
		}
	}
	request.IfLoaded = false
	for _, node := range nodes {
		reply, err := pageCall.Call(ctx, s.Peers.Node(node), request)
		if kind := vault.KindOf(err); kind != vault.Unavailable && kind != vault.Unknown || node == s.Peers.Self().NodeID() {
			return reply, vault.NoEffect(err)
		}
	}
	return nil, vault.Errorf(vault.Unavailable, "%s is no member of its cell", s.Peers.Self().Name)
}

func (s *Service) servePage(ctx context.Context, _ *vault.Identity, request *api.ListObjectsRequest) (*api.ObjectsReply, error) {
	loading := vault.Errorf(vault.Busy, "the names in source %q are being loaded", request.Source)
	x := s.indexOf(request.Source, !request.IfLoaded)
	if request.IfLoaded && (x == nil || !x.loaded.Load()) {
		return nil, loading
	}
	x.listed.Store(time.Now().UnixNano())
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	v, err := x.current(waiting)
	if err != nil && waiting.Err() != nil {
		return nil, loading
	}
	if err != nil {
		return nil, err
	}
	var resumeAt *entry
	s.Log.View(func(state rsm.Reader) {
		resumeAt, err = v.versionAt(state, request)
		err = cmp.Or(v.checkWhole(state, request.Prefix), err)
	})
	if err != nil {
		return nil, err
	}
	reply := v.page(request, resumeAt)
	settled, err := s.Twin.AwaitHome(ctx, v.commits, v.removals)
	for _, o := range reply.Objects {
		o.Backup.Unconfirmed = !settled && bytes.Contains(v.commits, o.Backup.Id)
	}
	return reply, err
}

// indexOf returns a source's index. If there is none, it makes one or returns nil.
func (s *Service) indexOf(source string, create bool) *index {
	s.mu.Lock()
	defer s.mu.Unlock()
	tag := catalog.SourceTag(source)
	for _, x := range s.indexes[tag] {
		if x.source == source {
			return x
		}
	}
	if !create {
		return nil
	}
	x := s.newIndex(strings.Clone(source))
	s.indexes[tag] = append(s.indexes[tag], x)
	return x
}

func (s *Service) allIndexes() (all []*index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, some := range s.indexes {
		all = append(all, some...)
	}
	return all
}

func (s *Service) forget(x *index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	tag := catalog.SourceTag(x.source)
	s.indexes[tag] = slices.DeleteFunc(s.indexes[tag], func(other *index) bool { return other == x })
	if len(s.indexes[tag]) == 0 {
		delete(s.indexes, tag)
	}
}

// notice runs in the log's applier.
func (s *Service) notice(event []byte) {
	if event == nil {
		s.mu.Lock()
		s.surveyed = nil
		s.mu.Unlock()
		for _, x := range s.allIndexes() {
			x.setMissed(true)
		}
	}
	if id, tag, ok := catalog.ObjectIn(event); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.surveyed[tag] {
			s.surveyed = nil
		}
		for _, x := range s.indexes[tag] {
			x.note(s.Log.Applied(), id)
		}
	}
}

// Run keeps this node's indexes until ctx ends.
func (s *Service) Run(ctx context.Context) {
	s.working.Go(func() {
		var buckets []string
		for pace.Tick(ctx, surveyGap) {
			if s.Compared() {
				buckets = s.updateBuckets(buckets)
				s.survey(ctx, buckets)
			}
		}
	})
	for pace.Tick(ctx, upkeepGap) {
		for _, x := range s.allIndexes() {
			if x.isBehind() {
				x.refreshes.Add(struct{}{}, 1) // a listing reports any failure
			}
		}
	}
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.working.Wait()
}

func (x *index) isBehind() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.missed || len(x.changed) > 0
}

// survey starts the indexes that this node is to keep, ends those that it need not, and sweeps those of which it is the first keeper.
func (s *Service) survey(ctx context.Context, buckets []string) {
	rankIn := func(source string) int { return slices.Index(s.ranked(source), s.Peers.Self().NodeID()) }
	kept := map[*index]bool{}
	for _, source := range buckets {
		if rank := rankIn(source); rank >= 0 && rank < keepersEach {
			kept[s.indexOf(source, true)] = true
		}
	}
	for _, x := range s.allIndexes() {
		if !kept[x] && time.Since(time.Unix(0, x.listed.Load())) > idleIndexLife {
			s.forget(x)
		} else if x.loaded.Load() && rankIn(x.source) == 0 {
			x.sweep(ctx)
		}
	}
}

// updateBuckets scans for buckets only if there may be a new one, since a scan has the store sort every source that has changed.
func (s *Service) updateBuckets(known []string) []string {
	s.mu.Lock()
	current := s.surveyed != nil
	if !current {
		s.surveyed = map[uint32]bool{} // so any object that comes during the scan asks for another
	}
	tags := s.surveyed
	s.mu.Unlock()
	if current {
		return known
	}
	found := s.buckets()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, source := range found {
		tags[catalog.SourceTag(source)] = true
	}
	return found
}

// buckets returns the sources of the buckets that have any backup in this cell.
func (s *Service) buckets() (sources []string) {
	const atOnce = 64
	state, release := s.Log.Snapshot()
	defer release()
	for after := api.BucketPrefix; ; {
		heads := catalog.Heads(state, after, atOnce)
		for _, head := range heads {
			if !api.IsBucket(head.Source) {
				return sources
			}
			sources, after = append(sources, head.Source), head.Source
		}
		if len(heads) < atOnce {
			return sources
		}
	}
}
