package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// waysThroughTheLog make a backup by each way, and return the error of the step that the admission judges.
// ready is called just before that step.
var waysThroughTheLog = map[wayIn]func(w *world, ready func()) error{
	byUpload: func(w *world, ready func()) error {
		u := w.begin(east, laptop())
		return w.tryWhen(ready, w.commitCommands(u, 1, refsOf(1))[0])
	},
	byGroup:   func(w *world, ready func()) error { return w.tryWhen(ready, w.groupOfOne(false)) },
	byParking: func(w *world, ready func()) error { return w.tryWhen(ready, w.groupOfOne(true)) },
	byUnparking: func(w *world, ready func()) (err error) {
		w.do(east, w.groupOfOne(true))
		return w.tryWhen(ready, ToUnpark(ParkedOf(w.at(east), "laptop", nil)[0], &Unpark{Date: w.date, TwinsWrap: new(Wrap)}))
	},
	byRedaction: func(w *world, ready func()) error {
		id := w.backup(east, laptop(), refsOf(1))
		u := w.begin(east, &Upload{Source: "laptop", Replaces: &Replaces{Original: id[:]}})
		w.do(east, CheckpointCommands(u.ID(), 1, 1, refsOf(1).EncodeParts(64))...)
		in := w.intent(Action_ERASE)
		in.Redacts, in.Replacement, in.Copy = true, u.Id, &Backup{Wraps: []*Wrap{{}, {}}}
		return w.tryWhen(ready, intendCommand(id, in, FirstSequence+1))
	},
	byRepeat: func(w *world, ready func()) error {
		id, in := w.backup(east, laptop(), refsOf(1)), w.lockFor(year)
		in.AtLeast = true
		return w.tryWhen(ready, intendCommand(id, in, FirstSequence+1))
	},
	byImport: func(w *world, ready func()) error {
		return w.tryWhen(ready, w.backdated(api.ArchiveHold("jan", 1, "carol")))
	},
	byDating: func(w *world, ready func()) error { return w.tryWhen(ready, w.backdated()) },
}

// backdated opens an upload, and returns the command that commits it as a year old.
func (w *world) backdated(holds ...*api.Hold) *Command {
	command := w.commitCommands(w.begin(east, laptop()), 1, refsOf(1))[0]
	b := command.GetCommit().Backup
	b.Backdate(&api.Past{Created: w.date - year.Milliseconds()})
	b.Holds = holds
	return command
}

func (w *world) tryWhen(ready func(), c *Command) error {
	ready()
	result, err := w.try(east, c)
	if err != nil || c.GetCommitGroup() == nil {
		return err
	}
	for _, refusal := range decode[Refusals](result).GetRefusals() {
		return refusal.Err()
	}
	return nil
}

// groupOfOne opens a group, and returns the command that commits or parks it.
func (w *world) groupOfOne(alone bool) *Command {
	group, member := w.newID(east), w.newID(east)
	w.do(east, &Command{Id: group[:], Op: &Command_OpenGroup{OpenGroup: &OpenGroup{Alone: alone, Members: []*GroupMember{{Id: member[:], Source: "laptop"}}}}})
	commit := w.commitCommands(&Upload{Id: member[:]}, 1, refsOf(1))[0].GetCommit()
	commit.Backup.Source = "laptop"
	if alone {
		commit.Backup.Parking = new(Parking)
	}
	return &Command{Id: group[:], Op: &Command_CommitGroup{CommitGroup: &CommitGroup{Members: []*GroupCommit{{Commit: commit}}}}}
}

// Each guard in turn is made to refuse everything. What each one refuses has tests of its own.
func TestEveryWayInMeetsEveryGuardThatIsNotWaivedByName(t *testing.T) {
	// The columns are: upload, group, parking, unparking, redaction, repeat, import, dating.
	applies := map[string]string{
		"emptiness":        "yyy----y",
		"origin":           "------yy",
		"key holders":      "yyy-y-yy",
		"lost chunks":      "yyyy--yy",
		"bucket":           "yy----yy",
		"multipart upload": "yy----yy",
		"name":             "yyyy--yy",
		"quota":            "yyy---yy",
	}
	require.Len(t, applies, len(guards), "each guard has a row")
	require.Len(t, waysThroughTheLog, int(waysIn), "each way has a column")
	for i, g := range guards {
		require.Len(t, applies[g.name], int(waysIn), g.name)
		for way := range waysIn {
			err := waysThroughTheLog[way](newWorld(t), func() {
				guards[i].check = func(*machine, *applicant) error { return vault.Errorf(vault.Full, "the guard refuses") }
			})
			guards[i] = g
			if applies[g.name][way] == 'y' {
				require.ErrorIs(t, err, vault.Full, "%s, way %d", g.name, way)
			} else {
				require.NoError(t, err, "%s, way %d", g.name, way)
				require.NotEmpty(t, g.waived[way])
			}
		}
	}
}

func TestAConditionThatIsNeitherGivenNorWaivedIsRefused(t *testing.T) {
	const all = NamesItsWaivers | AnyName | NoQuota | InNoUpload
	object := func(c *Commit) {
		c.Backup.Object, c.Backup.NameHash, c.BucketFence = new(ObjectState), []byte("ab"), new(uint64)
	}
	// A guard that judges by the record and the log alone has nothing to forget.
	forgetting := map[string]func(*Commit){
		"emptiness": nil, "origin": nil, "key holders": nil, "lost chunks": nil,
		"bucket":           func(c *Commit) { object(c); c.BucketFence = nil },
		"multipart upload": func(c *Commit) { object(c); c.Waived = uint32(all &^ InNoUpload) },
		"name":             func(c *Commit) { c.Backup.Tracked, c.Waived = true, uint32(NoQuota) },
		"quota":            func(c *Commit) { c.Backup.Charge, c.Waived = new(Charge), uint32(all&^NoQuota) },
	}
	commit := func(edit func(*Commit)) error {
		w := newWorld(t)
		command := w.commitCommands(w.begin(east, laptop()), 1, refsOf(1))[0]
		command.GetCommit().Waived = uint32(all)
		edit(command.GetCommit())
		_, err := w.try(east, command)
		return err
	}
	require.NoError(t, commit(object))
	for _, g := range guards {
		require.Contains(t, forgetting, g.name, "each guard has a row")
		if forget := forgetting[g.name]; forget != nil {
			require.ErrorContains(t, commit(forget), `the guard "`+g.name)
		}
	}
}
