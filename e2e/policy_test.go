//go:build unix

package e2e

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/vault"
)

func policiesLockAndExpire(c *cluster, folder string) {
	var ids []string
	for i := range 4 {
		ids = append(ids, c.backup(folder, "ward-1", "--site", bothSites[i%2]).ID)
	}
	outside := []string{c.backup(folder, "theatre").ID, c.backup(folder, "theatre").ID}
	// A zone in which it is about noon keeps midnight out of the test.
	zone := fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12)
	rules := []string{"wards", "--sources", "ward-*", "--zone", zone, "--keep-all", "1s", "--daily", "7", "--lock-monthly", "7y"}

	var effects []struct {
		ID     string
		Expire *time.Time `json:"would_expire_from"`
		Lock   *time.Time `json:"would_lock_until"`
	}
	c.json(&effects, append([]string{"policy", "preview"}, rules...)...)
	require.Len(c.t, effects, 3)
	for i, effect := range effects {
		require.Equal(c.t, ids[i], effect.ID)
		require.Equal(c.t, [2]bool{i == 0, i > 0}, [2]bool{effect.Lock != nil, effect.Expire != nil})
	}
	c.as(vault.Identity{Name: "admin", Roles: vault.RoleAdmin}).fails(8, append([]string{"policy", "set"}, rules...)...)
	c.fails(2, "policy", "set", "wards", "--sources", "ward-*", "--daily", "1", "--zone", "Mars/Olympus")
	c.fails(4, "policy", "undo", "wards")

	c.ok(append([]string{"policy", "set"}, rules...)...)
	eventually(c.t, "the policy to take effect", func() bool {
		left := c.list("--source", "ward-1")
		return len(left) == 2 && left[0].LockedUntil != nil
	})
	c.fails(3, "erase", ids[0], "--yes")
	for _, id := range append(outside, ids[0], ids[3]) {
		c.restores(id, folder)
	}
	require.Contains(c.t, c.ok("policy", "list"), "7 daily, lock monthly for 7y")
}
