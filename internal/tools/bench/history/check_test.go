package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// script makes a record about one backup from steps such as "0-1 backup done lock=5",
// with times in seconds. A client is tied to the backup's home unless the step says twin.
// A redaction makes a copy of 2 bytes, or as "second" one of 3. The source has one case.
func script(t *testing.T, text string) (events []*Event) {
	id := vault.NewBackupID(0, 0, 1, 1)
	copyID := vault.NewBackupID(0, 0, 1, 2)
	for line := range strings.SplitSeq(text, ";") {
		e := &Event{ID: id, Source: "s", Bytes: 1, Digest: "d", Site: 1, Hold: "h", Cases: []string{"c"}}
		var start, end int
		_, err := fmt.Sscanf(strings.TrimSpace(line), "%d-%d %s %s", &start, &end, &e.Verb, &e.Answer)
		require.NoError(t, err, line)
		e.Start, e.End, e.Answer = time.Duration(start)*time.Second, time.Duration(end)*time.Second, strings.ReplaceAll(e.Answer, "-", " ")
		if e.Verb = strings.ReplaceAll(e.Verb, "-", " "); e.Verb == verbRedact {
			e.Bytes, e.Digest, e.Cases = 2, "redacted", nil
		}
		for _, word := range strings.Fields(line)[3:] {
			name, value, _ := strings.Cut(word, "=")
			span, _ := time.ParseDuration(value + "s")
			switch name {
			case "twin":
				e.Site = 2
			case "lock":
				e.Lock = span
			case "keep":
				e.Keep = span
			case "read":
				e.LastRead = span
			case "wipe":
				e.LosesLog, e.LostAt, e.ID = true, e.Start, vault.BackupID{}
			case "apart":
				e.Alone = true
			case "amid":
				e.Amid = true
			case "off":
				e.Off = true
			case "unsigned":
				e.BadReceipt = "unsigned"
			case "untrue":
				e.Wrong = "untrue"
			case "elsewhere":
				e.Cell = 1
			case "site":
				e.Cell = everyCell
			case "second":
				e.Bytes, e.Cases = 3, []string{"c"}
				if e.Verb == verbBackup {
					e.ID = vault.NewBackupID(0, 0, 1, 3)
				}
			case "third":
				e.Bytes, e.ID = 4, vault.NewBackupID(0, 0, 1, 4)
			case "others":
				e.Listed = append(e.Listed, Listed{ID: vault.NewBackupID(0, 0, 1, 3), Bytes: 3}, Listed{ID: vault.NewBackupID(0, 0, 1, 4), Bytes: 4})
			case "first-try":
				e.Listed = append(e.Listed, Listed{ID: vault.NewBackupID(0, 0, 1, 9), Bytes: 1, Unconfirmed: value == "", Alone: true})
			case "held":
				e.Held = true
			case "policy":
				e.Policy = span
			case "open", "closed":
				e.What = name
			case "named":
				e.Copy = copyID
			case "of-copy":
				e.ID, e.Digest = copyID, "redacted"
			case "unredacted":
				e.Digest = "d"
			case "copy", "doubted-copy":
				e.Listed = append(e.Listed, Listed{ID: copyID, Bytes: 2, Unconfirmed: name != "copy"})
			case "second-copy":
				e.Listed = append(e.Listed, Listed{ID: vault.NewBackupID(0, 0, 1, 3), Bytes: 3})
			case "wrong":
				e.Digest = "other"
			case "committed", "unconfirmed", "alone":
				e.Listed = []Listed{{ID: id, Bytes: 1, Unconfirmed: name != "committed", Alone: name == "alone", LockedUntil: span.Milliseconds()}}
			default:
				require.Fail(t, "unknown word", word)
			}
		}
		events = append(events, e)
	}
	return events
}

