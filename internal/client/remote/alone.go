package remote

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell that is out of touch with its twin marks its answers as given alone: it may be on old disks (R16), or have been
// replaced (R8). The client may still reach both, and checks such an answer even with a site that it may not otherwise talk to.

// hearsayPatience is how long a node that answers pings is given to look at its own disk.
const hearsayPatience = 10 * time.Second

// maxCellsHeard bounds the cells whose nodes are asked about the map, beside the twin of the one that answered.
const maxCellsHeard = 8

// tellPatience is how long a restore waits for the other site to record it.
const tellPatience = time.Second

// reunionPatience is how long a node takes to notice that its twin is back.
const reunionPatience = 1250 * time.Millisecond

// ErrReplaced says that an answer came from a cell that is no longer the cluster's. The map now has its successor.
var ErrReplaced = vault.Errorf(vault.Unavailable, "the nodes that answered have been replaced")

// hearsay is the most that any of a cell's nodes within reach knows.
type hearsay struct {
	heard, compared, serving bool
	answering                int // the nodes that serve, whatever protections they lack
	decided, mapVersion      uint64
	holdsRevision, accounted uint64 // the last counts its undecided changes too
	protections              []*api.Protection
	mapEdits                 []*site.Step
	records, servedRecords   *record.Vector // of all the nodes, and of those that serve
	sharedRecords            *record.Vector // of those that serve, less what a site has written alone (R26)
	removed                  map[string]bool
	settled                  bool // some node knows that a home has logged one of those removals too
	live                     bool // some node has one of the backups
	parked                   bool // or has parked one
	newestMap                wire.Caller
	refusal                  error // of some node that no longer takes this client's credential, and so tells it nothing
}

// hear asks each node, since one may lag. One that lacks a protection which it is asked about counts neither as compared nor as serving.
func (c *Cluster) hear(ctx context.Context, nodes []*site.Node, about *api.BackupIDs) *hearsay {
	ctx, cancel := context.WithTimeout(ctx, hearsayPatience)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	h := &hearsay{removed: map[string]bool{}}
	for _, member := range nodes {
		all.Go(func() {
			node := c.pool.At(member.Address, member.NodeID())
			reply, err := api.AskNode.Call(ctx, node, about)
			mu.Lock()
			defer mu.Unlock()
			if api.HasEnded(err) {
				h.refusal = err
			}
			if err != nil {
				return
			}
			if reply.Serving {
				h.answering++
				h.sharedRecords = h.sharedRecords.With(cmp.Or(reply.SharedRecords, reply.Records).GetDots()...)
				h.servedRecords = h.servedRecords.With(reply.Records.GetDots()...)
			}
			if h.heard = true; !reply.LacksProtection {
				h.compared, h.serving = h.compared || reply.Compared, h.serving || reply.Serving
			}
			h.decided, h.holdsRevision = max(h.decided, reply.Decided), max(h.holdsRevision, reply.HoldsRevision)
			h.accounted = max(h.accounted, reply.Decided+reply.Undecided)
			h.protections, h.mapEdits = append(h.protections, beyond(reply.Protections, h.protections)...), append(h.mapEdits, reply.MapEdits...)
			if reply.Serving && reply.MapVersion > h.mapVersion {
				h.mapVersion, h.newestMap = reply.MapVersion, node
			}
			h.records = h.records.With(reply.Records.GetDots()...)
			h.live, h.parked = h.live || len(reply.Live) > 0, h.parked || reply.Parked
			h.settled = h.settled || len(reply.Removed) > len(reply.InDoubt)
			for _, id := range reply.Removed {
				h.removed[string(id)] = true
			}
		})
	}
	all.Wait()
	return h
}

// nodesBeside returns the nodes of a site's other cells. They keep the map too, and may be all that is left of the site.
func (c *Cluster) nodesBeside(s vault.Site, cell vault.CellID) (nodes []*site.Node) {
	m := c.Map()
	for i := range min(len(m.Cells)-1, maxCellsHeard) {
		nodes = append(nodes, m.Members(s, vault.CellID((int(cell)+1+i)%len(m.Cells)))...)
	}
	return nodes
}

