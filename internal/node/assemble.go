package node

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/approvals"
	"github.com/lockvault/lockvault/internal/node/archives"
	"github.com/lockvault/lockvault/internal/node/buckets"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/node/check"
	"github.com/lockvault/lockvault/internal/node/cleanup"
	"github.com/lockvault/lockvault/internal/node/details"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/node/gateway"
	"github.com/lockvault/lockvault/internal/node/identify"
	"github.com/lockvault/lockvault/internal/node/images"
	"github.com/lockvault/lockvault/internal/node/jobs"
	"github.com/lockvault/lockvault/internal/node/objects"
	"github.com/lockvault/lockvault/internal/node/parking"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/node/refile"
	"github.com/lockvault/lockvault/internal/node/reshape"
	"github.com/lockvault/lockvault/internal/node/rotation"
	"github.com/lockvault/lockvault/internal/node/shortage"
	"github.com/lockvault/lockvault/internal/node/status"
	"github.com/lockvault/lockvault/internal/node/upgrade"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/stores/escrow"
	"github.com/lockvault/lockvault/internal/stores/index"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/stores/retention"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const settingsDir = "settings"

// services are the parts that later ones build on.
type services struct {
	settings *settings.Service
	replica  *recordstore.Replica
	spare    *recordstore.Replica
	records  *recordstore.Store
	// oldQuotas has those that a map of 0.5.0 still holds.
	oldQuotas quota.Old
	rebuild   *rebuild.Service
	gated     site.Peers // reaches the other site only once this cell has caught up with its twin
	index     *index.Service
	packs     *packs.Service
	repair    *repair.Service
	twin      *twin.Service
	objects   *objects.Service
	cleaner   *cleanup.Service
	enrol     *enrol.Service
	guard     api.Guard
	status    *status.Service
}

