//go:build unix

package client_test

import (
	"context"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestF252_ACancelledCallsErrorHasItsKind(t *testing.T) {
	c, err := client.Open(configPath(), client.Options{})
	require.NoError(t, err)
	defer c.Close()
	files, options := client.Paths(folderWith("file", "rows")), client.BackupOptions{Source: "cancelled"}
	saved, err := c.Backup(t.Context(), files, options)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	errorOf := func(_ any, err error) error { return err }
	failures := map[string]error{
		"Backup":    errorOf(c.Backup(ctx, files, options)),
		"Newest":    errorOf(c.Newest(ctx, client.NewestOptions{Source: "cancelled"})),
		"Restore":   errorOf(c.Restore(ctx, saved.ID, t.TempDir(), client.RestoreOptions{})),
		"WriteFile": c.WriteFile(ctx, io.Discard, saved.ID, "file", client.ReadOptions{}),
		"Walk":      c.Walk(ctx, saved.ID, "", func(*client.Entry) error { return nil }),
	}
	for _, failures["List"] = range c.List(ctx, "") {
	}
	for _, failures["Audit"] = range c.Audit(ctx) {
	}
	for call, err := range failures {
		require.ErrorIs(t, err, context.Canceled, call)
		require.ErrorIs(t, err, client.KindOf(err), call)
	}
}

func TestF252_EveryExportedCallGivesItsErrorAKind(t *testing.T) {
	names, err := filepath.Glob("*.go")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		require.NoError(t, err)
		for _, declared := range file.Decls {
			call, ok := declared.(*ast.FuncDecl)
			if !ok || strings.HasSuffix(name, "_test.go") || !isExportedAndMayFail(call) {
				continue
			}
			first, ok := call.Body.List[0].(*ast.DeferStmt)
			if !ok || !strings.HasPrefix(types.ExprString(first.Call), "giveKind") {
				t.Errorf("%s in %s must begin by deferring giveKind or giveKinds", call.Name, name)
			}
		}
	}
}

func isExportedAndMayFail(call *ast.FuncDecl) bool {
	if !call.Name.IsExported() || call.Name.Name == "Unwrap" || call.Type.Results == nil {
		return false
	}
	if call.Recv != nil && !ast.IsExported(strings.TrimPrefix(types.ExprString(call.Recv.List[0].Type), "*")) {
		return false
	}
	last := types.ExprString(call.Type.Results.List[len(call.Type.Results.List)-1].Type)
	return last == "error" || strings.HasSuffix(last, ", error]")
}