// hearOfTwin asks the twin of a node's cell, which has answered alone, and fails if the node has been replaced.
// Another call may have learnt that first.
func (c *Cluster) hearOfTwin(ctx context.Context, s vault.Site, node wire.Caller, cell vault.CellID, ids [][]byte, protections ...*api.Protection) (*hearsay, error) {
	defer c.askedOfTwin.Store(cellAt{s.Other(), cell}, time.Now())
	h := c.hear(ctx, c.Map().Members(s.Other(), cell), &api.BackupIDs{Ids: ids, Protections: protections})
	if h.mapVersion > c.Map().Version {
		_ = c.getMap(ctx, h.newestMap) // what the nodes have said holds without it
	}
	return h, c.checkListed(s, node, cell)
}

func (c *Cluster) checkListed(s vault.Site, node wire.Caller, cell vault.CellID) error {
	if !slices.ContainsFunc(c.Map().Members(s, cell), func(n *site.Node) bool { return c.pool.At(n.Address, n.NodeID()) == node }) {
		return ErrReplaced
	}
	return nil
}

// CheckBackup fails if a site that has offered a backup alone must not be read from.
func (c *Cluster) CheckBackup(ctx context.Context, s vault.Site, node wire.Caller, id vault.BackupID, patience time.Duration) error {
	_, err := c.checkBackup(ctx, s, node, id, patience)
	return err
}

// CheckOpening is CheckBackup for a restore whose audit entry has not been copied. It also has the other site record
// the restore, if that is in reach, since the first may be destroyed before it can copy its entry.
func (c *Cluster) CheckOpening(ctx context.Context, s vault.Site, node wire.Caller, id vault.BackupID) error {
	h, err := c.checkBackup(ctx, s, node, id, ElectionPatience)
	if err == nil && h.newestMap != nil {
		ctx, cancel := context.WithTimeout(ctx, tellPatience)
		defer cancel()
		_, _ = api.Open.Call(ctx, h.newestMap, &api.OpenRequest{Backup: id[:], Elsewhere: true}) // a restore needs only one site
	}
	return err
}

func (c *Cluster) checkBackup(ctx context.Context, s vault.Site, node wire.Caller, id vault.BackupID, patience time.Duration) (*hearsay, error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	h, err := c.hearOfTwin(asking, s, node, id.Cell(), [][]byte{id[:]})
	switch {
	case h.settled:
		return h, vault.Errorf(vault.NotFound, "no such backup: %s", id)
	case ctx.Err() != nil || err != nil:
		return h, cmp.Or(context.Cause(ctx), err)
	case len(h.removed) > 0:
		// A home that has not restarted will see this lease out before it acknowledges the removal (R6).
		if own, err := api.AskNode.Call(ctx, node, &api.BackupIDs{}); err != nil || own.Compared {
			return h, err
		}
		return h, vault.Errorf(vault.Unavailable, "the other site has removed backup %s, and this one cannot tell whether that is final", id)
	case h.refusal != nil:
		if own, err := api.AskNode.Call(ctx, node, &api.BackupIDs{}); err != nil || !own.Compared {
			return h, h.refusal
		}
	}
	if !h.compared && c.sawErased(id) {
		return h, vault.Errorf(vault.Unavailable, "this machine's cache says that backup %s was erased, and the site that offers it may be on old disks", id)
	}
	return h, nil
}

// CallNode makes one call to a node of a site. "No such backup" carries no mark, so it stands only if the other site
// does not know the node to be replaced, or to have missed the backup.
func (c *Cluster) CallNode(ctx context.Context, s vault.Site, node wire.Caller, method wire.Spec, request, reply wire.Message) error {
	err := node.Call(ctx, method, request, reply)
	about, isAboutOne := request.(interface{ GetBackup() []byte })
	change, _ := reply.(*api.ChangeReply)
	if !isAboutOne || vault.KindOf(err) != vault.NotFound && (err != nil || vault.Kind(change.GetRefused()) != vault.NotFound) {
		return err
	}
	id, malformed := vault.ID16[vault.BackupID](about.GetBackup())
	if malformed != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	h, untrue := c.hearOfTwin(asking, s, node, id.Cell(), [][]byte{id[:]})
	if untrue == nil && h.live && len(h.removed) == 0 && c.hasMissed(asking, node, id) {
		untrue = c.errBehind(s)
	}
	if untrue == nil && s != id.Home() && len(h.removed) == 0 {
		untrue = c.checkNotParked(ctx, node, id, h)
	}
	if untrue != nil {
		reply.Reset()
		return untrue
	}
	return err
}

