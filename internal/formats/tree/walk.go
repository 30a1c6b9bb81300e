package tree

import (
	"cmp"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A survey goes through the nodes of entries depth first, in both trees at once. So it holds one inner node for each
// level and the leaves that are being read, whatever a tree says of its size, and refuses overlapping nodes at once.

// branch is a node that has been pointed to.
type branch struct {
	child
	level int
}

// cursor is a place in one of the trees.
type cursor struct {
	uses int64 // 1 in the new tree, and -1 in the earlier
	// ahead holds what has yet to be passed, the next last.
	ahead []branch
	// leaves have been passed, and wait to be read together. After each comes the path in followers.
	leaves    []child
	followers []string
	bytes     uint32
}

// follower returns the first path that has yet to be passed. None is empty but a tree's first.
func (c *cursor) follower() string {
	if len(c.ahead) == 0 {
		return ""
	}
	return c.next().first
}

func (c *cursor) next() branch { return c.ahead[len(c.ahead)-1] }

func (c *cursor) pass() branch {
	b := c.next()
	c.ahead = c.ahead[:len(c.ahead)-1]
	return b
}

// enter puts an inner node's children in the place of the node, which has been passed.
func (c *cursor) enter(n *node) error {
	if len(c.ahead) > 0 && Compare(n.children[len(n.children)-1].first, c.follower()) >= 0 {
		return damaged(errOrder)
	}
	for i := len(n.children) - 1; i >= 0; i-- {
		c.ahead = append(c.ahead, branch{n.children[i], n.level - 1})
	}
	return nil
}

// walk counts the nodes of entries that only one of the trees has, and what they point to.
func (s *survey) walk(root vault.Pointer, earlier *vault.Pointer) error {
	now, before := &cursor{uses: 1}, &cursor{uses: -1}
	err := s.begin(now, root)
	if err == nil && earlier != nil {
		err = s.begin(before, *earlier)
	}
	work := newWorkers(s.ctx)
	for err == nil && len(now.ahead)+len(before.ahead) > 0 && work.running.Err() == nil {
		switch {
		case len(before.ahead) == 0:
			err = s.open(work, now)
		case len(now.ahead) == 0:
			err = s.open(work, before)
		case now.next() == before.next():
			kept := now.pass()
			if before.pass(); now.follower() != "" && now.follower() != before.follower() {
				s.checkSeam(work, kept, now.follower())
			}
		// The other tree has nothing left that starts so early, or that starts here and is so high.
		case cmp.Or(Compare(now.follower(), before.follower()), before.next().level-now.next().level) <= 0:
			err = s.open(work, now)
		default:
			err = s.open(work, before)
		}
	}
	if err == nil && work.running.Err() == nil {
		s.readLeaves(work, now)
		s.readLeaves(work, before)
	}
	return cmp.Or(work.group.Wait(), err, s.ctx.Err())
}

func (s *survey) begin(c *cursor, root vault.Pointer) error {
	top, err := loadRootBy(s.ctx, s.fetch, s.held.skim, root)
	if err != nil {
		return err
	}
	if err := s.countNode(root, c.uses); err != nil {
		return err
	}
	if c.uses > 0 {
		s.summary.OnlyRoot = top.level == 0 && !top.skimmed.hasLists
	}
	if top.level == 0 {
		return s.leaf(top, "", c.uses)
	}
	return c.enter(top)
}

// open passes a node that the other tree lacks. It leaves a leaf that must be fetched to the workers.
func (s *survey) open(work workers, c *cursor) error {
	b := c.pass()
	if err := cmp.Or(s.allow(b.pointer, c.uses), s.countNode(b.pointer, c.uses)); err != nil {
		return err
	}
	if b.level > 0 || s.held.find(b.pointer) != nil {
		nodes, err := loadChildrenBy(s.ctx, s.fetch, s.held.skim, []child{b.child}, b.level+1)
		switch {
		case err != nil:
			return err
		case b.level == 0:
			return s.leaf(nodes[0], c.follower(), c.uses)
		}
		return c.enter(nodes[0])
	}
	c.leaves, c.followers, c.bytes = append(c.leaves, b.child), append(c.followers, c.follower()), c.bytes+b.pointer.Size
	if len(c.leaves) == maxFetchNodes || c.bytes >= maxFetchBytes {
		s.readLeaves(work, c)
	}
	return nil
}

func (s *survey) readLeaves(work workers, c *cursor) {
	leaves, followers, uses := c.leaves, c.followers, c.uses
	if c.leaves, c.followers, c.bytes = nil, nil, 0; len(leaves) == 0 {
		return
	}
	work.start(func() error {
		nodes, err := loadChildrenBy(s.ctx, s.fetch, s.held.skim, leaves, 1)
		for i := 0; i < len(nodes) && err == nil; i++ {
			err = s.leaf(nodes[i], followers[i], uses)
		}
		return err
	})
}

// leaf checks that a leaf fits in its place, and counts its entries.
func (s *survey) leaf(n *node, follower string, uses int64) error {
	var err error
	if n.first() == "" {
		err = position{}.admits(n.skimmed.first)
	}
	if err == nil && follower != "" {
		err = n.skimmed.last.admits(position{path: follower})
	}
	if err != nil {
		return damaged(err)
	}
	return s.countEntries(n.skimmed, uses)
}

// checkSeam checks that a path may follow a node that both trees have, where the earlier tree has not shown so.
func (s *survey) checkSeam(work workers, kept branch, follower string) {
	work.start(func() error {
		n := &node{level: kept.level + 1, children: []child{kept.child}}
		for n.level > 0 {
			nodes, err := loadChildrenBy(s.ctx, s.fetch, s.held.skim, n.children[len(n.children)-1:], n.level)
			if err != nil {
				return err
			}
			n = nodes[0]
		}
		if err := n.skimmed.last.admits(position{path: follower}); err != nil {
			return damaged(err)
		}
		return nil
	})
}
