package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// party is a group whose home is east. Member i is of source "s<i>", and reaches pack 100+i.
type party struct {
	*world
	id      vault.BackupID
	members []vault.BackupID
}

func (w *world) newParty(members int) *party {
	p := &party{world: w, id: w.newID(east)}
	for range members {
		p.members = append(p.members, w.newID(east))
	}
	return p
}

func (p *party) opening(parents ...vault.BackupID) *Command {
	open := &OpenGroup{Node: 1}
	for i := range p.members {
		open.Members = append(open.Members, &GroupMember{Id: p.members[i][:], Source: fmt.Sprint("s", i)})
	}
	for i := range parents {
		open.Members[i].Parent = parents[i][:]
	}
	return &Command{Id: p.id[:], Op: &Command_OpenGroup{OpenGroup: open}}
}

func (p *party) open(parents ...vault.BackupID) *party {
	p.do(east, p.opening(parents...))
	p.do(west, p.opening(parents...))
	return p
}

func (p *party) secret() uint64 { return uint64(SecretPrefix(p.id))<<32 | 1 }

func (p *party) committing(places ...uint32) *Command {
	commit, wrap := new(CommitGroup), &Wrap{Secret: p.secret(), Nodes: []uint32{1}}
	for _, at := range places {
		b := &Backup{Source: fmt.Sprint("s", at), Created: p.date, Files: 1, Wraps: []*Wrap{wrap, wrap}}
		commit.Members = append(commit.Members, &GroupCommit{Place: at, Commit: &Commit{Backup: b, Refs: &Parts{Last: refsOf(100 + uint64(at)).Encode()}}})
	}
	return &Command{Id: p.id[:], Op: &Command_CommitGroup{CommitGroup: commit}}
}

// commit returns the places that were refused.
func (p *party) commit(places ...uint32) []uint32 {
	p.Helper()
	var refused Refusals
	require.NoError(p, refused.UnmarshalVT(p.do(east, p.committing(places...))))
	return refused.Members
}

func (p *party) secretOpen(member int) [vault.Sites]bool {
	return [...]bool{SecretOpen(p.at(east), east, p.members[member], p.secret()), SecretOpen(p.at(west), west, p.members[member], p.secret())}
}

func (p *party) requireOver() {
	p.Helper()
	for s := range vault.Site(vault.Sites) {
		require.Empty(p, slices.Collect(Groups(p.at(s))))
		require.Empty(p, slices.Collect(Uploads(p.at(s))))
		require.Empty(p, Intents(p.at(s), 1))
	}
}

func TestR5_AGroupWhoseDecisionWasLostIsRolledForwardAsAWhole(t *testing.T) {
	p := newWorld(t).newParty(2).open()
	require.Empty(t, p.commit(0, 1))
	require.True(t, GetBackup(p.at(east), p.members[0]).Unconfirmed)
	p.askTwin(p.members[0], true) // a commit cannot be cancelled, and the answer is lost
	require.Equal(t, atBoth, p.exists(p.members[1]))
	require.True(t, GetBackup(p.at(east), p.members[1]).Unconfirmed)
	p.carry(p.members[1])
	require.False(t, GetBackup(p.at(east), p.members[0]).Unconfirmed)
	p.requireOver()
}

func TestR15_RepeatsOfAGroupsCommandsBringNoMemberBack(t *testing.T) {
	p := newWorld(t).newParty(3).open()
	p.commit(0, 1)
	p.carry(p.id)
	require.Zero(t, p.erase(p.members[0]))
	p.replay()
	_, err := p.try(east, p.committing(2))
	require.ErrorIs(t, err, vault.NotFound)
	for i, want := range [][vault.Sites]bool{atNeither, atBoth, atNeither} {
		require.Equal(t, want, p.exists(p.members[i]))
		require.Equal(t, want, p.secretOpen(i))
	}
	p.requireOver()
}

func TestR7_AnAbandonedGroupNeitherOpensNorCommitsLater(t *testing.T) {
	for _, opened := range []bool{false, true} {
		p := newWorld(t).newParty(1)
		if opened {
			require.Equal(t, atBoth, p.open().secretOpen(0))
		}
		p.do(east, ToAbandon(p.id))
		p.carry(p.id)
		for s, late := range map[vault.Site][]*Command{east: {p.opening(), p.committing(0)}, west: {p.opening()}} {
			for _, command := range late {
				_, err := p.try(s, command)
				require.ErrorIs(t, err, vault.NotFound)
			}
		}
		require.Equal(t, atNeither, p.secretOpen(0))
		p.requireOver()
	}
}

