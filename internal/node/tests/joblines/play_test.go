package joblines_test

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// dawn is when histories begin. It is after any real file's change time, so that clients trust the times that they see.
var dawn = time.Date(2100, 1, 4, 0, 0, 0, 0, time.UTC)

// source is a machine, and all the backups that it has made.
type source struct {
	*disk
	name    string
	backups []*backup
	// Its control source makes the same backups until the follows job has run. It then makes only those of that line, followed.
	follows  string
	followed *backup
	// judged counts the backups whose verdicts have been checked.
	judged int
	// broken has the rules that it has been reported for.
	broken map[string]bool
}

func (s *source) control() string { return s.name + "-control" }

func (s *source) left() []*backup { return where(s.backups, func(b *backup) bool { return !b.gone }) }

// player plays a history on real nodes. It moves their wall clocks to let days pass, so nothing that needs a countdown expires.
type player struct {
	nodetest.TwoSites
	history
	clients [vault.Sites]*client.Client
	sources map[string]*source
	played  int
	level   vault.Level
	hour    int
	isCut   bool
	// met counts the occasions on which each rule had something to judge.
	met map[string]int
}

func play(t *testing.T, h history) {
	p := &player{history: h, sources: map[string]*source{}, level: min(h[0].Level, vault.KnownLevel), met: map[string]int{}}
	for _, s := range h {
		if s.Source != "" && p.sources[s.Source] == nil {
			p.sources[s.Source] = &source{disk: newDisk(t), name: s.Source, broken: map[string]bool{}}
		}
	}
	begin := func(m *site.Map) {
		time.Sleep(time.Until(dawn))
		m.Settings.FormatLevel = uint32(p.level)
	}
	nodetest.WithSteeredMap(t, 1, begin, func(t *testing.T, cluster *nodetest.Steered) {
		p.TwoSites = nodetest.TwoSites{Steered: cluster, Ctx: t.Context()}
		for at, name := range nodetest.SiteNames {
			p.clients[at] = p.ClientWith(client.Options{Site: name, Cache: new(nodetest.MapCache), Network: &p.Network})
		}
		for _, s := range h {
			p.played++
			p.play(s, p.sources[s.Source])
		}
		p.heal()
		p.check()
		p.checkExpiry()
		t.Log("occasions:", p.met)
	})
}

func (p *player) play(next step, s *source) {
	switch next.Do {
	case "start":
	case "wait":
		p.hour = next.Hour
		p.Skew(p.Machines, time.Until(p.now()))
		time.Sleep(2 * time.Second) // until each site has read the other's clocks
	case "upgrade":
		p.upgrade()
	case "cut":
		p.Cut()
		p.isCut = true
	case "heal":
		p.heal()
	case "check":
		p.check()
	case "add":
		s.add(next.Folder, next.Count)
	case "edit":
		s.edit(next.Folder, next.Count)
	case "encrypt":
		s.encrypt(next.Folder, next.Count, next.Names)
	case "backup", "dump":
		p.backUp(s, next)
	case "follow":
		s.follows = next.Job
	case "redact":
		p.redact(s, next.Count)
	case "erase":
		p.eraseAlarm(s)
	case "thin":
		p.thin(s, next)
	default:
		p.T.Fatalf("no step is called %q", next.Do)
	}
}

func (p *player) now() time.Time { return dawn.Add(time.Duration(p.hour) * time.Hour) }

func (p *player) upgrade() {
	if p.level == vault.KnownLevel {
		return
	}
	p.heal()
	p.Must(p.clients[nodetest.East].FinishUpgrade(p.Ctx))
	p.level = vault.KnownLevel
	time.Sleep(settling)
}

// settling is enough for leaders to compare backups again, and for their periodic passes.
const settling = time.Minute

func (p *player) heal() {
	if p.isCut {
		p.Heal()
		p.isCut = false
		time.Sleep(settling)
	}
}

func (p *player) backUp(s *source, next step) {
	b := &backup{step: next, level: p.level, hour: p.hour, parked: p.isCut}
	if !b.isDump() {
		b.files = s.saved(next)
	}
	b.follow(s.backups)
	s.backups = append(s.backups, b)
	b.made = p.send(s, b, s.name)
	hasControl := slices.ContainsFunc(p.history, func(other step) bool { return other.Do == "follow" && other.Source == s.name })
	if hasControl && (s.followed == nil || b.sameLine(s.followed) && b.last.control != nil && !b.last.gone) {
		b.control = p.send(s, b, s.control())
	}
	if s.followed == nil && b.Job == s.follows && b.level >= current {
		s.followed = b
	}
	pause := time.Millisecond // so that each backup has a date of its own
	if p.isCut {
		pause = 3 * time.Second // and by both sites' clocks, which may differ by a second
	}
	time.Sleep(pause)
}

