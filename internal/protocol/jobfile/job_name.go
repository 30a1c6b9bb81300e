package jobfile

import "github.com/lockvault/lockvault/internal/base/vault"

// CheckJobName fails unless a job may have this name.
func CheckJobName(name string) error {
	if err := checkName(name); err != nil {
		return vault.Errorf(vault.Invalid, "job %.64q: %v", name, err)
	}
	return nil
}