func TestAGroupCommitsWithoutMembersThatAreWithdrawnTakenOrMalformed(t *testing.T) {
	w := newWorld(t)
	p, rival := w.newParty(3).open(), w.newParty(0)
	rival.members = p.members[:1]
	require.Empty(t, rival.open().commit(0))
	w.do(east, ToAbandon(p.members[1]))
	require.Equal(t, []uint32{0, 1, 3}, p.commit(0, 1, 2, 3))
	for _, id := range []vault.BackupID{p.id, rival.id, p.members[1]} {
		w.carry(id)
	}
	for i, want := range [][vault.Sites]bool{atBoth, atNeither, atBoth} {
		require.Equal(t, want, w.exists(p.members[i]))
	}
	require.Equal(t, atBoth, rival.secretOpen(0))
	require.Equal(t, atNeither, p.secretOpen(0))
	p.requireOver()
}

func TestR3_TheTwinPinsAGroupsParentsUntilItHasDecided(t *testing.T) {
	w := newWorld(t)
	parent := w.backup(east, &Upload{Source: "s0"}, refsOf(1))
	p := w.newParty(1).open(parent)
	require.Zero(t, w.erase(parent))
	require.Equal(t, refsOf(1), w.roots(east))
	p.commit(0)
	w.doRaw(west, EpochCommand(1))
	w.catchUp(west) // it adopts the member, and must not end the group for that
	require.Equal(t, refsOf(1, 100), w.roots(west))
	w.carry(p.id)
	require.Equal(t, refsOf(100), w.roots(west))
}

func TestR14_ATwinThatAdoptsAMemberOfAnOpenGroupKeepsItsKey(t *testing.T) {
	p := newWorld(t).newParty(1).open()
	p.commit(0)
	p.catchUp(west)
	p.carry(p.id)
	require.False(t, GetBackup(p.at(west), p.members[0]).Keyless(west))
	require.Equal(t, atBoth, p.secretOpen(0))
}

// Cleanup waits for a group's end, and looks only when there is an event.
func TestATwinThatHasAdoptedAllMembersAnnouncesTheirGroupsEnd(t *testing.T) {
	p := newWorld(t).newParty(1).open()
	p.commit(0)
	p.catchUp(west)
	require.NotNil(t, GetUpload(p.at(west), p.id))
	events := 0
	for _, c := range ToDecide(p.at(east), p.id, FirstSequence, false) {
		_, err := Apply(&p.state[west], &rsm.Entry{Site: west, Emit: func([]byte) { events++ }}, c.Encode())
		require.NoError(t, err)
	}
	require.Nil(t, GetUpload(p.at(west), p.id))
	require.Positive(t, events)
}

func TestR16_EitherSiteMayForgetAnyStepsOfAGroup(t *testing.T) {
	steps := []func(*party){
		func(p *party) { p.do(east, p.opening()) },
		func(p *party) { p.do(west, p.opening()) },
		func(p *party) { p.commit(0, 1) },
		func(p *party) { p.askTwin(p.id, false) },
		func(p *party) { p.carry(p.id) },
		func(p *party) { require.Zero(p, p.erase(p.members[0])) },
	}
	const decided, erased = 4, 6 // after so many steps
	for behind := range vault.Site(vault.Sites) {
		for done := range len(steps) + 1 {
			for kept := range done + 1 {
				t.Run(fmt.Sprintf("site %d keeps %d of %d", behind, kept, done), func(t *testing.T) {
					p := newWorld(t).newParty(2)
					image := p.state[behind].Clone()
					for i, step := range steps[:done] {
						if step(p); i+1 == kept {
							image = p.state[behind].Clone()
						}
					}
					p.state[behind] = *image
					p.catchUp(behind)
					p.do(east, ToAbandon(p.id)) // as the leader does, for want of a driver
					if GetIntent(p.at(east), p.id) != nil {
						p.carry(p.id)
					}
					for i, id := range p.members {
						p.do(east, &Command{Id: id[:], Op: &Command_Finish{Finish: &Finish{}}}) // an erasure that it has adopted
						at := p.exists(id)
						require.Equal(t, at[east], at[west])
						if done >= decided {
							require.Equal(t, i > 0 || done < erased, at[east])
						}
						for s := range vault.Site(vault.Sites) {
							b := GetBackup(p.at(s), id)
							require.False(t, b.GetUnconfirmed())
							require.Equal(t, b != nil && !b.Keyless(s), p.secretOpen(i)[s])
						}
					}
					p.requireOver()
				})
			}
		}
	}
}

func TestALateRepeatOfACutOffLetsNoEarlierBackupIn(t *testing.T) {
	w := newWorld(t)
	var seen []uint64
	for _, token := range []uint64{7, 9, 7, 0} {
		seen = append(seen, LastCutOff(w.at(east)))
		w.do(east, ToCutOff(token))
		require.NotContains(t, seen, LastCutOff(w.at(east)))
	}
}
