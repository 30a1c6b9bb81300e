package agent

import (
	"os"
	"strings"
	"time"
)

// machineZone returns the zone that the machine is in now. time.Local stays that in which the agent started.
func machineZone() *time.Location {
	path := "/etc/localtime"
	if name, isSet := os.LookupEnv("TZ"); isSet {
		path = strings.TrimPrefix(name, ":")
	}
	if !strings.HasPrefix(path, "/") {
		return time.Local
	}
	rules, _ := os.ReadFile(path) // none do not load
	zone, err := time.LoadLocationFromTZData("Local", rules)
	if err != nil {
		return time.Local
	}
	return zone
}