func (p *player) send(s *source, b *backup, as string) *client.BackupResult {
	options := client.BackupOptions{Source: as, Park: b.parked}
	if !b.Unnamed {
		options.Labels = map[string]string{"job": b.Job}
	}
	options.Exclude = b.Without
	input := client.Paths(s.realPaths(b)...)
	if b.isDump() {
		input = client.Stream(b.Paths[0], bytes.NewReader(nodetest.NoiseBytes(uint64(b.Count), b.Count)))
	}
	made, err := p.clients[b.At].Backup(p.Ctx, input, options)
	if !b.parked || client.KindOf(err) != client.OneSite {
		require.NoError(p.T, err, "%s of %s, after:\n%s", b, as, p.soFar(s))
	}
	require.True(p.T, b.isDump() || int(made.Files) == len(b.files), "%s has %d files, and the model %d", b, made.Files, len(b.files))
	return made
}

func (s *source) realPaths(b *backup) (paths []string) {
	for _, name := range b.Paths {
		paths = append(paths, s.real(name))
	}
	return paths
}

// copies returns the backup, and its control if it has one.
func (b *backup) copies() []*client.BackupResult {
	return slices.DeleteFunc([]*client.BackupResult{b.made, b.control}, func(made *client.BackupResult) bool { return made == nil })
}

func (p *player) redact(s *source, back int) {
	backups := where(s.left(), func(b *backup) bool { return !b.isDump() })
	if p.isCut || back >= len(backups) {
		return
	}
	b := backups[len(backups)-1-back]
	number := slices.Max(slices.Collect(maps.Keys(b.files)))
	top := b.Paths[0]
	if len(b.Paths) > 1 {
		top = "."
	}
	name, err := filepath.Rel(top, b.files[number].path)
	require.NoError(p.T, err)
	for _, made := range b.copies() {
		copied, _, err := p.clients[b.At].Redact(p.Ctx, made.ID, []string{filepath.ToSlash(name)})
		require.NoError(p.T, err)
		made.ID = copied.ID
	}
	delete(b.files, number)
	p.met["a redaction"]++
}

func dailies(count int) *client.PolicyRules {
	return &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*client.PolicyTier{{Keep: uint32(count)}, {}, {}, {}}}
}

// expiries returns when a policy would expire each backup that it does not keep.
func (p *player) expiries(at vault.Site, rules *client.PolicyRules) map[client.BackupID]time.Time {
	dates := map[client.BackupID]time.Time{}
	draft := &client.Policies{Policies: []*policy.Policy{{Name: "draft", Rules: rules}}}
	for _, effect := range nodetest.Collect(p.T, p.clients[at].PreviewPolicies(p.Ctx, draft)) {
		if !effect.Expires.IsZero() {
			dates[effect.Backup.ID] = effect.Expires
		}
	}
	return dates
}

// thin erases what is due, since an expiry would wait for its countdown and come at a moment that the history does not fix.
func (p *player) thin(s *source, next step) {
	if p.isCut {
		return
	}
	p.check()
	rules := dailies(next.Count)
	rules.Within += int64(time.Duration(next.KeepAll) * time.Hour)
	expiries := p.expiries(nodetest.East, rules)
	for _, b := range s.left() {
		if date, expires := expiries[b.made.ID]; expires && date.Before(p.now()) {
			p.erase(b)
			p.met["an expiry"]++
		}
	}
}

// eraseAlarm erases an unusual backup whose line has run again. Its alarm must stand.
func (p *player) eraseAlarm(s *source) {
	if p.isCut {
		return
	}
	p.check()
	isCarriedOn := func(b *backup) bool {
		return b.listed.Unusual && slices.ContainsFunc(s.left(), func(next *backup) bool { return next.last == b && next.level >= current })
	}
	if b := newest(where(s.left(), isCarriedOn)); b != nil && b.level >= current {
		p.erase(b)
		b.erased = true
		p.met["an erased alarm"]++
	}
}

func (p *player) erase(b *backup) {
	for _, made := range b.copies() {
		p.Must(p.clients[b.At].Erase(p.Ctx, made.ID))
	}
	b.gone = true
}

func (p *player) soFar(s *source) string {
	return strings.TrimSpace(p.history[:p.played].of(s.name).text(p.T))
}