// checkNotParked fails if a backup that a node has denied may be parked at its home, of which h was heard.
// The node would know nothing of it. If most of the home is silent, only the node's own record of the ID rules that out.
func (c *Cluster) checkNotParked(ctx context.Context, node wire.Caller, id vault.BackupID, h *hearsay) error {
	m := c.Map()
	home := m.Sites[id.Home()].Name
	if h.parked {
		return vault.Errorf(vault.Unavailable, "backup %s is parked at %s, and only that site has it", id, home)
	}
	if 2*h.answering > len(m.Members(id.Home(), id.Cell())) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	own, err := api.AskNode.Call(ctx, node, &api.BackupIDs{Ids: [][]byte{id[:]}})
	if err == nil && !own.LacksBackup {
		return nil
	}
	return vault.Errorf(vault.Unavailable, "backup %s is not known here, and may be parked at %s, which does not answer", id, home)
}

// hasMissed reports whether a node says that it has no record of a backup. A hold or a path may be all that it lacks.
func (c *Cluster) hasMissed(ctx context.Context, node wire.Caller, id vault.BackupID) bool {
	own, err := api.AskNode.Call(ctx, node, &api.BackupIDs{Ids: [][]byte{id[:]}})
	return err == nil && len(own.Live)+len(own.Removed) == 0
}

var errBehindTwin = errors.New("is behind the other site, and cannot reach it to catch up")

// IsBehind reports whether a site has answered, and was found to lack something that the other has.
func IsBehind(err error) bool { return errors.Is(err, errBehindTwin) }

func (c *Cluster) errBehind(s vault.Site) error {
	return vault.Errorf(vault.Unavailable, "%s %w", c.Map().Sites[s].Name, errBehindTwin)
}

// Unheard reports whether the last answer that a restarted cell gave alone could not be checked with the other site.
func (c *Cluster) Unheard() bool { return c.unheard.Load() }

// answer is a reply that a cell may mark as given alone.
type answer interface {
	wire.Message
	proto.Message
	GetAlone() bool
}

// ask is Call for an answer. In place of one that is known to be old it gives the other site's or, if the route may not, fails.
func (r Route) ask(ctx context.Context, method wire.Spec, request wire.Message, reply answer) error {
	own, err := r.askOnce(ctx, method, request, reply)
	// A cell that never stopped can seem behind a twin that has just come back, since commits go on between the two looks.
	if own.GetCompared() && errors.Is(err, errBehindTwin) && pace.Sleep(ctx, reunionPatience) {
		_, err = r.askOnce(ctx, method, request, reply)
	}
	return err
}