func TestTheCheckAllowsWhatTheManualAllows(t *testing.T) {
	for _, text := range []string{
		"0-1 backup done; 2-3 restore done twin; 4-5 erase done; 6-7 restore not-found; 6-7 erase not-found",
		"0-1 backup unknown; 2-3 list done alone; 4-5 list done twin; 6-7 restore done; 8-9 list done twin committed",
		"0-1 backup unknown; 2-3 list done alone; 4-5 fault done wipe; 6-7 list done",
		"0-9 backup unavailable; 1-2 list done alone; 3-20 fault done wipe; 10-11 list done",
		"0-9 backup failed; 1-2 list done alone; 3-20 fault done wipe; 10-11 list done",
		"0-9 backup done; 1-2 list done alone; 3-20 fault done wipe; 4-5 list done; 10-11 list done committed",
		"0-1 backup unknown; 2-3 list done; 4-5 list done twin",
		"0-1 backup unknown; 2-3 list done twin unconfirmed; 4-5 list done; 6-7 list done committed; 8-9 list done twin unconfirmed",
		"0-1 backup done; 2-3 erase unknown; 4-5 list done twin unconfirmed; 6-7 list done unconfirmed; 6-7 restore done; 8-9 list done; 10-11 list done twin unconfirmed",
		"0-1 backup done; 2-3 erase unknown; 4-5 list done unconfirmed; 6-7 list done committed",
		"0-1 backup done lock=5; 2-3 erase locked; 50-51 erase locked; 52-53 erase done",
		"0-1 backup done keep=2; 1-2 hold done; 9-10 release done; 11-12 list done",
		"0-1 backup done; 2-9 restore done read=3; 4-5 erase done",
		"0-1 backup done; 2-20 erase done; 3-4 list done twin unconfirmed; 5-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 backup done; 2-20 erase unavailable; 3-4 list done twin unconfirmed; 5-9 fault done wipe twin; 10-11 list done twin committed",
		"0-30 fault done wipe twin; 1-2 backup done lock=5; 3-4 erase locked; 5-6 list done committed=9; 8-9 erase done; 10-11 restore not-found twin",
		"0-1 backup unknown; 2-3 list done alone; 4-5 fault done wipe site; 6-7 list done",
		"0-1 backup done; 2-3 redact done named; 4-5 list done copy; 4-5 restore done of-copy; 4-5 restore not-found",
		"0-1 backup done; 2-3 redact unknown; 4-5 list done twin doubted-copy; 6-7 list done unconfirmed; 8-9 list done copy",
		"0-1 backup done; 2-3 redact unknown; 4-5 list done unconfirmed; 6-7 list done committed",
		"0-1 backup done; 2-3 redact unknown; 4-5 list done twin doubted-copy; 6-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 backup done keep=5; 2-3 redact done named; 6-7 list done",
		"0-1 backup done; 2-3 redact done named; 2-3 redact not-found second; 4-5 erase done of-copy; 6-7 list done",
		"0-1 backup done; 1-2 open-case done; 2-3 close-case failed; 4-5 redact done; 6-7 close-case done; 8-9 list done copy; 8-9 show-case done closed",
		"1-2 open-case done; 2-3 close-case done; 4-5 backup done; 6-7 list done committed",
		"0-1 backup done; 2-3 hold-source done; 4-5 erase locked; 6-7 release-source done; 8-9 erase done",
		"0-1 backup done policy=4 second; 2-3 backup done policy=4; 4-5 backup done policy=4 third; 7-8 list done others",
		"0-1 backup done policy=4; 2-3 erase locked",
		"2-3 bad-backup failed; 4-5 bad-backup full; 6-7 ask done",
		"0-9 backup done; 1-2 list done first-try; 3-20 fault done wipe; 10-11 list done committed",
		"0-1 backup done; 2-9 redact done; 3-8 fault done wipe twin; 4-5 list done twin doubted-copy; 7-10 erase done of-copy; 11-12 list done",
		"0-1 backup done keep=1 held; 2-3 erase locked; 4-5 erase unknown; 8-9 list done committed",
	} {
		require.Empty(t, Check(script(t, text)).Violations, text)
	}
}

