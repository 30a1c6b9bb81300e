package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

const fileBytes = 1 << 20

// files is an amount of files of fileBytes each.
func files(count uint64) Amount { return Amount{count * fileBytes, count} }

// madeOn returns the record of a backup which was made on some day, and whose line usually replaces so many thousandths.
func madeOn(day int64, count uint64, usual uint32) *Backup {
	return &Backup{
		Tracked: true, Created: day * dayMillis, Files: count, LogicalBytes: count * fileBytes,
		Churn: &api.Churn{UsualBytes: usual, UsualFiles: usual, Turn: uint32(day)},
	}
}

func TestR30_TheVerdictOnOneBackup(t *testing.T) {
	const today, yesterday, lastWeek = 10, 9, 3
	type outcome struct {
		unusual, doubtful bool
		cut               int64
	}
	normal, alarm, doubt := outcome{cut: yesterday}, outcome{unusual: true, cut: yesterday}, outcome{doubtful: true, cut: yesterday}
	quiet, lacking, whole := madeOn(yesterday, 1000, 10), madeOn(yesterday, 400, 10), []*Backup{madeOn(lastWeek, 1000, 10)}
	donor := func(b *Backup, fresh, shared, named uint64) Donor {
		return Donor{Backup: b, Size: b.size(), New: files(fresh), Shared: files(shared), Named: files(named), Alike: true}
	}
	donated := func(fresh, shared, named uint64, further ...Donor) Comparison {
		return Comparison{Last: quiet, New: files(fresh), Donors: append([]Donor{donor(quiet, fresh, shared, named)}, further...)}
	}
	retired := madeOn(lastWeek, 1000, 30)
	ofLevel3 := madeOn(yesterday, 1000, 600)
	ofLevel3.Churn.Wider = &api.Churn{UsualBytes: 5, UsualFiles: 5, BetweenBytes: 30, BetweenFiles: 30}
	for name, c := range map[string]struct {
		facts Comparison
		files uint64
		want  outcome
	}{
		"nothing to compare with":        {Comparison{}, 1000, outcome{}},
		"a check was skipped":            {Comparison{Last: quiet, Suspect: true}, 1000, doubt},
		"just under a tenth":             {Comparison{Last: quiet, New: files(99)}, 1000, normal},
		"a tenth":                        {Comparison{Last: quiet, New: files(100)}, 1000, alarm},
		"files are only added":           {Comparison{Last: quiet, New: files(1000)}, 2000, normal},
		"all of a tiny source":           {Comparison{Last: madeOn(yesterday, 15, 0), New: files(15)}, 15, normal},
		"a disk is wiped":                {Comparison{Last: quiet, richer: []*Backup{quiet}}, 1000, doubt},
		"a disk is cut short":            {Comparison{Last: quiet, richer: []*Backup{quiet}}, 400, normal},
		"it hides what it left out":      {Comparison{Last: quiet, Vague: true}, 900, doubt},
		"0.7.0's figure for a full job":  {Comparison{Last: ofLevel3, New: files(300)}, 1000, alarm},
		"and what a quick one saw first": {Comparison{Last: ofLevel3, New: files(150)}, 1000, normal},

		"a share is readable again":     {Comparison{Last: lacking, New: files(600), Fuller: whole}, 1000, normal},
		"and has been encrypted":        {Comparison{Last: lacking, New: files(600), Fuller: whole, Unseen: files(600)}, 1000, outcome{unusual: true, cut: lastWeek}},
		"and so has all else":           {Comparison{Last: lacking, New: files(1000), Fuller: whole, Unseen: files(1000)}, 1000, outcome{unusual: true, cut: lastWeek}},
		"and has changed each day":      {Comparison{Last: lacking, New: files(600), Fuller: []*Backup{madeOn(lastWeek, 1000, 40)}, Unseen: files(280)}, 1000, outcome{doubtful: true, cut: lastWeek}},
		"deleted files come back":       {Comparison{Last: lacking, New: files(600), Former: whole[0]}, 1000, normal},
		"they come back as noise":       {Comparison{Last: lacking, New: files(600), Former: whole[0], Returned: files(600)}, 1000, outcome{unusual: true, cut: lastWeek}},
		"a new exclude":                 {donated(0, 0, 0), 500, normal},
		"a new path":                    {donated(5000, 0, 0), 6000, normal},
		"one path for another":          {donated(500, 0, 0), 1000, normal},
		"one exclude for another":       {donated(500, 500, 0), 1000, doubt},
		"an edit hides no attack":       {donated(300, 300, 300), 900, alarm},
		"nor does a far smaller job":    {donated(50, 50, 50), 50, alarm},
		"which may have all changes":    {donated(10, 10, 10), 20, normal},
		"only a further donor has them": {donated(1000, 0, 0, donor(retired, 800, 800, 800)), 1000, outcome{unusual: true, cut: lastWeek}},
		"its alarm beats a doubt":       {donated(1000, 800, 0, donor(retired, 800, 800, 800)), 1000, outcome{unusual: true, cut: lastWeek}},
		"but not the first's alarm":     {donated(800, 800, 800, donor(retired, 800, 800, 800)), 1000, alarm},
		"its files have drifted":        {donated(1000, 0, 0, donor(retired, 210, 210, 210)), 1000, normal},
		"copies beside the files":       {donated(1000, 1000, 1000), 2000, normal},
	} {
		v := c.facts.verdict(madeOn(today, c.files, 0))
		assert.Equal(t, c.want, outcome{v.churn.GetUnusual(), v.doubtful, v.cut / dayMillis}, name)
	}
}

