package rotation

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// moment picks out a call that belongs to a step of a rotation.
type moment func(*nodetest.HeldCall) bool

// logging is the moment at which the first site is asked to log a step.
func logging(generation uint32, step func(*site.Generation) bool) moment {
	return func(call *nodetest.HeldCall) bool {
		change, _ := call.Request.(*settings.Command)
		g := change.GetMap().Generation()
		return g.GetNumber() == generation && change.Base != 0 && step(g)
	}
}

func calling(method string) moment {
	return func(call *nodetest.HeldCall) bool { return call.Method == method }
}

func inForce(g *site.Generation) bool { return !g.Changing() && !g.Complete }

func steps(generation uint32) []moment {
	return []moment{
		calling("secret.seal"), logging(generation, (*site.Generation).Changing), calling("settings.enforce"), logging(generation, inForce),
		calling("secret.remainder"), calling("keys.shed"), logging(generation, (*site.Generation).GetComplete),
	}
}

// atEach loses the answer to the first call of each moment, and gives its maker. The other moments fail until resume is called.
func (h *hospital) atEach(moments []moment) (_ <-chan *nodetest.Machine, resume func()) {
	reached, turn, seen := make(chan *nodetest.Machine, 1), make(chan struct{}, 1), make([]atomic.Bool, len(moments))
	h.Steer(func(call *nodetest.HeldCall) error {
		at := slices.IndexFunc(moments, func(is moment) bool { return is(call) })
		if at < 0 || seen[at].Load() {
			return call.Send()
		}
		select {
		case turn <- struct{}{}:
			seen[at].Store(true)
			_ = call.Send()
			reached <- call.From
		default:
		}
		return vault.Errorf(vault.Unknown, "lost by the test")
	})
	return reached, func() { <-turn }
}

// rotateUntilDone repeats the command as an operator would, and interrupts it now and then.
func (h *hospital) rotateUntilDone(generation int) {
	for tries := 0; len(h.copyFile().Former) < generation; tries++ {
		require.Less(h.T, tries, 100)
		ctx, interrupt := context.WithTimeout(h.Ctx, 20*time.Second)
		_, err := h.admin.RotateSecret(ctx, h.file, client.RotateOptions{})
		interrupt()
		require.True(h.T, err == nil || vault.Transient(err), "%v", err)
		time.Sleep(time.Second)
	}
}

func TestR32_TwoRotationsInANightWithAFaultAtEachStep(t *testing.T) {
	inHospital(t, 2, func(t *testing.T, h *hospital) {
		night, dawn := context.WithCancel(h.Ctx)
		var fleet sync.WaitGroup
		defer fleet.Wait()
		defer dawn()
		for i := range uint64(4) {
			from := h.enrolled(h.admin, machine(fmt.Sprint("pc-", i)))
			fleet.Go(func() {
				for seed := i << 32; ; seed++ {
					if h.backUp(from, fmt.Sprint("pc-", i), seed); !pace.Sleep(night, 4*time.Second) {
						return
					}
				}
			})
		}
		erased := h.Save("east", "erased")
		receipt, err := h.Client("").Erase(h.Ctx, erased)
		require.NoError(t, err)

		// In the first rotation the link fails at each step, and in the second the node that is taking it.
		faults := []func(*nodetest.Machine) (mend func()){
			func(*nodetest.Machine) func() {
				h.Cut()
				return func() { nodetest.Join(h.At(nodetest.East), h.At(nodetest.West)) }
			},
			func(m *nodetest.Machine) func() {
				h.Halt([]*nodetest.Machine{m})
				time.Sleep(3 * time.Second)
				return func() { h.Boot([]*nodetest.Machine{m}) }
			},
		}
		for i, fault := range faults {
			old, wraps := h.copyFile(), h.wraps()
			require.NotZero(t, h.opened(old.MasterSecret, nil))
			inside := h.asNode(old)
			require.False(t, slices.ContainsFunc(inside(), func(err error) bool { return err != nil }))

			moments := steps(uint32(i + 1))
			reached, resume := h.atEach(moments)
			done := make(chan struct{})
			go func() {
				defer close(done)
				h.rotateUntilDone(i + 1)
			}()
			for step := range moments {
				select {
				case m := <-reached:
					fault(m)()
					resume()
				case <-done:
					t.Fatalf("rotation %d came to only %d steps", i+1, step)
				}
			}
			<-done
			h.Secrets = h.copyFile()
			require.Zero(t, h.opened(old.MasterSecret, wraps))
			require.NotZero(t, h.opened(h.Secrets.MasterSecret, nil))
			h.Await("every node answers", func() bool { return h.Status().Sites[0].NodesUp+h.Status().Sites[1].NodesUp == len(h.Machines) })
			h.opensNoDoor(old)
			require.NotContains(t, inside(), nil)

			text, err := os.ReadFile(h.file)
			require.NoError(t, err)
			was, _ := old.MasterSecret.MarshalText()
			require.NotContains(t, string(text), string(was))
		}
		dawn()
		fleet.Wait()

		h.restoresFromEachSiteAlone()
		status := h.Status().MasterSecret
		require.True(t, status.Generation == 2 && status.Complete)
		require.ErrorIs(t, h.ReadAt("west", erased), client.NotFound)
		require.NoError(t, errOf(receipt.Verify(h.Secrets.Trust)))
		require.NoError(t, errOf(h.Client("").VerifyAudit(h.Ctx, nil)))
		require.Equal(t, 2*3, h.Recorded("west", "secret-rotate"))
	})
}

