package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) s3KeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "s3-key", Short: "Issue and revoke the keys of S3 clients"}
	add := a.adderTo(command)
	var buckets string
	issue := func(ctx context.Context, c *client.Client, args []string) error {
		return a.issueS3Key(ctx, c, args[0], buckets)
	}
	add("issue NAME --bucket PATTERN", "Make a key that may create and use the buckets that match", "issue databases --bucket 'db-*'", 1, issue).
		Flags().StringVar(&buckets, "bucket", "", "a bucket's name, or the start of several followed by *")
	add("list", "List the keys, without their secrets", "list", 0, a.listS3Keys)
	add("revoke NAME", "Revoke a key; its buckets stay", "revoke databases", 1, a.revokeS3Key)
	return command
}

func (a *app) issueS3Key(ctx context.Context, c *client.Client, name, buckets string) error {
	if buckets == "" {
		return vault.Errorf(vault.Invalid, "say which buckets the key is for, as in --bucket 'db-*'")
	}
	key, err := c.IssueS3Key(ctx, name, buckets)
	if err != nil {
		return err
	}
	return a.print(key, func(w io.Writer) {
		human.Printf(w, "Access key: %s\nSecret key: %s\nThe secret key is not shown again.\n", key.AccessKey, key.SecretKey)
	})
}

func (a *app) revokeS3Key(ctx context.Context, c *client.Client, args []string) error {
	if err := c.RevokeS3Key(ctx, args[0]); err != nil {
		return err
	}
	a.shown(a.listS3Keys(ctx, c, nil))
	return nil
}

func (a *app) listS3Keys(ctx context.Context, c *client.Client, _ []string) error {
	keys, err := c.S3Keys(ctx)
	if err != nil {
		return err
	}
	return a.print(keys, func(w io.Writer) {
		if len(keys) == 0 {
			human.Printf(w, "No S3 keys.\n")
			return
		}
		var rows [][]string
		for _, key := range keys {
			rows = append(rows, []string{human.Name(key.Name), key.AccessKey, key.Buckets, human.Name(key.IssuedBy)})
		}
		human.Table(w, []string{"NAME", "ACCESS KEY", "BUCKETS", "ISSUED BY"}, rows)
	})
}
