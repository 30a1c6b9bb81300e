package cores

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllCoresComeBackWhenTheyAreNeeded(t *testing.T) {
	runtime.SetDefaultGOMAXPROCS()
	all := runtime.GOMAXPROCS(0)
	t.Setenv("GOMAXPROCS", "")
	defer debug.SetGCPercent(debug.SetGCPercent(123))
	Spare()
	Spare()
	require.Equal(t, []int{1, all}, []int{runtime.GOMAXPROCS(0), Count()})
	Need()
	require.Equal(t, []int{all, all, 123}, []int{runtime.GOMAXPROCS(0), Count(), debug.SetGCPercent(123)})
}

func TestTheUsersNumberOfCoresStands(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	t.Setenv("GOMAXPROCS", "3")
	Spare()
	require.Equal(t, 3, runtime.GOMAXPROCS(0))
	Need()
	require.Equal(t, 3, runtime.GOMAXPROCS(0))
}