// assemble builds the services from the bottom up.
func (n *node) assemble() error {
	for _, step := range []func() error{
		n.stampDataFolder, n.openCell, n.tagDataFolder, // the log says whose an untagged folder is
		n.keepMountNote, n.placeKeys, n.openState,
		n.openReplica, n.openSpare, n.openSettings, n.openRebuild, n.openRecords, n.openApprovals,
		n.openStorage, n.openCatalog, n.openEnrolment, n.openGateway,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	var err error
	n.status, err = status.New(status.Config{
		Peers: n.peers, Server: n.server, Clock: &n.clock, FS: n.host.FS, Dir: n.config.DataDir, Report: n.report,
		Stranded: func() bool { return n.strandedFor() > 0 },
	})
	n.reporters = append(n.reporters, n.peers.Report)
	upgrade.Register(upgrade.Config{
		Server: twinChecked{n}, Peers: n.peers, Log: n.cell, Logger: n.logger, UpdateMap: n.settings.Update, SpreadMap: n.settings.Spread,
		Status: func(ctx context.Context) *api.StatusReply {
			return n.status.Cluster(ctx, &api.StatusRequest{Quick: true})
		},
	})
	return err
}

func (n *node) dir(name string) string { return filepath.Join(n.config.DataDir, name) }

func (n *node) start(job func(context.Context)) {
	n.jobs = append(n.jobs, func(ctx context.Context) error {
		job(ctx)
		return nil
	})
}

func (n *node) openCell() (err error) {
	n.clients = pace.NewMeter()
	n.cell, err = n.host.Rig.OpenCell(cell.Config{
		Peers: n.peers, Server: n.server, FS: n.host.FS, Dir: n.dir("cell"), Logger: n.logger,
		WatchDisk:          n.watchLogWrite,
		Stolen:             n.stolen,
		ForceFromSurvivors: n.config.ForceFromSurvivors,
		MayAbandon:         func(ctx context.Context) error { return n.rebuild.TwinComplete(ctx) },
		OnFormerSeat:       func() { n.doubt.NoteFormerSeat() },
		Uses:               catalog.Uses(),
		Fingerprint:        catalog.Fingerprint,
		Machines: map[rsm.Machine]rsm.Apply{
			rsm.Settings: settings.Apply, rsm.Catalog: catalog.Apply, rsm.Packdir: packdir.Apply, rsm.Cleanup: cleanup.Apply,
			rsm.Enrol: enrol.Apply, rsm.Cases: cases.Apply, rsm.Rebuild: rebuild.Apply, rsm.Rehearse: status.ApplyRehearsal,
			rsm.Requests: requests.Apply, rsm.Escrow: escrow.Apply, rsm.Records: records.Apply, rsm.Approve: approvals.Apply,
			rsm.Check: check.Apply,
		},
	})
	if err == nil {
		n.closers = append(n.closers, n.cell.Close)
	} else if vault.KindOf(err) == vault.Damaged { // the replay has met rot, and the next start sets the state aside
		return fmt.Errorf("%w: %w", ErrRestart, err)
	}
	return err
}

// trailOf is the cell's audit trail, for a service that is built before the one that keeps it.
type trailOf struct{ *node }

func (t trailOf) OwnDate() int64                { return t.twin.OwnDate() }
func (t trailOf) CopyTrail(ctx context.Context) { t.twin.CopyTrail(ctx) }

func (n *node) openReplica() (err error) {
	n.replica, err = recordstore.OpenReplica(recordstore.ReplicaConfig{
		Server: n.server, Log: n.cell, Logger: n.logger, FS: n.host.FS, Dirs: []string{n.dir(settingsDir), n.stateDir()},
		Map: n.peers.Map(), LoggedMap: settings.LoggedMap,
	})
	if err == nil {
		n.start(n.replica.Run)
		n.closers = append(n.closers, n.replica.Close)
	}
	return err
}

func (n *node) openSpare() (err error) {
	config := recordstore.ReplicaConfig{
		Server: n.server, Log: n.cell, Logger: n.logger, FS: n.host.FS, Dirs: []string{n.stateDir()},
		Map: n.peers.Map(), LoggedMap: settings.LoggedMap,
	}
	n.spare, err = recordstore.OpenSpare(config, func() vault.Level { return n.peers.Map().Level() })
	if err == nil && n.peers.Self().Cell == 0 {
		n.start(n.spare.Run)
		n.closers = append(n.closers, n.spare.Close)
	}
	return err
}

func (n *node) quotas() quota.Limits {
	return func() rsm.Reader { return n.oldQuotas.Over(n.replica.State()) }
}

func (n *node) revocations() enrol.Revocations {
	return enrol.Revocations{Map: n.peers.Map, Records: n.replica.State}
}

func (n *node) moveOutOfMap(move settings.Move) {
	if self := n.peers.Self(); self.SiteID() == records.Home && self.Cell == 0 {
		n.rebuild.Opened().Lead(n.settings.MoveOut(move))
	}
}

func (n *node) openRecords() error {
	n.records = recordstore.New(recordstore.Config{
		Peers: n.gated, Server: n.server, Log: n.cell, Logger: n.logger, Replica: n.replica, Trail: trailOf{n},
		Open: n.rebuild.Compared, Mark: func(ctx context.Context) error { return n.twin.MarkProtections(ctx) },
		SpreadHere: n.settings.SpreadHere,
	})
	if rig, wants := n.host.Rig.(RecordsRig); wants {
		rig.UseRecords(n.records)
	}
	quotas := &quota.Admin{Store: n.records, Old: &n.oldQuotas, Spread: n.settings.Spread}
	quotas.Register(twinChecked{n})
	twinAway := func(ctx context.Context) bool { return n.twin.TwinAway(ctx) }
	images.Flags{Store: n.records, Peers: n.peers, TwinAway: twinAway}.Register(twinChecked{n})
	n.moveOutOfMap(quotas.Move())
	return nil
}

func (n *node) openApprovals() error {
	n.guard = approvals.New(approvals.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Store: n.records, People: &enrol.People{Kept: n.replica.State},
		Trail: trailOf{n}, Compared: n.rebuild.Compared, Life: n.cell.Life,
		Date: trailOf{n}.OwnDate, Admit: n.revocations().Admit,
		Withdraw: func(ctx context.Context, t *api.Ticket) (*api.Withdrawal, error) {
			return n.twin.WithdrawRequest(ctx, t)
		},
	}).Guard
	return nil
}

