package door

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeThatFinishesNothingPromisesWorseByTheMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New()
		require.Zero(t, d.Promise().ProofAge)
		require.NoError(t, d.committing.time(taking(100*time.Millisecond)))
		require.EqualValues(t, 100*time.Millisecond, d.Promise().Wait)

		var stuck sync.WaitGroup
		stuck.Go(func() { _ = d.committing.time(taking(6 * time.Second)) })
		time.Sleep(5 * time.Second)
		require.Error(t, d.committing.time(func() error { return errors.New("refused") }))
		require.EqualValues(t, 5*time.Second, d.Promise().Wait)
		require.EqualValues(t, 5100*time.Millisecond, d.Promise().ProofAge)

		stuck.Wait()
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 5*time.Second, d.Promise().Wait, "it is remembered for a while")
		time.Sleep(10 * time.Second)
		require.Zero(t, d.Promise().Wait)
	})
}

func TestACommitThatOthersOvertakeSaysNothingOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New()
		var vast sync.WaitGroup
		vast.Go(func() { _ = d.committing.time(taking(time.Minute)) })
		time.Sleep(5 * time.Second)
		require.NoError(t, d.committing.time(taking(100*time.Millisecond)))
		require.EqualValues(t, 100*time.Millisecond, d.Promise().Wait)
		vast.Wait()
		require.Zero(t, d.Promise().Wait)
	})
}