func TestTheCheckExcusesNoListingOfWhatOneLogLacks(t *testing.T) {
	for _, text := range []string{
		"0-1 backup unknown; 2-3 list done unconfirmed; 4-5 list done twin",
		"0-1 backup unknown; 2-3 list done unconfirmed; 4-5 fault done wipe; 6-7 list done twin",
		"0-9 backup unavailable; 1-2 list done unconfirmed; 3-20 fault done wipe; 10-11 list done",
		"0-1 backup unknown; 2-3 list done twin unconfirmed; 4-5 fault done wipe twin; 6-7 list done twin",
		"0-1 backup done; 2-3 list done twin unconfirmed",
		"0-1 backup done; 2-20 erase done; 3-4 list done twin; 5-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 backup done; 2-20 erase unavailable; 3-4 list done twin; 5-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 backup done; 2-3 erase unknown; 4-5 list done twin; 6-7 list done unconfirmed",
		"0-1 backup done; 2-3 erase done; 4-5 list done twin unconfirmed",
		"0-1 backup done; 2-3 erase unknown; 4-5 list done twin; 6-7 list done twin unconfirmed",
		"0-1 backup done keep=2; 10-11 list done twin; 12-13 list done twin unconfirmed",
		"0-1 backup done; 3-4 erase unknown; 2-5 restore not-found twin; 6-7 list done unconfirmed",
		"0-1 backup done; 2-3 erase unknown; 4-5 list done twin unconfirmed; 6-7 list done twin committed",
		"0-1 backup done lock=50; 2-20 erase locked; 3-4 list done twin unconfirmed; 5-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 backup done; 2-20 erase unavailable; 3-4 list done twin unconfirmed; 5-9 fault done wipe twin; 10-11 list done twin committed; 21-22 list done",
		"0-1 backup done; 2-4 erase unavailable; 3-4 list done twin; 5-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 backup done; 2-20 erase unavailable; 3-4 list done twin; 5-9 fault done wipe twin; 10-11 list done twin committed; 21-22 list done",
		"0-1 backup done; 2-20 erase unavailable; 3-4 list done twin; 5-9 fault done wipe twin; 10-11 list done twin committed; 21-22 list done twin",
		"0-1 backup done lock=50; 2-20 erase locked; 3-4 list done twin; 5-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 backup done; 2-3 hold done; 4-20 erase locked; 5-6 list done twin; 7-9 fault done wipe twin; 10-11 list done twin committed",
		"0-1 fault done wipe twin; 2-3 backup done; 4-5 list done twin unconfirmed",
		"0-1 backup unknown; 2-3 list done alone; 6-7 list done; 8-9 list done twin",
		"0-1 fault done wipe; 2-3 backup unknown; 4-5 list done unconfirmed; 6-7 list done; 8-9 list done committed",
		"0-1 backup done; 2-3 redact unknown; 4-5 list done twin copy; 6-7 list done unconfirmed",
		"0-1 backup done; 2-3 redact unknown; 4-5 list done twin copy; 6-9 fault done wipe twin; 10-11 list done twin committed",
	} {
		require.NotEmpty(t, Check(script(t, text)).Violations, text)
	}
}

