package jobfile

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	shortestEvery = 15 * time.Minute
	daysPerWeek   = 7
)

// Run is the time in which one run of a job is due. A backup that begins at or after Opens serves it.
// It has no length on a night when summer time skips the whole window.
type Run struct{ Opens, Closes time.Time }

// Schedule says when a job's runs are due. It is read in the zone of the time that is given.
type Schedule struct {
	Window human.Hours
	// Every, unless it is 0, cuts each window into runs of this length. The last may be shorter.
	Every time.Duration
	// Days has a bit for each time.Weekday on which the window opens. None stands for all.
	Days uint8
}

// LastOpened returns the last run to have opened by now.
func (s Schedule) LastOpened(now time.Time) Run {
	opens, closes := s.Window.LastOpened(now)
	for s.Days != 0 && s.Days&(1<<opens.Weekday()) == 0 {
		opens, closes = s.Window.LastOpened(opens.Add(-time.Second))
	}
	if s.Every == 0 || !opens.Before(closes) {
		return Run{opens, closes}
	}
	passed := min(now.Sub(opens), closes.Sub(opens)-1).Truncate(s.Every)
	opens = opens.Add(passed)
	return Run{opens, opens.Add(min(s.Every, closes.Sub(opens)))}
}

// Before returns the run before another.
func (s Schedule) Before(r Run) Run { return s.LastOpened(r.Opens.Add(-time.Second)) }

func (s *Schedule) set(window, every string, days []string) error {
	err := cmp.Or(s.setWindow(window), unlessEmpty(every, s.setEvery))
	for _, day := range days {
		err = cmp.Or(err, s.addDays(day))
	}
	return err
}

func (s *Schedule) setWindow(text string) error {
	window, ok := human.ParseHours(text)
	if !ok {
		return errors.New(`a job needs a "window", such as 22:00-06:00`)
	}
	s.Window = window
	return nil
}

func (s *Schedule) setEvery(text string) error {
	span, err := human.ParseSpan(text)
	if s.Every = span.Length(); err != nil || s.Every < shortestEvery || s.Every >= 24*time.Hour || s.Every%time.Minute != 0 {
		return errors.New(`"every" reads like 30min or 4h, from 15min to under a day; for rarer runs give only a "window" and "days"`)
	}
	return nil
}

// addDayList reads what addDays does, several times over with commas between.
func (s *Schedule) addDayList(text string) (err error) {
	for days := range strings.SplitSeq(text, ",") {
		err = cmp.Or(err, s.addDays(days))
	}
	return err
}

// addDays reads a day, or a range such as mon-fri.
func (s *Schedule) addDays(text string) error {
	from, to, isRange := strings.Cut(strings.ReplaceAll(text, "–", "-"), "-")
	if !isRange {
		to = from
	}
	first, last := weekdayOf(from), weekdayOf(to)
	if first < 0 || last < 0 {
		return errors.New("days read like sun, [mon, thu] or mon-fri")
	}
	for s.Days |= 1 << first; first != last; s.Days |= 1 << first {
		first = (first + 1) % daysPerWeek
	}
	return nil
}

var dayNames = []string{"sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday"}

const shortDayLetters = 3

// weekdayOf returns -1 for a word that is not a day's English name, or at least its first three letters.
func weekdayOf(word string) int {
	word = strings.ToLower(strings.TrimSpace(word))
	return slices.IndexFunc(dayNames, func(name string) bool { return len(word) >= shortDayLetters && strings.HasPrefix(name, word) })
}

// dayList returns the days as a job stores them, from Monday.
func (s Schedule) dayList() (days []string) {
	for i := range daysPerWeek {
		if day := (i + 1) % daysPerWeek; s.Days&(1<<day) != 0 {
			days = append(days, dayNames[day][:shortDayLetters])
		}
	}
	return days
}

// String reads like "22:00-06:00", or "08:00-18:00 every 2h on mon,tue".
func (s Schedule) String() string {
	text := s.Window.String()
	if s.Every != 0 {
		text += " every " + strings.Replace(strings.TrimSuffix(human.Span{Duration: s.Every}.String(), "0s"), "h0m", "h", 1)
	}
	if s.Days != 0 {
		text += " on " + strings.Join(s.dayList(), ",")
	}
	return text
}

// IsRarerThan reports whether a schedule leaves out one of another's days, or has fewer runs on a day.
func (s Schedule) IsRarerThan(other Schedule) bool {
	const allDays = 1<<daysPerWeek - 1
	return cmp.Or(other.Days, allDays)&^cmp.Or(s.Days, allDays) != 0 || s.runsPerWindow() < other.runsPerWindow()
}

func (s Schedule) runsPerWindow() int64 {
	if s.Every == 0 {
		return 1
	}
	opens, closes := s.Window.LastOpened(time.Unix(0, 0).UTC())
	return int64((closes.Sub(opens) + s.Every - 1) / s.Every)
}
