package choose

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// wordReader gives the paths that history has left in a listing's Source.
type wordReader struct{}

func (wordReader) Details(l *Listing) (*Details, error) {
	details := new(Details)
	letters, isDated := strings.CutSuffix(l.Source, "@")
	for _, letter := range letters {
		path := "/" + string(letter)
		if isDated {
			path += "/" + l.Created.Format(time.DateOnly)
		}
		details.Paths, details.Top = append(details.Paths, path), path
	}
	return details, nil
}

func (r wordReader) Describe(backups []*Listing) {
	for _, l := range backups {
		l.Details, _ = r.Details(l)
	}
}

func (wordReader) TopIsImplied(*Listing) (bool, error) { return false, nil }

func requestOf(t *testing.T, words string) (r Request, all bool) {
	number := func(text string) int {
		n, err := strconv.Atoi(text)
		require.NoError(t, err)
		return n
	}
	switches := map[string]*bool{"normal": &r.Normal, "one": &r.OneJob, "overwrite": &r.Overwrites, "all": &all}
	for word := range strings.FieldsSeq(words) {
		switch name, value, _ := strings.Cut(word, "="); {
		case name == "job" && value[0] == '#':
			r.Job = vault.BackupID{0: byte(number(value[1:])), 15: 1}.String()
		case name == "job":
			r.Job = value
		case name == "saved":
			r.Saved = value
		case name == "at":
			r.At = firstDay.Add(time.Duration(number(value)) * day)
		default:
			require.Contains(t, switches, word)
			*switches[word] = true
		}
	}
	return r, all
}

func answerOf(err error, backups ...*Listing) string {
	var words []string
	if refusal, is := errors.AsType[*JobsError](err); is {
		words, backups = []string{"jobs"}, nil
		for _, job := range refusal.Jobs {
			backups = append(backups, job.Newest)
		}
	} else if _, is := errors.AsType[*DoubtError](err); is {
		return "doubt"
	} else if vault.KindOf(err) == vault.NotFound {
		return "none"
	} else if err != nil {
		return err.Error()
	}
	for _, l := range backups {
		words = append(words, strconv.Itoa(dayOf(l.Created)))
	}
	return strings.Join(words, " ")
}

func answer(backups []*Listing, request Request, all bool) string {
	if all {
		taken, err := All(backups, request, wordReader{})
		return answerOf(err, taken...)
	}
	outcome, err := Backup(backups, request, wordReader{})
	if err != nil {
		return answerOf(err)
	}
	return answerOf(nil, outcome.Backup)
}

func TestWrittenChoices(t *testing.T) {
	text, err := os.ReadFile("testdata/choices.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		if line = strings.Join(strings.Fields(line), " "); line == "" || line[0] == '#' {
			continue
		}
		t.Run(line, func(t *testing.T) {
			columns := strings.Split(line, "|")
			require.Len(t, columns, 3)
			request, all := requestOf(t, columns[1])
			require.Equal(t, strings.TrimSpace(columns[2]), answer(history(columns[0]), request, all))
		})
	}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// drawHistory returns the backups of a few jobs, which may share names and paths, in any order.
func drawHistory(random *rand.Rand) string {
	var jobs, words []string
	for range 1 + random.IntN(4) {
		name, filters := pick(random, "", "", "n=", "m="), pick(random, "", "", "-x", "-y", "-xy")
		jobs = append(jobs, name+pick(random, "a"+filters, "b"+filters, "ab"+filters, "a@", "w*", "x*"))
	}
	for range 1 + random.IntN(12) {
		mark := ""
		if random.IntN(4) == 0 {
			mark = pick(random, "!", "!", "?", "<", "~")
		}
		words = append(words, pick(random, jobs...)+mark)
	}
	return strings.Join(append(words, jobs[0]), " ")
}

func drawRequest(random *rand.Rand, backups []*Listing) string {
	some := pick(random, backups...)
	details, _ := wordReader{}.Details(some)
	path, ofDay := pick(random, details.Paths...), dayOf(some.Created)
	return strings.Join([]string{
		pick(random, "", "job=n", "job=m", "job=fullest", "job="+path, fmt.Sprint("job=#", ofDay)),
		pick(random, "", "", "", "saved="+path, "saved=/b"),
		pick(random, "", "", fmt.Sprint("at=", ofDay+random.IntN(5))),
		pick(random, "", "normal", "normal", "one", "overwrite"),
	}, " ")
}

// brokenFilter says which part of a request a backup does not fit, or "". It goes by the manual, and uses no Line.
func brokenFilter(l *Listing, r Request, backups []*Listing) string {
	details, _ := wordReader{}.Details(l)
	like := slices.IndexFunc(backups, func(b *Listing) bool { return b.ID.String() == r.Job })
	isRenamed := func(b *Listing) bool {
		return b.Job == r.Job && b.Created.After(l.Created) && b.Source == l.Source && slices.Equal(b.omits, l.omits)
	}
	switch {
	case !r.At.IsZero() && l.Created.After(r.At):
		return "at"
	case r.Saved != "" && !slices.Contains(details.Paths, r.Saved):
		return "saved"
	case strings.HasPrefix(r.Job, "/") && !slices.Contains(details.Paths, r.Job):
		return "the job's path"
	case len(r.Job) == 1 && l.Job != r.Job && (l.Job != "" || !slices.ContainsFunc(backups, isRenamed)):
		return "the job's name"
	case like < 0:
		return ""
	case namesDiffer(l.Job, backups[like].Job), backups[like].Independent && l != backups[like]:
		return "the ID's job"
	case !r.Normal && (l.Source != backups[like].Source || !l.Independent && !slices.Equal(l.omits, backups[like].omits)):
		return "the ID's paths and exclusions"
	}
	return ""
}

func TestCH4_ADrawnChoicePassesItsFilters(t *testing.T) {
	const seeds = 20_000
	chosen := 0
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 4))
		words := drawHistory(random)
		backups := history(words)
		asked := drawRequest(random, backups)
		request, _ := requestOf(t, asked)
		scenario := fmt.Sprintf("seed %d: %s | %s", seed, words, asked)

		all, _ := All(backups, request, wordReader{})
		for _, l := range all {
			require.Empty(t, brokenFilter(l, request, backups), "%s all | %d", scenario, dayOf(l.Created))
		}
		outcome, err := Backup(backups, request, wordReader{})
		if err != nil {
			require.Contains(t, []vault.Kind{vault.NotFound, vault.Invalid}, vault.KindOf(err), scenario)
			continue
		}
		chosen++
		l := outcome.Backup
		scenario += fmt.Sprint(" | ", dayOf(l.Created))
		require.Empty(t, brokenFilter(l, request, backups), scenario)
		if request.Normal {
			isAlarm := func(b *Listing) bool { return (b.Unusual || b.Doubtful) && !b.Created.After(l.Created) }
			require.True(t, l.Whole() && !slices.ContainsFunc(backups, isAlarm), scenario)
		} else {
			require.Same(t, all[len(all)-1], l, scenario)
		}
		if request.OneJob || request.Normal || request.Overwrites && request.Job != "" {
			isRival := func(b *Listing) bool { return !b.Independent && !l.Independent && namesDiffer(b.Job, l.Job) }
			require.False(t, slices.ContainsFunc(all, isRival), scenario)
		}
	}
	require.Greater(t, chosen, seeds/3)
}
