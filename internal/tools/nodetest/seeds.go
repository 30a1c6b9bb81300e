package nodetest

import (
	"flag"
)

// The seeds that the seeded tests run.
var (
	Seeds = flag.Uint64("seeds", 1, "how many seeds each seeded test runs")
	First = flag.Uint64("first", 0, "the first seed")
)