// askOnce also returns how far the node was, if it answered alone.
func (r Route) askOnce(ctx context.Context, method wire.Spec, request wire.Message, reply answer) (own *api.Hearsay, _ error) {
	var (
		from  vault.Site
		ours  = given{reply: reply}
		other *hearsay
	)
	err := r.Do(ctx, func(s vault.Site, node wire.Caller) (err error) {
		from, ours.by = s, node
		if own, err = r.askNode(ctx, s, node, method, request, reply, nil); own == nil {
			return err
		}
		holds := r.holdsBeside(ctx, s.Other(), own)
		other, err = r.hearAgainst(ctx, s, node, reply, own)
		if other.protections = append(other.protections, beyond(<-holds, other.protections)...); err != nil || !other.mayBeAhead(own) {
			return err
		}
		// A cell that has not restarted is behind only if a part of it has gone on elsewhere, or its memory has gone back too.
		// More likely the twin has moved on since the answer, which a later one shows.
		if own, err = r.askNode(ctx, s, node, method, request, reply, other.protections); own != nil {
			decided := other.decided
			other, err = r.hearAgainst(ctx, s, node, reply, own)
			other.decided = decided
		}
		return err
	})
	if err != nil || own == nil {
		return own, err
	}
	if other.refusal != nil && !own.Compared {
		return own, other.refusal
	}
	mayBeOld := !own.Compared || other.outruns(own, 0) || own.LacksProtection
	if !mayBeOld && other.holdsRevision <= own.HoldsRevision {
		return own, nil
	}
	r.cluster.unheard.Store(!other.heard)
	old, unsure := false, own.LacksProtection // until the other's answer shows whether that bears on this one
	if mayBeOld {                             // else a change to the holds on sources may only have been on its way as the link failed
		mended, whole := dropRemoved(request, reply, other.removed)
		old = !whole || other.outruns(own, mended) || other.mapVersion > own.MapVersion || !own.Records.Covers(other.sharedRecords)
		if _, ofCredentials := reply.(*api.CredentialList); ofCredentials {
			unsure = unsure || !own.Records.Covers(other.servedRecords)
		}
	}
	replaces := other.compared || other.serving && (old || unsure || other.holdsRevision > own.HoldsRevision)
	if replaces || findsBackups(request) && other.answering > 0 && !own.Compared {
		theirs := given{reply: reply.ProtoReflect().New().Interface().(answer)}
		hasty := !replaces && r.seemsLeaderless(from.Other(), other)
		err := r.askTwin(ctx, from.Other(), hasty, method, request, &theirs)
		// Either is a part of its cell that went on alone, or on disks that were given up. Nodes that give no answer may only lag.
		if err == nil && other.compared && other.accounted < own.Decided {
			return own, r.cluster.errBehind(from.Other())
		}
		if err == nil && replaces && r.Reaches(from.Other()) {
			if !other.compared && theirs.misses(ctx, request, ours) {
				return own, r.cluster.errBehind(from.Other())
			}
			reply.Reset()
			proto.Merge(reply, theirs.reply)
			return own, nil
		}
		if replaces {
			// Either site may have taken a hold alone, so other holds show old disks only if a change that both had is missing.
			holdsTell := own.LacksProtection || other.holdsRevision > own.HoldsRevision && (mayBeOld || other.ratifiedHoldsBeyond(own))
			old, unsure = old || err == nil && protectsOtherwise(reply, theirs.reply, holdsTell), unsure && err != nil
		}
		old = old || err == nil && !own.Compared && ours.misses(ctx, request, theirs)
	}
	if old || unsure {
		return own, r.cluster.errBehind(from)
	}
	return own, context.Cause(ctx)
}

// holdsBeside asks the other site's other cells for their last changes to the holds on sources, if a restarted cell has answered.
// It does so in the background, so that a silent site is waited for once.
func (r Route) holdsBeside(ctx context.Context, other vault.Site, own *api.Hearsay) <-chan []*api.Protection {
	holds := make(chan []*api.Protection, 1)
	if own.Compared {
		close(holds)
		return holds
	}
	go func() {
		h := r.cluster.hear(ctx, r.cluster.nodesBeside(other, r.cell), new(api.BackupIDs))
		holds <- slices.DeleteFunc(h.protections, func(p *api.Protection) bool { return p.SourceHolds == nil }) // the rest are of their own trails
	}()
	return holds
}

// hearAgainst asks the twin about an answer. Before it lets that answer in its place, it has it vouch for the protections
// that any node of a restarted cell knows of, since the one that answered may have missed their marking.
func (r Route) hearAgainst(ctx context.Context, s vault.Site, node wire.Caller, reply answer, own *api.Hearsay) (*hearsay, error) {
	other, err := r.cluster.hearOfTwin(ctx, s, node, r.cell, backupsIn(reply), own.Protections...)
	if err != nil || own.Compared || !other.serving {
		return other, err
	}
	unasked := beyond(r.cluster.hear(ctx, r.cluster.Map().Members(s, r.cell), new(api.BackupIDs)).protections, own.Protections)
	if len(unasked) == 0 {
		return other, nil
	}
	return r.cluster.hearOfTwin(ctx, s, node, r.cell, backupsIn(reply), append(unasked, own.Protections...)...)
}