func (n *node) openSettings() (err error) {
	escrow.Register(n.peers, n.server, n.cell, n.logger)
	n.settings, err = settings.New(settings.Config{
		Peers: n.peers, Server: twinChecked{n}, Log: n.cell, FS: n.host.FS, Dir: n.dir(settingsDir), Logger: n.logger,
		Records:    n.replica,
		Trail:      trailOf{n},
		Open:       func() bool { return n.rebuild.Compared() },
		ReachLevel: n.level.Reach,
		Dial:       n.peers.Dial,
		OpenKeys:   n.config.OpenKeys,

		MergeHistories: n.config.MergeHistories,
		OnChange: func(m *site.Map) {
			if n.config.Lend {
				return
			}
			n.replica.Follow(m)
			n.spare.Follow(m)
			n.keepLastMap(m)
			n.peers.SetMap(m)
			n.takeRoll(m)
			n.keepMap(m)
			if n.host.ShareCores != nil {
				n.host.ShareCores(n.peers.Map(), n.peers.Self())
			}
			if n.index != nil {
				n.index.MapChanged()
			}
		},
	})
	if err == nil {
		n.oldQuotas.Settings = n.settings
		n.start(n.settings.Run)
		n.start(n.settings.WatchReplaced)
		n.reporters = append(n.reporters, n.settings.Report)
		n.closers = append(n.closers, n.settings.Close)
	}
	return err
}

func (n *node) openRebuild() error {
	n.rebuild = rebuild.New(rebuild.Config{
		Peers: n.peers, Afresh: n.peers.Afresh, Server: n.server, Log: n.cell, Clock: &n.clock, Logger: n.logger, Settings: n.settings,
		Mark: n.mark, Audit: func(ctx context.Context, event *catalog.Event) error { return n.twin.Audit(ctx, event) },
		Note: func(ctx context.Context, nonce uint64, event *catalog.Event) error {
			return n.twin.Note(ctx, nonce, event)
		},
		Credential: n.config.Credential, Trust: n.config.Trust,
		Forced:      n.config.ForceFromSurvivors,
		KeptRecords: n.replica.Vector, SharedRecords: n.revocations().SharedWrites(), KeepSpare: n.spare.TakeLog,
		CopySpare: func(ctx context.Context, from wire.Caller) error { return n.records.CopySpare(ctx, from) },
		CopyRecords: func(ctx context.Context, from wire.Caller, barrier bool) error {
			return n.records.Copy(ctx, from, barrier)
		},
	})
	n.gated = n.rebuild.Gated()
	n.start(n.rebuild.KeepMark)
	n.start(n.rebuild.GatherKeptHolds)
	return nil
}

func (n *node) openStorage() (err error) {
	if n.index, err = index.New(index.Config{
		Peers: n.gated, Server: n.server, Log: n.cell, FS: n.host.FS, Dir: n.dir("index"), Standby: true, Disguise: index.NewDisguise(n.config.Lasting().Index),
		Clock: &n.clock, Logger: n.logger, Clients: n.clients, Stop: n.abandon, Level: n.level.Reached, Turn: n.host.IndexTurn,
	}); err != nil {
		return err
	}
	n.closers = append(n.closers, n.index.Close)
	// A node that only follows the log gets few calls, however many backups its cell takes.
	n.cell.Watch(rsm.Catalog, func(event []byte) {
		if _, isNew := catalog.NewBackupIn(event); isNew {
			n.clients.ServedInGroup(len(n.peers.Map().Cells))
		} else if catalog.ShowsRush(event) {
			n.cell.ExpectRush()
		}
	})
	if n.packs, err = packs.New(packs.Config{
		Peers: n.gated, Lenders: n.peers, Dial: n.peers.Dial, Server: n.server, Log: n.cell, FS: n.host.FS, Dir: n.dir("shards"), Clock: &n.clock, Logger: n.logger,
		Capacity: int64(n.config.Capacity), Whole: n.rebuild.Whole, Reindex: n.index.Restore, Clients: n.clients, Stop: n.abandon,
		Running: n.rebuild.Running, Level: n.level.Reached, Urgent: &n.urgentWrites,
	}); err != nil {
		return err
	}
	n.openDoubt()
	n.repair = repair.New(repair.Config{
		Peers: n.gated, Server: n.server, Log: n.cell, Clock: &n.clock, Logger: n.logger, Packs: n.packs, Index: n.index, Compared: n.rebuild.Compared,
		Proven: n.rebuild.Proven, Reached: n.rebuild.Reached, ProbeTwin: n.peers.ProbeTwin, Doubt: n.doubt,
	})
	n.closers = append(n.closers, n.packs.Close, n.repair.Close)
	n.index.SetTables(n.packs.Table)
	if n.keys, err = keys.New(keys.Config{
		Peers: n.gated, Server: n.server, Log: n.cell, FS: n.host.FS, Dir: n.keyDir(), Logger: n.logger,
		Master: n.config.Lasting().Wrapping, Keyring: n.ring, Mark: n.mark, Clients: n.clients, Stop: n.abandon,
		Compared: n.rebuild.Compared, Whole: n.rebuild.Whole, Doubt: n.doubt,
	}); err != nil {
		return err
	}
	n.closers = append(n.closers, n.keys.Close)
	n.rebuild.Use(n.keys, n.packs, n.repair)
	n.start(n.index.Run)
	n.start(n.keys.Run)
	n.jobs = append(n.jobs, n.repair.Run)
	n.reporters = append(n.reporters, n.index.Report, n.packs.Report, n.repair.Report, n.keys.Report)
	return nil
}

