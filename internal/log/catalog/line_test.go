package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

var drawnFilters = [][]uint32{nil, {1}, {2}, {1, 2}}

// drawRecord fills in a commit of "db" that may be empty, and may not have been compared with its predecessor.
func (w *world) drawRecord(random *rand.Rand, c *Commit, placed bool) {
	b := c.Backup
	b.Source, b.Tracked, b.Series, b.Filters = "db", true, 1+random.Uint32N(2), drawnFilters[random.IntN(len(drawnFilters))]
	b.Files, b.Gaps = 100*uint64(min(random.IntN(3), 1)), [][]uint32{nil, nil, {9}}[random.IntN(3)]
	b.ComparedWith = Newest(w.at(east), "db").GetOrder()
	c.Waived, c.AllowEmpty = uint32(AnyName|NoQuota), random.IntN(2) == 0
	if placed {
		b.Place = new(api.LinePlace)
	}
}

// drawStep commits, parks, unparks, marks, redacts or erases a backup. placed says that a new one is of level 4.
func (w *world) drawStep(random *rand.Rand, placed bool) {
	w.pass(time.Second)
	listed, parked := w.listed(east), slices.Collect(Parked(w.at(east)))
	switch draw := random.IntN(12); {
	case draw < 6 || len(listed) == 0:
		u := w.begin(east, &Upload{Source: "db"})
		commit := w.commitCommands(u, 1, refsOf(1))[0]
		w.drawRecord(random, commit.GetCommit(), placed)
		if _, err := w.try(east, commit); err == nil { // an empty one may be refused
			w.carry(u.ID())
		}
	case draw < 8:
		command := w.groupOfOne(true)
		w.drawRecord(random, command.GetCommitGroup().Members[0].Commit, placed)
		w.do(east, command)
	case draw == 8 && len(parked) > 0:
		b := parked[0]
		w.do(west, ToExpect(b, b.EncodedRefs(w.at(east)), vault.LineLevel)...)
		w.do(east, ToUnpark(b.ID(), &Unpark{Date: w.date, TwinsWrap: new(Wrap), Clocks: new(Clocks)}))
		w.carry(b.ID())
		w.do(east, ToDropParked(b.ID(), nil))
	default:
		w.drawChange(random, GetBackup(w.at(east), listed[random.IntN(len(listed))]))
	}
}

func (w *world) drawChange(random *rand.Rand, b *Backup) {
	in := w.intent(Action_ERASE)
	switch random.IntN(3) {
	case 0:
		in.Action, in.Marks = Action_MARK, b.shared()
		in.Marks.Rejudged, in.Marks.Churn = b.Rejudged+1, &api.Churn{UsualFiles: random.Uint32N(2), Unusual: random.IntN(2) == 0}
		w.intend(b.ID(), in)
		w.carry(b.ID())
		return
	case 1:
		_, in = w.swap(b.ID(), refsOf(1))
		in.Copy.Files = uint64(random.IntN(2))
		in.Copy = b.RedactedAs(in.Copy)
	}
	require.Zero(w, w.change(b.ID(), in))
}

func TestR3_TheLastBackupOfALineIsFoundWhateverBecomesOfItsRow(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		for step := range 60 {
			w.drawStep(random, step >= 15)
			for site := range vault.Site(vault.Sites) {
				var before []*Backup
				for _, id := range w.listed(site) {
					b := GetBackup(w.at(site), id)
					require.Equal(t, lastOfLine(before, b).GetId(), committedBefore(w.at(site), b.Kin(), b).GetId(), "seed %d", seed)
					before = append(before, b)
				}
				for _, b := range before {
					require.Equal(t, lastOfLine(before, b).GetId(), LastCommittedIn(w.at(site), b.Kin()).GetId(), "seed %d", seed)
				}
			}
		}
	}
}

// Most are filed without a look at any other record, which must change no verdict.
func TestR30_ANewBackupIsMisjudgedJustIfItWasNotComparedWithItsLinesLast(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(20) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		for step := range 60 {
			known := w.listed(east)
			w.drawStep(random, step >= 15)
			b := Newest(w.at(east), "db")
			if b.GetPlace() == nil || b.Replaces != nil || slices.Contains(known, b.ID()) {
				continue
			}
			for site := range vault.Site(vault.Sites) {
				last := committedBefore(w.at(site), b.Kin(), b)
				require.Equal(t, last != nil && b.misses(last), isMisjudged(w.at(site), b.ID()), "seed %d", seed)
				verdicts[isMisjudged(w.at(site), b.ID())]++
			}
		}
	}
	require.Len(t, verdicts, 2)
}

// lastOfLine searches a list for what the index should give.
func lastOfLine(backups []*Backup, like *Backup) *Backup {
	for _, b := range slices.Backward(backups) {
		if b.Line().Same(like.Line()) && (b.Replaces == nil || b.Files > 0) {
			return b
		}
	}
	return nil
}

func TestR3_TheLogTakesTheLastBackupInTheLineThatIsNamed(t *testing.T) {
	w := newWorld(t)
	ofLine := func(filters ...uint32) vault.BackupID {
		return w.stored(&Backup{Tracked: true, Series: 1, Filters: filters, Place: new(api.LinePlace)})
	}
	first, second, quick := ofLine(), ofLine(), ofLine(7)
	foreign := w.stored(&Backup{Source: "other", Tracked: true, Series: 1})
	for lineOf, parent := range map[vault.BackupID]vault.BackupID{first: second, second: second, quick: quick, foreign: quick, {}: quick} {
		id := w.newID(east)
		begin := beginCommand(id, &Upload{Source: "db"})
		begin.GetBegin().LineOf = lineOf[:]
		w.do(east, begin)
		require.Equal(t, parent[:], GetUpload(w.at(east), id).Parent)
	}
}
