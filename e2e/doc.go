// Package e2e drives the real lockvault binary against real clusters of processes.
// It holds only tests. However they end, they leave no process and no file behind.
package e2e