func (n *node) openCatalog() (err error) {
	var keeper *retention.Service
	shortages := shortage.New(shortage.Config{
		Peers: n.gated, Server: n.server, Log: n.cell, Unreadable: n.packs.Unreadable, ReadKey: n.keys.StartRead,
		MayLack: func() bool { return n.rebuild.MayLack() || n.repair.MayLack() || n.keys.MayLack() },
	})
	if n.twin, err = twin.New(twin.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Clock: &n.clock, Logger: n.logger, Keys: n.keys, Credential: n.config.Credential,
		Fetch: n.rebuild.Fetch, Resupply: n.rebuild.Resupply, Compared: n.rebuild.Compared, RaiseMarks: n.rebuild.RaiseMarks, Raw: n.host.Raw,
		ConfirmMap: n.settings.Confirm, ConfirmForRemoval: n.settings.ConfirmForRemoval,
		MarkCommit:  n.rebuild.MarkCommit,
		MarkHold:    n.rebuild.MarkHold,
		Revocations: n.settings, MayLackHolds: n.rebuild.MayLackHolds,
		FlagCopying: shortages.FlagCopying,
		ReopenCases: cases.Reopener(n.gated),
		Stranded:    func(ctx context.Context) bool { return len(n.checkStranded(ctx)) > 0 },
		LockOwed:    func(ctx context.Context, source string) error { return keeper.LockOwed(ctx, source) },
		QuotaOf:     n.quotas().Of,
		Admit:       n.revocations().Admit,
		Guard:       n.guard,
		ConfirmWhole: func(ctx context.Context, b *catalog.Backup, refs refset.Set) error {
			return n.gateway.Load().Committer.ConfirmWhole(ctx, b, refs)
		},
		PrepareObject: func(ctx context.Context, b *catalog.Backup, change *twin.Change, in *catalog.Intent) error {
			return n.objects.PrepareErasure(ctx, b, change, in)
		},
	}); err != nil {
		return err
	}
	n.watchTheWayOut()
	n.server.OnDenied(n.twin.AuditDenial)
	keeper = retention.New(retention.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Logger: n.logger, Catalog: n.twin, ConfirmMap: n.settings.ConfirmForRemoval, UpdateMap: n.settings.Update,
		Guard: n.guard,
		Witnesses: func(ctx context.Context, b *catalog.Backup, candidates []*catalog.Backup) ([]*catalog.Backup, error) {
			if g := n.gateway.Load(); g != nil {
				return g.Committer.Comparer.Witnesses(ctx, b, candidates)
			}
			return nil, vault.Errorf(vault.Unavailable, "the node is starting")
		},
	})
	identify.Register(identify.Config{Peers: n.gated, Log: n.rebuild.Settled(), Keys: n.keys, Logger: n.logger})
	refile.Register(refile.Config{Peers: n.gated, Log: n.rebuild.Settled(), Logger: n.logger, Clients: n.clients})
	cleaner, err := cleanup.New(cleanup.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.rebuild.Settled(), Clock: &n.clock, Logger: n.logger, Retention: keeper, Packs: n.repair,
		SpaceIsLow: n.packs.SpaceIsLow, NoteUnkept: n.rebuild.NoteUnkept, Closings: cases.Closings,
		FS: n.host.FS, Dir: n.dir("marks"), Clients: n.clients, SiteBegun: n.rebuild.SiteBegun,
		ConfirmSole: n.settings.ConfirmForSweep,
	})
	if err != nil {
		return err
	}
	// Old disks hold packs that the twin has reclaimed, and perhaps too few shards of them ever to be healthy.
	n.rebuild.AfterCatchingUp(cleaner.Reclaim)
	n.cleaner = cleaner
	shaper := reshape.New(reshape.Config{
		Peers: n.gated, Ungated: n.peers, Server: twinChecked{n}, Log: n.rebuild.Settled(), Logger: n.logger,
		Keyring:  n.ring,
		Settings: n.settings, Rebuild: n.rebuild, Opened: n.rebuild.Opened(), Enlist: cleaner.Enlist, Release: n.keys.Release, Note: n.twin.Note,
		Status: func(ctx context.Context, at vault.Site, cell vault.CellID) (*api.CellStatus, error) {
			return n.status.Cell(ctx, at, cell, &api.StatusRequest{Quick: true})
		},
	})
	n.reporters = append(n.reporters, shaper.Report)
	n.jobs = append(n.jobs, cleaner.Run)
	n.start(n.twin.KeepInTouch)
	rehearsals := status.NewRehearsals(status.RehearsalConfig{
		Peers: n.gated, Server: n.server, Clients: twinChecked{n}, Log: n.cell, Clock: &n.clock, Logger: n.logger, Mark: n.mark,
	})
	n.start(rehearsals.Run)
	n.reporters = append(n.reporters, n.twin.Report, n.twin.ReportRestores, cleaner.Report, rehearsals.Report)
	return nil
}