// askNode also returns how far the node is, and whether it has its twin's protections, if it has marked its answer.
func (r Route) askNode(
	ctx context.Context, s vault.Site, node wire.Caller, method wire.Spec, request wire.Message, reply answer, protections []*api.Protection,
) (*api.Hearsay, error) {
	reply.Reset()
	if err := r.cluster.CallNode(ctx, s, node, method, request, reply); err != nil || !reply.GetAlone() {
		return nil, err
	}
	if seen, watched := ctx.Value(aloneWatch{}).(*atomic.Bool); watched {
		seen.Store(true)
	}
	if err := r.cluster.CheckSaved(ctx, s, node, r.cell, sourceOf(request)); err != nil {
		reply.Reset()
		return nil, err
	}
	return api.AskNode.Call(ctx, node, &api.BackupIDs{Protections: protections})
}

// beyond returns the protections that are not among some known ones. A higher number covers nothing, since it may be of another history.
func beyond(protections, known []*api.Protection) []*api.Protection {
	return slices.DeleteFunc(slices.Clone(protections), func(p *api.Protection) bool {
		return slices.ContainsFunc(known, func(k *api.Protection) bool { return proto.Equal(p, k) })
	})
}

type aloneWatch struct{}

// WatchAlone returns a flag that is set once an answer to a call under the returned context is given alone.
func WatchAlone(ctx context.Context) (context.Context, *atomic.Bool) {
	seen := new(atomic.Bool)
	return context.WithValue(ctx, aloneWatch{}, seen), seen
}

// mayBeAhead reports whether the cell knows of anything that a node of its twin has not told of.
// A restarted node's counts need no second look, since its cell changes nothing.
func (h *hearsay) mayBeAhead(own *api.Hearsay) bool {
	return own.Compared && (h.outruns(own, 0) || h.holdsRevision > own.HoldsRevision) || len(beyond(h.protections, own.Protections)) > 0
}

// ratifiedHoldsBeyond reports whether the cell knows both sites to have had a change to the holds on sources of which a node of its twin does not tell.
func (h *hearsay) ratifiedHoldsBeyond(own *api.Hearsay) bool {
	return slices.ContainsFunc(beyond(h.protections, own.Protections), func(p *api.Protection) bool { return p.SourceHolds != nil })
}

// outruns reports whether the cell knows of more commits and removals than a node of its twin can account for, with some more.
func (h *hearsay) outruns(own *api.Hearsay, more uint64) bool {
	return h.decided > own.Decided+own.Undecided+more
}

func listedIn(reply answer) []*api.Backup {
	switch reply := reply.(type) {
	case *api.ListReply:
		return reply.Backups
	case *api.StreamReply:
		if reply.Backup != nil {
			return []*api.Backup{reply.Backup}
		}
	case *api.ObjectsReply:
		backups := make([]*api.Backup, len(reply.Objects))
		for i, o := range reply.Objects {
			backups[i] = o.Backup
		}
		return backups
	}
	return nil
}

func backupsIn(reply answer) (ids [][]byte) {
	for _, b := range listedIn(reply) {
		ids = append(ids, b.Id)
	}
	return ids
}

