package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/lockvault/lockvault/client"
)

func ExampleClient_Backup() {
	c, err := client.Open("/etc/lockvault/client.json", client.Options{})
	if err != nil {
		panic(err)
	}
	defer c.Close()

	result, err := c.Backup(context.Background(), client.Paths("/etc", "/srv"), client.BackupOptions{
		Source: "web1",
		Lock:   client.Span{Duration: 30 * 24 * time.Hour},
		Filter: client.Filter{Exclude: []string{"*.tmp"}, OneFileSystem: true},
		Note:   func(n client.Note) { fmt.Printf("%s: %q: %s\n", n.Kind, n.Path, n.Reason) },
	})
	switch {
	case err == nil:
		fmt.Println("saved at both sites:", result.ID)
	case errors.Is(err, client.Incomplete):
		fmt.Println("saved, without some files:", result.ID)
	default:
		fmt.Println("failed:", err)
	}
}

func ExampleCommand() {
	c, err := client.Open("/etc/lockvault/client.json", client.Options{})
	if err != nil {
		panic(err)
	}
	defer c.Close()

	// Nothing is committed unless pg_dump exits with status 0.
	ctx := context.Background()
	dump := exec.CommandContext(ctx, "pg_dump", "records")
	dump.Stderr = os.Stderr
	if _, err := c.Backup(ctx, client.Command("records.sql", dump), client.BackupOptions{Source: "records-db"}); err != nil {
		fmt.Println("failed:", err)
	}
}

func ExamplePreview() {
	dir, err := os.MkdirTemp("", "preview")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	for _, name := range []string{"report.txt", "scratch.tmp"} {
		_ = os.WriteFile(filepath.Join(dir, name), []byte("12345"), 0o600)
	}

	counts, err := client.Preview(context.Background(), []string{dir}, client.Filter{Exclude: []string{"*.tmp"}},
		func(e *client.Entry) error {
			fmt.Printf("%s %q\n", e.Kind, e.Path)
			return nil
		}, nil)
	fmt.Println(counts.Files, counts.LogicalBytes, err)
	// Output:
	// dir ""
	// file "report.txt"
	// 1 5 <nil>
}
