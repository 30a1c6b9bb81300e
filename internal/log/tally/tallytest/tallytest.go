// Package tallytest checks that a machine's sums are those of its records.
package tallytest

import (
	"bytes"
	"fmt"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Machine is one that keeps sums under its key '#'.
type Machine struct {
	Name  rsm.Machine
	Apply rsm.Apply
	// Step is the command that sums the next records, and Done tells when none is left.
	Step []byte
	Done func(rsm.Reader) bool
}

// Sum logs steps until all of a state's records are summed.
func (m Machine) Sum(state *rsm.Mem, at *rsm.Entry) error {
	for !m.Done(state) {
		if _, err := m.Apply(state, at, m.Step); err != nil {
			return err
		}
	}
	return nil
}

// Check sums a copy of the records anew, and fails if the state's own sums are complete and differ from those.
func (m Machine) Check(state rsm.Reader, at *rsm.Entry) error {
	if !m.Done(state) {
		return nil
	}
	anew, sums := new(rsm.Mem), []byte{byte(m.Name), '#'}
	for key, value := range rsm.ScanPrefix(state, []byte{byte(m.Name)}) {
		if !bytes.HasPrefix(key, sums) {
			anew.Set(key, value)
		}
	}
	if err := m.Sum(anew, at); err != nil {
		return err
	}
	for _, pair := range [][2]rsm.Reader{{state, anew}, {anew, state}} {
		for key, value := range rsm.ScanPrefix(pair[0], sums) {
			if !bytes.Equal(value, pair[1].Get(key)) {
				return fmt.Errorf("the sum %q is %x, and its records give %x", key, state.Get(key), anew.Get(key))
			}
		}
	}
	return nil
}