func (n *node) openEnrolment() error {
	issuer, err := n.config.Issuer()
	if err != nil {
		return err
	}
	issuers := buckets.Issuers{Log: n.cell, Keyring: n.ring}
	n.enrol, err = enrol.New(enrol.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Clock: &n.clock, Logger: n.logger,
		Issuer: issuer, Keyring: n.ring, Fresh: n.settings.Fresh, DedupSecret: n.config.DedupSecret, UpdateMap: n.settings.Update, Audit: n.twin.AuditRepeatable, Trail: n.twin,
		Records: n.records, Revocations: n.revocations(), Spread: n.settings.Spread, Life: n.cell.Life, Tick: n.twin.Tick,
		Guard: n.guard, HasBackups: n.twin.HasBackups, TwinAway: n.twin.TwinAway, Mark: n.twin.MarkProtections,
		ParkedBy: parking.Finder{Peers: n.gated}.ParkedBy, AdmitAgain: n.twin.AdmitAgain,
		RevokeS3Keys: issuers.RevokeKeys, S3KeysOf: issuers.KeysOf, Founder: n.config.Founder,
	})
	if err == nil {
		n.server.Screen(n.enrol.Admit)
		n.reporters = append(n.reporters, n.enrol.Report)
		n.moveOutOfMap(n.enrol.Move())
	}
	return err
}

