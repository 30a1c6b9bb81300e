//go:build unix

package locks

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func policiesLockAndExpire(c *e2e.Cluster, folder string) {
	var ids []string
	for i := range 4 {
		ids = append(ids, c.Backup(folder, "ward-1", "--site", e2e.BothSites[i%2]).ID)
	}
	outside := []string{c.Backup(folder, "theatre").ID, c.Backup(folder, "theatre").ID}
	// A zone in which it is about noon keeps midnight out of the test.
	zone := fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12)
	rules := []string{"wards", "--sources", "ward-*", "--zone", zone, "--keep-all", "1s", "--daily", "7", "--lock-monthly", "7y"}

	var effects []struct {
		ID     string
		Expire *time.Time `json:"would_expire_from"`
		Lock   *time.Time `json:"would_lock_until"`
	}
	c.JSON(&effects, append([]string{"policy", "preview"}, rules...)...)
	require.Len(c.T, effects, 3)
	for i, effect := range effects {
		require.Equal(c.T, ids[i], effect.ID)
		require.Equal(c.T, [2]bool{i == 0, i > 0}, [2]bool{effect.Lock != nil, effect.Expire != nil})
	}
	c.As(vault.Identity{Name: "admin", Roles: vault.RoleAdmin}).Fails(8, append([]string{"policy", "set"}, rules...)...)
	c.Fails(2, "policy", "set", "wards", "--sources", "ward-*", "--daily", "1", "--zone", "Mars/Olympus")
	c.Fails(4, "policy", "undo", "wards")

	c.OK(append([]string{"policy", "set"}, rules...)...)
	e2e.Eventually(c.T, "the policy to take effect", func() bool {
		left := c.List("--source", "ward-1")
		return len(left) == 2 && left[0].LockedUntil != nil
	})
	c.Fails(3, "erase", ids[0], "--yes")
	for _, id := range append(outside, ids[0], ids[3]) {
		c.Restores(id, folder)
	}
	require.Contains(c.T, c.OK("policy", "list"), "7 daily, lock monthly for 7y")
}
