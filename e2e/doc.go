// Package e2e drives the real lockvault binary against real clusters of processes.
// However its tests end, they leave no process and no file behind.
//
// The tests are in the packages below it, because go test gives each package ten
// minutes. Keep each under five on two cores.
package e2e
