package site

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A new node's config has its admission, and the first map that it meets may not.
func TestAR13_TwoCopiesOfOneGenerationAdmitTheNodesOfBoth(t *testing.T) {
	complete := &Generation{Number: 1, InForce: 1, Complete: true, Former: []byte{1}, Nodes: []*Admission{{Node: 1}}}
	grown := &Generation{Number: 1, InForce: 1, Former: []byte{1}, Nodes: []*Admission{{Node: 1}, {Node: 2}}}
	for _, g := range []*Generation{complete.Further(grown), grown.Further(complete)} {
		require.True(t, g.Complete)
		require.NotNil(t, g.Admission(2))
	}
	require.Nil(t, complete.Admission(2))
	next := &Generation{Number: 2, InForce: 1, Former: []byte{2}, Nodes: []*Admission{{Node: 1}}}
	require.Nil(t, grown.Further(next).Admission(2))
}