func (n *node) openGateway() error {
	claims, err := claim.New(claim.Config{
		Peers: n.gated, Server: n.server, Log: n.cell, Complete: n.packs.Complete, Poll: n.packs.Poll,
		Revive: n.repair.Revive,
	})
	if err != nil {
		return err
	}
	quotas, err := quota.New(quota.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Size: n.packs.Size, Limits: n.quotas(), TwinHasParked: n.twin.TwinHasParked,
		BegunIn: n.twin.BegunIn, Space: n.packs.Disk().Space,
	})
	if err != nil {
		return err
	}
	n.reporters = append(n.reporters, quotas.Report)
	n.objects = objects.New(objects.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Logger: n.logger, Twin: n.twin, Keys: n.keys, Compared: n.rebuild.Compared,
		Buckets: buckets.NewReader(n.gated, n.cell), AdmitLock: quotas.AdmitLock,
		ConfirmWhole: func(ctx context.Context, id vault.BackupID) error {
			return n.gateway.Load().Committer.ConfirmRepeat(ctx, id)
		},
	})
	n.start(n.objects.Run)
	n.start(jobs.Register(jobs.Config{
		Peers: n.peers, Server: twinChecked{n}, Store: n.records, Log: n.cell, Guard: n.guard, CheckLock: n.twin.CheckLockOf,
		FS: n.host.FS, Dir: n.dir("agents"), Logger: n.logger, Clock: n.twin, Compared: n.rebuild.Compared,
	}))
	buckets.Register(buckets.Config{
		Server: twinChecked{n}, Store: n.records, Peers: n.gated, Log: n.cell, Date: n.twin.OwnDate, CheckLock: n.twin.CheckLockOf,
		Keyring: n.ring, Guard: n.guard, Compared: n.rebuild.Compared,
	})
	door, err := gateway.New(gateway.Config{
		Objects: n.objects, Door: n.door,
		Imports: archives.New(archives.Config{
			Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Store: n.records, Twin: n.twin, Guard: n.guard,
			Credential: n.config.Credential, Trust: n.config.Trust, Compared: n.rebuild.Compared, Local: n.server.Local, Retagged: n.objects.Retagged,
			ReserveSource: quotas.Reserve,
		}),
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Logger: n.logger,
		Twin: n.twin, Keys: n.keys, Packs: n.packs, Claims: claims, Quotas: quotas, Index: n.index, MapVersion: n.settings.ClientsNeed,
		DedupSecret: n.config.DedupSecret, GrantSecret: n.config.Lasting().Grants, Clock: &n.clock, Cleanup: n.cleaner,
		ClaimsAlone: claims.Alone(), MarkAlone: n.rebuild.MarkAlone,
		AsClient: n.asClient, CutOff: n.missesMostVoters,
	})
	if err != nil {
		return err
	}
	n.gateway.Store(door)
	parked := parking.New(parking.Config{
		Peers: n.gated, Log: n.rebuild.Opened(), Logger: n.logger, Twin: n.twin, Keys: n.keys, Claims: claims, Names: door.Names,
		GiveTwin: n.rebuild.GiveTwin, HearRevocations: n.settings.ConfirmAtBothSites, Doubts: n.revocations().Doubts, Server: n.server,
		ReopenCases: cases.ParkedReopener(n.gated, n.cell), ClashesInOtherCells: door.Committer.ClashesInOtherCells,
	})
	n.reporters = append(n.reporters, parked.Report)
	logHolds, reseal := cases.Register(cases.Config{
		Peers: n.gated, Server: twinChecked{n}, Log: n.cell, Logger: n.logger, Twin: n.twin, UpdateMap: n.settings.Update, Opener: door, Local: n.server.Local,
		MergeMaps:   n.settings.MergeWithCells,
		DedupSecret: n.config.DedupSecret, Keyring: n.ring, Credential: n.config.Credential, ReleaseLeftovers: n.cleaner.ReleaseLeftovers,
		Compared: n.rebuild.Compared, Covers: n.objects.Covers, KeptBy: n.objects.KeptBy, Guard: n.guard,
	})
	n.rebuild.UseHolds(logHolds)
	rotation.Register(rotation.Config{
		Peers: n.gated, Server: n.server, Clients: twinChecked{n}, Log: n.rebuild.Opened(), Logger: n.logger, Keyring: n.ring, Credential: n.config.Credential,
		Guard: n.guard, Settings: n.settings, Records: n.records, Credentials: n.enrol, Keys: n.keys, Reseal: reseal,
	})
	details.Register(details.Config{
		Server: twinChecked{n}, Log: n.cell, Keys: n.keys, Names: door.Names, Lister: n.twin.Lister, MapVersion: func() uint64 { return n.peers.Map().Version },
	})
	check.Register(check.Config{
		Peers:  n.gated,
		Server: twinChecked{n}, Log: n.rebuild.Settled(), Logger: n.logger, Packs: n.packs, Repair: n.repair,
		Codec: chunk.NewCodec(n.config.DedupSecret), Manifest: door.Manifest, Chunks: door.Chunks(packs.Background), ScrubKeys: n.keys.ScrubCell,
		Clock: &n.clock, Pace: n.host.CheckPace, Level: func() vault.Level { return n.peers.Map().Level() },
	})
	return nil
}
