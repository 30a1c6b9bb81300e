package main

import (
	"io"
	"strings"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

func printLeftOut(w io.Writer, nodes []string, consequence string) {
	if len(nodes) > 0 {
		human.Printf(w, "Left out %s that did not answer: %s. %s\n", human.Count(len(nodes), "node"), human.Line(strings.Join(nodes, ", ")), consequence)
	}
}
