// Package trial switches variants for one measurement.
package trial

import (
	"os"
	"strings"
)

var letters = os.Getenv("TRIAL")

// On reports whether a variant is chosen.
func On(letter string) bool { return strings.Contains(letters, letter) }
