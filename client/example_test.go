//go:build unix

package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/lockvault/lockvault/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Open(configPath(), client.Options{})
	check(err)
	defer c.Close()

	folder := folderWith("notes.txt", "Kept at two sites.")
	saved, err := c.Backup(ctx, client.Paths(folder), client.BackupOptions{Source: "laptop"})
	check(err)

	_, err = c.Restore(ctx, saved.ID, folder+"-restored", client.RestoreOptions{})
	check(err)
	notes, err := os.ReadFile(filepath.Join(folder+"-restored", "notes.txt"))
	check(err)
	fmt.Println(string(notes))
	// Output: Kept at two sites.
}

// A stream is backed up as one file, and read back without touching the disk.
func ExampleClient_Read() {
	ctx := context.Background()
	c, err := client.Open(configPath(), client.Options{Site: "west"})
	check(err)
	defer c.Close()

	dump := client.Stream("records.sql", strings.NewReader("CREATE TABLE patients ();"))
	saved, err := c.Backup(ctx, dump, client.BackupOptions{Source: "records"})
	check(err)

	check(c.Read(ctx, saved.ID, client.ReadOptions{}, func(e *client.Entry, content io.Reader) error {
		if e.Kind != client.File {
			return nil
		}
		text, err := io.ReadAll(content)
		fmt.Printf("%s: %s\n", e.Path, text)
		return err
	}))
	// Output: records.sql: CREATE TABLE patients ();
}

// An error's kind says why a request was refused.
func ExampleClient_Erase() {
	ctx := context.Background()
	c, err := client.Open(configPath(), client.Options{})
	check(err)
	defer c.Close()

	input := client.Paths(folderWith("ledger.csv", "1,2,3"))
	locked, err := c.Backup(ctx, input, client.BackupOptions{Source: "finance", Lock: client.Span{Years: 7}})
	check(err)
	_, err = c.Erase(ctx, locked.ID)
	fmt.Println("refused:", errors.Is(err, client.Locked))

	unlocked, err := c.Backup(ctx, input, client.BackupOptions{Source: "finance"})
	check(err)
	_, err = c.Erase(ctx, unlocked.ID)
	check(err)
	err = c.WriteFile(ctx, os.Stdout, unlocked.ID, "ledger.csv", client.ReadOptions{})
	fmt.Println("gone:", errors.Is(err, client.NotFound))
	// Output:
	// refused: true
	// gone: true
}