func TestR32_ASiteThatIsLostAtAnyStepIsReplacedFromTheFile(t *testing.T) {
	for name, loss := range map[string]struct {
		at   moment
		site vault.Site
	}{
		"only east has the secret":  {logging(1, (*site.Generation).Changing), nodetest.East},
		"only east has it in force": {logging(1, inForce), nodetest.East},
		"west never hears of it":    {logging(1, (*site.Generation).Changing), nodetest.West},
		"keys are being wrapped":    {calling("secret.remainder"), nodetest.West},
	} {
		t.Run(name, func(t *testing.T) {
			inHospital(t, 1, func(t *testing.T, h *hospital) {
				old, pc := h.copyFile(), h.enrolled(h.admin, machine("pc"))
				h.backUp(pc, "pc", 1)
				reached, ended := make(chan struct{}), make(chan error)
				var lose atomic.Bool
				cut := func() {
					nodetest.Split(h.At(nodetest.East), h.At(nodetest.West))
					close(reached)
				}
				h.Steer(func(call *nodetest.HeldCall) error {
					if loss.at(call) && !lose.Swap(true) { // only this call crosses the link, if it must
						nodetest.Split(h.At(nodetest.East), slices.DeleteFunc(h.At(nodetest.West), func(m *nodetest.Machine) bool { return m == call.From }))
						defer cut()
					}
					return call.Send()
				})
				go func() { ended <- h.rotate(h.Ctx, client.RotateOptions{}) }()
				<-reached
				lost := h.At(loss.site)
				h.Halt(lost)
				require.True(t, vault.Transient(<-ended))
				h.backUp(pc, "pc", 2)

				change := h.WithNodes(&client.Reshaping{Lost: true}, loss.site, 0, len(lost))
				h.Machines = h.At(loss.site.Other())
				h.Boot(h.ReshapeBy(h.admin, change))
				require.NoError(t, h.Secrets.Save(h.file))
				h.Healthy()
				require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))

				require.Len(t, h.Secrets.Former, 1)
				h.backUp(pc, "pc", 3)
				h.opensNoDoor(h.withShape(old))
				require.Zero(t, h.opened(old.MasterSecret, nil))
				h.restoresFromEachSiteAlone()
			})
		})
	}
}

func TestR32_NodesOnOldDisksCatchUp(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		pc := h.enrolled(h.admin, machine("pc"))
		h.backUp(pc, "pc", 1)
		erased := h.Save("east", "erased")
		west, one := h.At(nodetest.West), h.At(nodetest.East)[:1]
		old, wraps, images := h.copyFile(), h.wraps(), h.CopyDisks(slices.Concat(west, one))
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		require.NoError(t, h.Erase(erased))
		h.backUp(pc, "pc", 2)

		// Their state folders go back too, so nothing on these machines knows of the rotation.
		for i, m := range slices.Concat(west, one) {
			h.Halt([]*nodetest.Machine{m})
			m.Disk = images[i]
		}
		h.Boot(slices.Concat(west, one))
		h.Healthy()
		h.opensNoDoor(old)
		h.Await("the old wraps are gone again", func() bool { return h.opened(old.MasterSecret, wraps) == 0 })
		h.backUp(pc, "pc", 3)
		require.ErrorIs(t, h.ReadAt("west", erased), client.NotFound)
		h.restoresFromEachSiteAlone()
	})
}

func TestR32_TheNewFileAndOneSitesDisksAreEnough(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		pc := h.enrolled(h.admin, machine("pc"))
		h.backUp(pc, "pc", 1)
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		h.backUp(pc, "pc", 2)
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
		h.backUp(pc, "pc", 3)

		h.Halt(h.Machines)
		for _, m := range h.At(nodetest.West) {
			again, err := h.Secrets.Node(m.Config.ID, "/data")
			require.NoError(t, err)
			again.StateDir, m.Config = "/new-state", again
		}
		h.Boot(h.At(nodetest.West))
		rescue := h.Client("west")
		h.Await("west serves", func() bool { return len(h.saved) > 0 && errOf(rescue.Credentials(h.Ctx, "")) == nil })
		time.Sleep(nodetest.SettleTime)
		for id, seed := range h.saved {
			nodetest.Restores(t, rescue, id, nodetest.NoiseBytes(seed, backupBytes))
			nodetest.Restores(t, pc, id, nodetest.NoiseBytes(seed, backupBytes))
		}
	})
}

func TestR32_DisksFromBeforeARotationKeepTheSameCredentialsUnderNewConfigs(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		old, pc := h.copyFile(), h.enrolled(h.admin, machine("pc"))
		mole := h.enrolled(h.forge(old, vault.Identity{Name: "thief", Roles: vault.RoleAdmin}), machine("mole"))
		h.backUp(pc, "pc", 1)
		images := h.CopyDisks(h.Machines)
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))

		h.Halt(h.Machines)
		for i, m := range h.Machines {
			again, err := h.Secrets.Node(m.Config.ID, "/data")
			require.NoError(t, err)
			m.Config, m.Disk = again, images[i]
		}
		h.Boot(h.Machines)
		h.Healthy()
		h.Await("the machine is let in", func() bool { return h.ListAs(pc) == nil })
		require.ErrorIs(t, h.ListAs(mole), client.Denied)
		h.Await("the old wraps are gone again", func() bool { return h.opened(old.MasterSecret, nil) == 0 })
		h.restoresFromEachSiteAlone()
	})
}
