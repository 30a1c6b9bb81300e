// Package lockvault holds only the command that regenerates the protocol buffer
// code. The public API is package client, and the program is cmd/lockvault.
package lockvault

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
