// Package service runs a machine's agent as a service of Windows. It is empty on other systems.
//
// The service runs as the system, so its program and its settings lie only where ordinary users cannot write.
package service