func TestARowReturnsOrStaysAtTheTwinOnlyForAReason(t *testing.T) {
	for _, removed := range []string{"0-1 backup done; 2-3 erase unknown; ", "0-1 backup done keep=2; "} {
		for text, right := range map[string]bool{
			"10-11 list done twin; 12-15 fault done wipe twin; 13-14 list done twin alone":                           true,
			"4-12 fault done wipe twin; 10-11 list done twin; 13-14 list done twin unconfirmed":                      true,
			"4-9 fault done wipe twin; 10-11 list done twin; 13-14 list done twin unconfirmed":                       false,
			"4-9 fault done wipe twin; 10-11 list done twin; 13-14 list done twin alone":                             false,
			"4-5 list done twin; 6-9 fault done wipe twin; 10-11 list done twin; 13-14 list done twin unconfirmed":   false,
			"10-11 list done twin; 12-15 fault done wipe; 16-17 list done twin unconfirmed":                          false,
			"10-11 list done twin apart; 12-13 list done twin alone":                                                 true,
			"10-11 list done twin apart; 12-13 list done twin unconfirmed":                                           false,
			"10-11 list done twin; 12-13 list done twin alone":                                                       false,
			"8-9 list done twin; 10-11 list done twin apart; 12-13 list done twin alone":                             false,
			"10-13 list done twin; 12-14 list done twin alone":                                                       true,
			"10-11 list done; 12-13 gc done; 14-15 list done twin unconfirmed":                                       false,
			"10-11 list done; 12-13 gc done; 14-15 list done twin alone":                                             false,
			"4-9 fault done wipe twin; 10-11 list done; 12-13 gc done; 14-15 list done twin unconfirmed":             false,
			"10-11 list done; 12-15 gc done; 14-16 list done twin unconfirmed":                                       true,
			"10-11 list done; 9-13 gc done; 14-15 list done twin unconfirmed":                                        true,
			"10-11 list done; 12-13 gc unavailable; 14-15 list done twin unconfirmed":                                true,
			"10-11 list done; 12-13 gc done; 14-19 fault done wipe twin; 15-16 list done twin alone":                 true,
			"10-11 list done; 12-13 gc done; 14-19 fault done wipe twin elsewhere; 15-16 list done twin unconfirmed": false,
		} {
			require.Equal(t, right, len(Check(script(t, removed+text)).Violations) == 0, removed+text)
		}
	}
}

func TestTheCheckNamesThePromiseThatIsBroken(t *testing.T) {
	for text, promise := range map[string]string{
		"0-1 backup done; 2-3 restore done wrong":                                                                                  savedTwice,
		"0-1 backup done; 2-3 restore not-found twin":                                                                              savedTwice,
		"0-1 backup unavailable; 2-3 list done committed":                                                                          savedTwice,
		"0-1 backup done keep=9; 2-3 list done":                                                                                    savedTwice,
		"0-1 backup done; 2-3 erase unavailable; 4-5 list done":                                                                    savedTwice,
		"0-1 backup unknown; 2-3 list done unconfirmed; 4-5 list done":                                                             savedTwice,
		"0-1 backup done lock=9; 2-3 erase done":                                                                                   locksHold,
		"0-1 backup done keep=1; 1-2 lock done lock=9; 5-6 list done":                                                              locksHold,
		"0-1 backup done lock=3; 1-2 erase locked; 8-9 list done":                                                                  locksHold,
		"0-1 backup done; 2-3 hold done; 4-5 erase done":                                                                           locksHold,
		"0-1 backup done lock=200000000; 2-3 lock done lock=1":                                                                     locksHold,
		"0-1 backup done; 2-3 erase done; 4-5 restore done":                                                                        erasedIsGone,
		"0-1 backup done; 2-3 erase done; 4-5 list done twin committed":                                                            erasedIsGone,
		"0-1 backup done; 2-9 restore not-found read=6; 4-5 erase done":                                                            erasedIsGone,
		"0-1 backup done; 2-3 erase done; 4-5 list done twin; 6-9 fault done wipe twin; 10-11 list done twin committed":            erasedIsGone,
		"0-1 backup done; 2-20 erase done; 3-4 list done twin; 10-11 list done twin committed":                                     listingsAgree,
		"0-1 backup done; 2-20 erase done; 3-4 list done twin; 5-9 fault done wipe; 10-11 list done twin committed":                listingsAgree,
		"0-1 backup done; 2-20 erase done; 3-4 list done twin; 5-9 fault done wipe twin elsewhere; 10-11 list done twin committed": listingsAgree,
		"0-1 backup unknown; 2-3 list done unconfirmed; 4-5 fault done wipe elsewhere; 6-7 list done":                              savedTwice,
		"0-1 backup done; 2-9 fault done wipe; 3-4 restore damaged":                                                                cleanupIsSafe,
		"0-9 backup unavailable; 1-2 list done unconfirmed":                                                                        savedTwice,
		"0-9 backup unavailable; 1-2 list done unconfirmed; 3-20 fault done wipe twin":                                             savedTwice,
		"0-9 backup unavailable; 1-2 list done unconfirmed; 10-20 fault done wipe":                                                 savedTwice,
		"0-9 backup unavailable; 1-2 list done committed; 3-20 fault done wipe":                                                    savedTwice,
		"0-9 backup unavailable; 3-20 fault done wipe; 10-11 list done unconfirmed":                                                savedTwice,
		"0-1 backup done; 2-3 restore damaged":                                                                                     cleanupIsSafe,
		"0-1 backup unknown; 2-3 list done committed; 4-5 list done twin; 6-7 list done committed":                                 listingsAgree,
		"0-1 backup done; 2-3 lock done lock=5 committed=5; 4-5 list done twin committed=4":                                        listingsAgree,
		"0-1 backup done; 2-3 erase locked":                                                                                        trueAnswers,
		"0-1 backup done; 2-3 erase done unsigned":                                                                                 trueAnswers,
		"0-1 backup done; 2-3 ask done untrue":                                                                                     trueAnswers,
		"0-1 backup done; 2-3 bad-backup done":                                                                                     trueAnswers,
		"0-1 backup done; 2-3 overstep done":                                                                                       accessHolds,
		"0-1 backup done; 2-400 restore hung":                                                                                      workResumes,
	} {
		violations := Check(script(t, text)).Violations
		require.NotEmpty(t, violations, text)
		require.Equal(t, promise, violations[0].Promise, text)
	}
}