// protectsOtherwise reports whether a current site's answer has later locks, or other holds, cases, credentials or buckets, which no count shows.
func protectsOtherwise(reply, current answer, holdsTell bool) bool {
	switch ours := reply.(type) {
	case *api.ListReply:
		return listsOtherwise(ours, current.(*api.ListReply), holdsTell)
	case *api.SourceHoldsReply:
		return holdsTell && !slices.EqualFunc(ours.Holds, current.(*api.SourceHoldsReply).Holds, sameHold)
	case *api.ObjectsReply:
		return showsOtherwise(ours, current.(*api.ObjectsReply), holdsTell)
	case *api.BucketsReply:
		theirs := current.(*api.BucketsReply)
		return !slices.EqualFunc(ours.Keys, theirs.Keys, equal) || !slices.EqualFunc(ours.Buckets, theirs.Buckets, equal)
	case *api.CredentialList:
		return lacksCredentials(ours, current.(*api.CredentialList))
	case *api.LocksReply: // each site has its own countdowns, so only a missing change can tell
		return holdsTell
	case *api.CasesInReply:
		return !slices.Equal(ours.References, current.(*api.CasesInReply).References)
	case *api.CasesReply:
		return !slices.EqualFunc(ours.Cases, current.(*api.CasesReply).Cases, func(x, y *api.Case) bool {
			return x.Reference == y.Reference && x.Closed == y.Closed
		})
	}
	return false
}

// lacksCredentials reports whether a page lacks a credential, or its enrolment, that both sites should have. Either may have met others alone.
// It also does if the page shows one to work that the other site has revoked.
func lacksCredentials(ours, theirs *api.CredentialList) bool {
	known := map[string]*api.Credential{}
	for _, r := range ours.Credentials {
		known[r.Serial] = r
	}
	return slices.ContainsFunc(theirs.Credentials, func(r *api.Credential) bool {
		onPage, own := ours.Next == "" || r.Serial <= ours.Next, known[r.Serial]
		if onPage && (r.Revoked && !own.GetRevoked() || r.Suspended != own.GetSuspended()) {
			return true
		}
		return onPage && r.Created != 0 && r.Recovery == nil && (own == nil || len(own.PublicKey) < len(r.PublicKey))
	})
}

func sameHold(x, y *api.Hold) bool { return x.Name == y.Name && x.Sources == y.Sources }

func listsOtherwise(ours, theirs *api.ListReply, holdsTell bool) bool {
	current := map[string]*api.Backup{}
	for _, b := range theirs.Backups {
		current[string(b.Id)] = b
	}
	return slices.ContainsFunc(ours.Backups, func(b *api.Backup) bool {
		now := current[string(b.Id)]
		return now != nil && (now.LockedUntil > b.LockedUntil || holdsTell && !slices.EqualFunc(now.Holds, b.Holds, sameHold))
	})
}

func equal[M proto.Message](x, y M) bool { return proto.Equal(x, y) }

// showsOtherwise is listsOtherwise for objects, which also have tags.
func showsOtherwise(ours, theirs *api.ObjectsReply, holdsTell bool) bool {
	tags := map[string]map[string]string{}
	for _, o := range theirs.Objects {
		tags[string(o.Backup.Id)] = o.Object.GetTags()
	}
	retagged := slices.ContainsFunc(ours.Objects, func(o *api.StoredObject) bool {
		now, known := tags[string(o.Backup.Id)]
		return known && !maps.Equal(now, o.Object.GetTags())
	})
	return retagged || listsOtherwise(&api.ListReply{Backups: listedIn(ours)}, &api.ListReply{Backups: listedIn(theirs)}, holdsTell)
}

// dropRemoved takes backups out of a listing, and counts those whose removal its site knew nothing of.
// What is left is no whole answer if it was a search for the newest.
func dropRemoved(request wire.Message, reply answer, removed map[string]bool) (unknown uint64, whole bool) {
	page, isListing := reply.(*api.ListReply)
	switch {
	case len(removed) == 0 || isListing && (request.(*api.ListRequest).Erased || len(page.Positions) != len(page.Backups)):
		return 0, true
	case !isListing || request.(*api.ListRequest).Newest:
		return 0, false
	}
	for i, b := range slices.Backward(page.Backups) {
		if !removed[string(b.Id)] {
			continue
		}
		if page.Backups, page.Positions = slices.Delete(page.Backups, i, i+1), slices.Delete(page.Positions, i, i+1); !b.Unconfirmed {
			unknown++
		}
	}
	return unknown, len(page.Backups) > 0 || !page.More // an empty page would end the listing
}