func TestR30_WhichBackupsOfALineAreUnusual(t *testing.T) {
	const size, day = 1 << 30, 24 * time.Hour
	type step struct {
		after           time.Duration
		replaced, added uint64 // in hundredths of the first backup
	}
	every := func(after time.Duration, replaced ...uint64) (steps []step) {
		for _, share := range replaced {
			steps = append(steps, step{after, share, 0})
		}
		return steps
	}
	afterQuiet := func(steps ...[]step) []step { return append(make([]step, 30), slices.Concat(steps...)...) }
	for name, c := range map[string]struct {
		files  uint64
		steps  []step
		alarms []int
	}{
		"all is encrypted":               {1000, every(day, 2, 100, 1), []int{1}},
		"at the second backup":           {1000, every(day, 100), []int{0}},
		"and then put back":              {1000, every(day, 100, 0, 100), []int{0, 2}},
		"a fifth of a quiet machine":     {1000, append(make([]step, 20), step{day, 20, 0}), []int{20}},
		"an import doubles it":           {1000, []step{{day, 2, 0}, {day, 2, 100}}, nil},
		"a busy database":                {2, every(day, 10, 40, 10, 45, 100), []int{4}},
		"a compressed dump":              {1, every(day, 100, 100, 100), nil},
		"a new rate is learnt in two":    {1000, every(day, 1, 90, 90, 90), []int{1, 2}},
		"and by an hourly job too":       {1000, every(time.Hour, 1, 90, 90, 90), []int{1, 2}},
		"an attack in three steps":       {1000, afterQuiet(every(time.Hour, 9, 40, 51)), []int{31, 32}},
		"a rise counts on the next day":  {1000, afterQuiet(every(23*time.Hour, 9, 40)), nil},
		"a later rise waits in its turn": {1000, afterQuiet(every(time.Hour, 1), every(19*time.Hour, 9), every(2*time.Hour, 40)), []int{32}},
		"a weekly job fades by days":     {1000, every(7*day, 0, 0, 0, 20), []int{3}},
	} {
		var alarms []int
		last := &Backup{Files: c.files, LogicalBytes: size}
		for i, s := range c.steps {
			b := &Backup{Tracked: true, Created: last.Created + s.after.Milliseconds()}
			b.Files, b.LogicalBytes = last.Files+c.files*s.added/100, last.LogicalBytes+size*s.added/100
			fresh := Amount{size * (s.replaced + s.added) / 100, c.files * (s.replaced + s.added) / 100}
			Comparison{Last: last, New: fresh, Place: new(api.LinePlace)}.Mark(b)
			if last = b; b.Churn.Unusual {
				alarms = append(alarms, i)
			}
		}
		assert.Equal(t, c.alarms, alarms, name)
	}
}

func TestR30_ANewLineTakesOverItsDonorsUsualChange(t *testing.T) {
	unchangedSince := func(donor *Backup) Comparison {
		return Comparison{Last: donor, Donors: []Donor{donor.AsDonor()}, Place: new(api.LinePlace)}
	}
	for name, c := range map[string]struct {
		files, replaced uint64
		days            int64
		unusual         bool
	}{
		"an edited job is as quiet":            {1000, 200, 1, true},
		"a quick job may have all the changes": {100, 50, 1, false},
		"but its wholesale loss shows":         {30, 30, 1, true},
		"a larger job's own files are unknown": {10_000, 4000, 1, false},
		"a weekly job replaces more":           {1000, 200, 7, false},
		"but not most":                         {1000, 700, 7, true},
	} {
		first, second := madeOn(31, c.files, 0), madeOn(31+c.days, c.files, 0)
		unchangedSince(madeOn(30, 1000, 25)).Mark(first)
		v := Comparison{Last: first, New: files(c.replaced)}.verdict(second)
		assert.Equal(t, c.unusual, v.churn.Unusual, name)
	}
	quick := madeOn(2, 100, 0)
	unchangedSince(madeOn(1, 1000, 175)).Mark(quick)
	assert.EqualValues(t, firstShare, quick.Churn.UsualFiles, "a new source has shown nothing that could be scaled")
}

func TestF325_TheUsualChangeOfFilesThatComeBackLapses(t *testing.T) {
	last := &Backup{Tracked: true, Files: 1000, Created: dayMillis}
	// It returns whether all files raise an alarm when they come back changed, after some quiet days.
	comeBackAfter := func(days int) bool {
		for left := days; left >= 0; left-- {
			b, c := &Backup{Tracked: true, Files: 1000, Created: last.Created + dayMillis}, Comparison{Last: last}
			if left == 0 {
				c.Former, c.Returned.Files = last, b.Files
			}
			c.Mark(b)
			last = b
		}
		return last.Churn.Unusual
	}
	var alarms []bool
	for _, days := range []int{5, 5, 20, 20, 100, 100, 100} {
		alarms = append(alarms, comeBackAfter(days))
	}
	assert.Equal(t, []bool{true, true, false, false, true, true, true}, alarms)
}