func TestTheCheckCatchesFaultsInRedactionsCasesAndPolicies(t *testing.T) {
	for _, c := range []struct{ record, promise, why string }{
		{"0-1 backup done; 2-3 redact done named; 4-5 restore done of-copy unredacted", savedTwice, "other bytes"},
		{"0-1 backup done; 2-3 redact done named; 4-5 restore not-found of-copy twin", savedTwice, "nothing explains"},
		{"0-1 backup done keep=9; 2-3 redact done named; 4-5 list done", savedTwice, "nothing explains"},
		{"0-1 backup done; 2-3 redact unavailable; 4-5 list done copy", savedTwice, "nothing explains"},
		{"0-1 backup done; 2-3 redact done; 4-5 restore done", erasedIsGone, "nothing explains"},
		{"0-1 backup done; 2-9 restore not-found read=6; 4-5 redact done", erasedIsGone, "gave bytes"},
		{"0-1 backup done lock=9; 2-3 redact done", locksHold, "nothing explains"},
		{"0-1 backup done; 2-3 redact done unsigned", trueAnswers, "receipt"},
		{"0-1 backup done; 2-3 redact unknown; 4-5 list done committed copy", swapIsWhole, "together"},
		{"0-1 backup done; 2-3 redact unknown; 2-3 redact unknown second; 4-5 list done copy second-copy", swapIsWhole, "together"},
		{"0-1 backup done; 2-3 redact unknown; 4-5 list done", swapIsWhole, "neither"},
		{"0-1 backup done; 2-3 redact unknown; 4-5 list done copy; 6-7 erase done of-copy; 8-9 list done committed", swapIsWhole, "after its copy"},
		{"0-1 backup done; 2-5 redact unknown; 3-4 erase done; 6-7 list done copy", swapIsWhole, "also swapped"},
		{"0-1 backup done; 2-3 redact unknown; 4-5 list done twin copy; 6-9 fault done wipe; 10-11 list done twin committed", listingsAgree, "nothing explains"},
		{"0-1 backup done; 2-3 close-case done; 4-5 list done twin committed", caseIsTrue, "still holds"},
		{"0-9 backup done; 2-3 close-case done; 10-11 restore done", caseIsTrue, "still holds"},
		{"0-1 backup done; 2-5 redact unknown second; 3-4 close-case done; 6-7 list done second-copy", caseIsTrue, "still holds"},
		{"0-1 open-case done; 2-3 show-case not-found", trueAnswers, "forgotten"},
		{"0-1 close-case done; 2-3 show-case done open", trueAnswers, "open again"},
		{"0-1 close-case unavailable; 2-3 show-case done closed", trueAnswers, "refused"},
		{"0-1 backup done keep=1 held; 8-9 list done", locksHold, "nothing explains"},
		{"0-9 backup done; 1-2 list done first-try", savedTwice, "only ID"},
		{"0-9 backup done; 1-2 list done first-try=1; 3-20 fault done wipe", savedTwice, "only ID"},
		{"0-9 backup done; 1-2 list done first-try twin; 3-20 fault done wipe", savedTwice, "only ID"},
		{"0-9 backup done; 1-2 list done first-try; 3-20 fault done wipe twin", savedTwice, "only ID"},
		{"0-9 backup done; 3-20 fault done wipe; 10-11 list done first-try", savedTwice, "only ID"},
		{"0-1 backup done; 2-9 redact done; 3-8 fault done wipe twin; 4-5 list done twin copy; 11-12 list done", swapIsWhole, "neither"},
		{"0-1 backup done; 2-3 lock done lock=120 committed=122; 4-5 lock done lock=100 committed=122", locksHold, "nothing explains"},
		{"0-1 backup done; 2-3 erase unknown; 3-4 list done twin; 5-6 restore not-found twin; 7-8 list done unconfirmed", listingsAgree, "nothing explains"},
		{"0-1 backup done held; 2-3 erase done", locksHold, "nothing explains"},
		{"0-1 backup done held; 2-3 erase unknown; 8-9 list done", locksHold, "nothing explains"},
		{"0-1 hold-source done; 2-3 backup done; 4-5 redact done", locksHold, "hold on its source"},
		{"0-1 backup done; 2-3 hold-source done; 4-5 release-source done; 6-7 erase locked", trueAnswers, "nothing explains"},
		{"0-1 backup done policy=4 second; 2-3 backup done policy=4; 3-4 backup done policy=4 third; 4-5 list done others", savedTwice, "nothing explains"},
		{"0-1 backup done policy=4; 2-3 backup done policy=4 second; 4-5 backup done policy=4 third; 20-21 list done others", savedTwice, "nothing explains"},
		{"0-1 backup done policy=4 second; 2-3 backup done policy=4 third; 4-5 backup done policy=4; 20-21 list done others", savedTwice, "nothing explains"},
		{"0-1 backup done policy=4; 2-3 list done committed=9; 4-5 erase done", locksHold, "nothing explains"},
	} {
		violations := Check(script(t, c.record)).Violations
		require.True(t, slices.ContainsFunc(violations, func(v Violation) bool {
			return v.Promise == c.promise && strings.Contains(v.Why, c.why)
		}), "%s: %+v", c.record, violations)
	}
}

