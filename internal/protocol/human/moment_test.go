package human

import (
	"encoding/json"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func TestMomentsAreReadAsPeopleWriteThem(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	require.NoError(t, err)
	now := time.Date(2027, 7, 5, 12, 0, 0, 0, london)
	for text, last := range map[string]string{
		"2027-07-04": "2027-07-04T22:59:59.999Z", " 2027-07-04  14:30 ": "2027-07-04T13:30:00.999Z",
		"2027-07-04t14:30:05z": "2027-07-04T14:30:05.999Z", "2027-07-04 14:30:05.25+02": "2027-07-04T12:30:05.25Z",
		"2027-07-04 14:30 UTC": "2027-07-04T14:30:00.999Z", "2027-07-04 14:30:05 -0500": "2027-07-04T19:30:05.999Z",
		"36h ago": "2027-07-03T23:00:00Z", "2027-10-31 01:30+01:00": "2027-10-31T00:30:00.999Z",
	} {
		m, err := ParseMoment(text, now)
		require.NoError(t, err, text)
		require.Equal(t, last, m.Last.UTC().Format("2006-01-02T15:04:05.999Z"), text)
	}
	for _, text := range []string{"", "01/02/2027", "2027-02-30", "14:30", "36h", "-1h ago", "2027-07-04 14:30 EST", "0001-01-01", "2027-10-31 01:30", "2027-03-28 01:30"} {
		_, err := ParseMoment(text, now)
		require.Error(t, err, text)
	}
}

func FuzzMoment(f *testing.F) {
	f.Add("2027-07-04 14:30:05.25+02")
	f.Fuzz(func(t *testing.T, text string) {
		if m, err := ParseMoment(text, time.Now()); err == nil {
			require.False(t, m.Last.Before(m.First))
		}
	})
}

func TestADayIsWholeWhereSummerTimeStartsAtMidnight(t *testing.T) {
	santiago, err := time.LoadLocation("America/Santiago")
	require.NoError(t, err)
	for day, want := range map[string][2]string{"2023-09-02": {"02 00:00", "02 23:59"}, "2023-09-03": {"03 01:00", "03 23:59"}} {
		m, err := ParseMoment(day, time.Now().In(santiago))
		require.NoError(t, err)
		require.Equal(t, want, [2]string{m.First.In(santiago).Format("02 15:04"), m.Last.In(santiago).Format("02 15:04")})
	}
}

func TestN70_ADateFromJSONNamesOneInstant(t *testing.T) {
	onTheSecond := time.Date(2027, 1, 8, 18, 35, 3, 0, time.UTC)
	encoded, err := json.Marshal(Exact{onTheSecond})
	require.NoError(t, err)
	var text string
	require.NoError(t, json.Unmarshal(encoded, &text))
	moment, err := ParseMoment(text, onTheSecond)
	require.NoError(t, err)
	require.Equal(t, Moment{onTheSecond, onTheSecond}, moment)
}
