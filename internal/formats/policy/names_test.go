package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var lateEvening = time.Date(2027, 1, 8, 23, 30, 5, 0, time.UTC)

func TestZ9_OnlyWhatIsSurelyATimeLetsBackupsBeThinned(t *testing.T) {
	undated := StrandName([][]byte{[]byte("db_2027-01-08.sql")}, lateEvening, lateEvening)
	for stamp, isTime := range map[string]bool{
		"_23-30-05": true, "_23.30.01": true, "T101500": true, "_10:15": true,
		"_233005": false, "_23-30": false, "_10-20-30": false, "_23-30-06": false,
	} {
		name := StrandName([][]byte{[]byte("db_2027-01-08" + stamp + ".sql")}, lateEvening, lateEvening)
		require.Equal(t, isTime, string(name) == string(undated), stamp)
	}
}

func TestZ9_ThePartOfANameThatChangesInEachRunIsFound(t *testing.T) {
	seconds := fmt.Sprint(lateEvening.Unix() - 600)
	for name, part := range map[string]string{
		"db_20270108_233005.sql": "233005", "db_2027-01-08_22-00-01.sql": "22-00-01",
		"db-" + seconds + ".sql": seconds, "/tmp/tmp.Xy12AbCd34": "tmp.Xy12AbCd34",
		"db_2027-01-08_23-30-05.sql": "", "db_20270108T220001.sql": "", "db_20270108_1002": "", "db_20260108_233005.sql": "",
		"patient-4857773456.zip": "", "/home": "",
	} {
		require.Equal(t, part, string(ChangingPart([]byte(name), lateEvening)), name)
	}
}

func TestZ2_ANamesDayIsItsEarliestOwnDate(t *testing.T) {
	dayOf := func(path string) uint32 { return NamedDay([][]byte{[]byte("/etc"), []byte(path)}, lateEvening) }
	today := uint32(lateEvening.Unix() / (24 * 60 * 60))
	require.Equal(t, today, dayOf("/scans/20270108"))
	require.Equal(t, today-2, dayOf("/snap/2027-01-08/scans/2027-01-06"))
	require.Equal(t, today+1, dayOf("/archive/2026-03-01/2027-01-09"))
	require.Zero(t, dayOf("/archive/2026-03-01"))
}