func TestAPolicyMustLockTheFirstAndThinTheRest(t *testing.T) {
	due := time.UnixMilli(100_000)
	first, old := Listed{LockedUntil: 200_000}, Listed{}
	require.NoError(t, policyApplied([]Listed{first, {Created: 99_000}, {SourceHeld: true}, old}, due))
	require.ErrorContains(t, policyApplied([]Listed{old}, due), "not locked")
	require.ErrorContains(t, policyApplied([]Listed{first, old, old}, due), "not expired")
}

func TestTheTrailMustHaveWhatClientsWereTold(t *testing.T) {
	for _, c := range []struct {
		record, trail string
		missing       int
	}{
		{"0-1 backup done; 2-3 restore done twin; 4-5 fault done wipe", "", 1},
		{"0-1 backup done; 2-3 restore done; 4-5 fault done wipe amid; 6-7 restore done", "restore", 0},
		{"0-1 backup done; 2-6 lock done; 4-5 fault done wipe", "", 1},
		{"0-1 backup done; 2-3 redact done; 4-5 restore not-found", "redact", 0},
		{"0-1 backup done; 2-3 redact done", "erase", 1},
		{"0-1 backup done; 2-3 lock done; 4-5 restore done; 6-7 erase locked", "lock restore", 1},
		{"0-1 backup done; 6-7 erase locked", "erase", 1},
		{"0-1 backup done; 6-7 erase locked", "refused-erase", 0},
		{"0-1 backup done; 6-7 erase locked; 8-9 fault done wipe twin amid", "", 1},
		{"0-1 backup done; 2-3 restore not-found", "refused-erase", 1},
		{"0-1 backup done; 2-3 restore done; 4-5 restore done", "restore", 1},
		{"0-1 backup done; 2-3 hold done; 4-5 release done; 6-7 erase done", "hold", 2},
		{"0-1 backup done; 2-3 restore not-found", "expire", 0},
		{"0-1 backup done; 2-3 restore not-found", "restore", 1},
		{"0-3 backup done; 2-4 restore not-found twin", "", 0},
		{"0-3 backup done; 2-4 restore not-found", "", 1},
		{"0-3 backup done; 3-4 restore not-found twin", "", 1},
		{"0-1 backup done; 2-3 restore not-found; 4-5 fault done wipe", "", 1},
		{"0-1 fault done wipe; 2-3 backup done; 4-5 restore not-found", "", 1},
		{"0-1 backup done; 2-3 restore done; 4-5 fault done wipe", "", 1},
		{"0-1 backup done; 2-3 restore done; 4-5 fault done wipe amid", "", 0},
		{"0-1 backup done; 1-3 restore done; 4-5 fault done wipe", "", 0},
		{"0-1 backup done; 2-3 restore done; 40-50 fault done wipe", "", 1},
		{"0-1 backup done; 2-3 lock done; 4-5 fault done wipe", "", 1},
	} {
		events, trail := script(t, c.record), map[entry]int{}
		for action := range strings.FieldsSeq(c.trail) {
			action, refused := strings.CutPrefix(action, "refused-")
			trail[entry{id: events[0].ID, action: action, refused: refused}]++
		}
		require.Len(t, unaudited(events, trail), c.missing, c)
	}
}

