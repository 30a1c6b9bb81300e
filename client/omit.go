package client

import (
	"context"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// omit has a snapshot leave out what the options ask. If the cases' paths cannot be had, it fails rather than bring them back.
func (c *Client) omit(ctx context.Context, s *snapshot.Snapshot, options ReadOptions) error {
	if !options.WithoutCases {
		return s.Omit(options.Exclude, nil, options.overwritten, options.Paths)
	}
	request := &api.CasesInRequest{Backup: s.Backup.Id, Paths: cleanPaths(options.Paths), Places: true}
	reply, err := api.CasesIn.Call(ctx, c.routeTo(s.ID()).With(remote.Query), request)
	switch {
	case err != nil:
		return fmt.Errorf("look for the erasure requests' files in backup %s: %w", s.ID(), err)
	case !reply.Placed || !reply.Whole && len(reply.References)+len(reply.Places) > 0:
		return vault.Errorf(Unavailable, "the node that answered is too old to say which files the erasure requests cover")
	case len(reply.Unplaced) > 0:
		return vault.Errorf(Failed, "nothing was restored, since it cannot be told which files of backup %s the erasure requests %q cover: "+
			`ask the compliance officer, who sees why in "case show", and use --exclude`, s.ID(), reply.Unplaced)
	case options.deletes && len(reply.Withheld) > 0:
		return vault.Errorf(Denied, "nothing was restored, since this credential may not learn all the paths of the erasure requests %q, "+
			"and so cannot spare them: use one with the restore role", reply.Withheld)
	}
	var places []string
	for _, place := range reply.Places {
		places = append(places, string(place))
	}
	err = s.Omit(options.Exclude, places, options.overwritten, options.Paths)
	if err != nil || options.LeftOut == nil {
		return err
	}
	selection, err := s.Select(options.Paths...)
	if err != nil {
		return s.Finish(err)
	}
	var files uint64
	if err := s.EachFileAtOmittedPlaces(selection, func(string) { files++ }); err != nil {
		return s.Finish(err)
	}
	options.LeftOut(files, reply.References)
	return nil
}

// tellUnmatched follows a reading that has come to its end.
func (o ReadOptions) tellUnmatched(s *snapshot.Snapshot) {
	if o.Unmatched == nil {
		return
	}
	for _, pattern := range s.Omitted.Unmatched() {
		o.Unmatched(pattern)
	}
}
