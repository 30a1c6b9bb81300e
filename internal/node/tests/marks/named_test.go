package marks_test

import (
	"testing"
)

func TestR16_ASiteThatItsNamesHaveClosedIsNotOpenedByATwinThatLacksThem(t *testing.T) {
	for disks, word := range map[string]string{"empty": "east", "abandoned": "west"} {
		t.Run(disks, func(t *testing.T) {
			withAbandoned(t, "lock", func(_ *testing.T, a *abandoned) {
				a.later.PutBack(a.Site(0))
				for _, m := range a.Site(1) {
					m.Disk = a.later.Images[m]
				}
				if disks == "empty" {
					empty(a.Steered, a.Site(1))
				}
				a.BootAndSettle(a.Site(0))
				a.BootAndSettle(a.Site(1))
				requireWaitsForTheWord(a.Steered, a.id, word)
			})
		})
	}
}