func TestTheTrailMustHaveEachChangeOfASetting(t *testing.T) {
	events := script(t, "0-1 set-hold done; 2-3 set-hold done off; 4-5 set-quota unknown; 6-7 open-case done")
	for _, e := range events {
		e.ID = vault.BackupID{}
	}
	trail := map[entry]int{{subject: "s", action: "hold"}: 2, {subject: "s", action: "case open"}: 1}
	require.Equal(t, events[1:2], unaudited(events, trail))
}

func TestARecordIsTrueWhereverItEnds(t *testing.T) {
	var written strings.Builder
	r, id := &recorder{began: time.Now(), out: &written}, vault.NewBackupID(0, 0, 1, 1)
	backup, erase := &Event{Verb: verbBackup, ID: id}, &Event{Verb: verbErase, ID: id}
	r.begin(backup)
	r.add(backup, nil)
	r.begin(erase)
	r.add(&Event{Verb: verbRestore, ID: id, Start: r.now()}, vault.NotFound)
	events, err := ReadRecord(strings.NewReader(written.String()))
	require.NoError(t, err)
	require.Len(t, events, 3)
	require.Empty(t, Check(events).Violations)
}

func FuzzAnyRecordCanBeChecked(f *testing.F) {
	f.Add(`{"verb":"backup","answer":"done","source":"s","bytes":1,"end":1}{"verb":"list","source":"s","answer":"done","listed":[{"bytes":1}]}`)
	f.Add(`{"verb":"fault","start":5,"end":1}{"verb":"erase","start":9,"end":3}`)
	f.Fuzz(func(t *testing.T, text string) {
		if events, err := ReadRecord(strings.NewReader(text)); err == nil {
			require.LessOrEqual(t, Check(events).Operations, len(events))
		}
	})
}
