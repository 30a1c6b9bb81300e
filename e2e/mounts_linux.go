package e2e

import "github.com/lockvault/lockvault/internal/tools/needtest"

func init() { needtest.OwnMounts() }
