package recovery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/lockvault/lockvault/internal/base/vault"
)

var now = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func manualsPlan(t testing.TB) string {
	page, err := os.ReadFile("../../../docs/recover.md")
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(page), "```yaml\n")
	plan, _, _ := strings.Cut(rest, "```")
	return plan
}

func TestTheManualsPlanIsReadAsEditorsSaveIt(t *testing.T) {
	text := manualsPlan(t)
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	at := time.Date(2027, 1, 4, 18, 0, 0, 999_999_999, time.FixedZone("", 3600))
	for _, saved := range []string{text, wide, "\ufeff" + text, strings.ReplaceAll(text, "\n", " \r\n")} {
		plan, err := parse([]byte(saved), now)
		require.NoError(t, err)
		require.Equal(t, &Plan{Deadline: time.Hour, Steps: []Step{
			{Sources: []string{"records-db", "pacs-*"}, To: "/srv/recovered/{source}", Critical: true, At: at, at: "2027-01-04 18:00+01:00"},
			{Sources: []string{"web*"}, To: "/srv/recovered/{source}", At: at, at: "2027-01-04 18:00+01:00"},
		}}, plan)
	}
}

func TestNoSlipPassesInSilence(t *testing.T) {
	for slip, message := range map[[2]string]string{
		{"critical: true", "critcal: true"}:                   `line 6: unknown key "critcal"`,
		{"critical: true", "critical:"}:                       "line 6: one value",
		{"critical: true", "critical: ture"}:                  "true or false",
		{"2027-01-04 18:00+01:00", "04/01/2027"}:              "line 1",
		{"2027-01-04 18:00+01:00", ""}:                        "line 1: one value",
		{"18:00+01:00", "18:00"}:                              "its offset",
		{" 18:00+01:00", ""}:                                  "its offset",
		{"deadline: 1h", "deadline: 60"}:                      "line 2",
		{"[records-db, 'pacs-*']", "records-db, db"}:          "go in a list",
		{"[records-db, 'pacs-*']", "[]"}:                      "line 4",
		{"'web*'", "‘web*’"}:                                  "typographic",
		{"'web*'", "web\u200b*"}:                              "invisible",
		{"'web*'", "!web2 web*"}:                              "for a tag",
		{"critical: true", "delete: true\n    overwrite: no"}: "overwrites too",
		{"'web*'", "web["}:                                    "not a valid pattern",
		{"/srv/recovered", "~/recovered"}:                     "absolute",
		{"{source}", "{name}"}:                                "only {source}",
		{"{source}", "$HOST"}:                                 "only {source}",
		{"  - sources: 'web*'", "    sources: web*"}:          "already given",
	} {
		_, err := parse([]byte(strings.Replace(manualsPlan(t), slip[0], slip[1], 1)), now)
		require.ErrorContains(t, err, message, slip[1])
	}
}

func FuzzPlan(f *testing.F) {
	f.Add(manualsPlan(f), "../x")
	f.Fuzz(func(t *testing.T, text, source string) {
		_, _ = parse([]byte(text), now)
		if step := (Step{To: "/srv/{source}"}); source != "" {
			require.Equal(t, filepath.Clean("/srv"), filepath.Dir(step.Destination(source)))
		}
	})
}

func TestF371_OnlyAChosenBackupBindsAJournalToItsCluster(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	try := func(cluster string, r Record) error {
		j := OpenJournal(path)
		err := j.Bind([]byte(cluster))
		if err == nil {
			j.Note("db", r)
		}
		require.NoError(t, j.Close(false))
		return err
	}
	chosen := Record{vault.NewBackupID(0, 0, 1, 7), Chosen}
	require.NoError(t, try("wrong", Record{Stage: wanted}))
	require.NoError(t, try("right", chosen))
	require.NoError(t, try("right", chosen))
	require.ErrorContains(t, try("wrong", chosen), "another cluster")
}

func TestAJournalOutlivesACrashButNotALongRest(t *testing.T) {
	path, id := filepath.Join(t.TempDir(), "journal"), vault.NewBackupID(0, 0, 1, 7)
	j := OpenJournal(path)
	j.Note("a", Record{id, Done})
	j.Note("b", Record{id, Begun})
	j.Note("b", Record{id, Done})
	require.NoError(t, j.Close(false))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-5))

	j = OpenJournal(path)
	require.Equal(t, records{"a": {id, Done}, "b": {id, Begun}}, j.records)
	require.NoError(t, j.Close(false))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-journalLife-time.Hour)))
	j = OpenJournal(path)
	require.Empty(t, j.records)
	require.NoError(t, j.Close(true))
	require.NoFileExists(t, path)
}
