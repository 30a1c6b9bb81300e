//go:build unix

package findings_test

import (
	"io"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const bucketName, bucketSource = "office", "s3:office"

type bucket struct {
	*objects.Bucket
	o nodetest.Office
}

var endpointIdentity = vault.Identity{Name: "endpoint", Roles: vault.RoleSource, Source: "s3:*"}

func newBucket(o nodetest.Office) bucket { return newBucketAt(o, o.As(endpointIdentity).ObjectStore()) }

func newBucketAt(o nodetest.Office, endpoint *objects.Store) bucket {
	key, err := o.IssueS3Key(o.Ctx, "desk", bucketName)
	require.NoError(o, err)
	session, err := endpoint.Open(o.Ctx, key.AccessKey, bucketName)
	require.NoError(o, err)
	require.NoError(o, session.ChangeBucket(o.Ctx, api.BucketChange_CREATE, &api.Bucket{Name: bucketName}))
	session, err = endpoint.Open(o.Ctx, key.AccessKey, bucketName)
	require.NoError(o, err)
	b, err := session.Bucket(o.Ctx, bucketName)
	require.NoError(o, err)
	return bucket{b, o}
}

func (b bucket) put(key string, body io.Reader) error {
	_, err := b.Put(b.o.Ctx, &objects.Put{Object: &api.Object{Key: []byte(key)}, Body: body})
	return err
}

// putTogether stores objects side by side, so that they share a date.
func (b bucket) putTogether(texts map[string]string) {
	var puts errgroup.Group
	for key, text := range texts {
		puts.Go(func() error { return b.put(key, strings.NewReader(text)) })
	}
	require.NoError(b.o, puts.Wait())
}

func findings(o nodetest.Office, reference string) []*client.Finding {
	open, err := o.Case(o.Ctx, reference)
	require.NoError(o, err)
	return nodetest.Collect(o.T, o.SearchCase(o.Ctx, open))
}

func TestJ1_ARulingLeavesOtherBackupsOfTheSameDateAlone(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan)
		c.backUp("s", "srv")
		letters := map[string]string{}
		for _, name := range "abcdefgh" {
			letters["desk/4471/letter-"+string(name)] = "text"
		}
		newBucket(o).putTogether(letters)
		o.Opened("DSR", c.at("srv/patients/4471"))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)

		all := findings(o, "DSR")
		together := all[len(all)-3:]
		require.Equal(o, together[0].Backup.Created, together[2].Backup.Created)
		require.NoError(o, o.RuleOutOfCase(o.Ctx, "DSR", together[0], "an invoice"))
		require.Len(o, findings(o, "DSR"), len(letters)-1)
		require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", together[1]))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		require.Len(o, nodetest.Found(o, "letter-*", bucketSource), len(letters)-1)
		require.Len(o, findings(o, "DSR"), len(letters)-2)
	})
}

func TestJ5_ACaseOnKeysHasLookalikesButNoNeighbours(t *testing.T) {
	for _, path := range []string{"patients/4471", "patients/4471/note"} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			newBucket(o).putTogether(map[string]string{"patients/4471/note": "a", "patients/4472/note": "b", "2026/patients/4471/note": "c"})
			o.Opened("DSR", path)
			require.ErrorIs(o, answer(o, "DSR"), client.Failed)
			finding := undecided(o, "DSR")
			require.Equal(o, []string{"2026/" + path}, finding.Lookalikes)
			require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", finding))
			require.NoError(o, answer(o, "DSR"))
			require.Equal(o, []string{"patients/4472/note"}, nodetest.Found(o, "note", bucketSource))
		})
	}
}

func TestJ5_ASmallPutThatAClosingMissedFails(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		l := nodetest.NewLine(o)
		config, err := o.Cluster.Secrets.Client(endpointIdentity)
		require.NoError(o, err)
		endpoint, err := client.New(config, client.Options{Cache: client.NoCache{}, Network: l})
		require.NoError(o, err)
		defer endpoint.Close()
		b := newBucketAt(o, endpoint.ObjectStore())
		b.putTogether(map[string]string{"patients/4471/note": "a"})
		o.Opened("DSR", "patients/4471")
		// No node hears of the put before its last byte, as if the endpoint were frozen.
		unheardPut := func(key string, meanwhile func()) error {
			body, sender := io.Pipe()
			ended := make(chan error, 1)
			l.Cut()
			go func() { ended <- b.put(key, body) }()
			_, err := sender.Write([]byte("scan"))
			require.NoError(o, err)
			time.Sleep(3 * time.Second)
			meanwhile()
			l.Mend()
			require.NoError(o, sender.Close())
			return <-ended
		}
		redactWhatIsDue(o, "DSR")
		require.NoError(o, unheardPut("patients/4472/mri", func() {}))
		err = unheardPut("patients/4471/mri", func() { require.NoError(o, answer(o, "DSR")) })
		require.ErrorIs(o, err, client.Unavailable)
		require.ErrorContains(o, err, "was being closed")
		require.Equal(o, []string{"patients/4472/mri"}, nodetest.Found(o, "mri", bucketSource))
	})
}

func TestF125_APutThatWaitedForItsTurnThroughAClosingFails(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		b := newBucket(o)
		o.Opened("DSR", "patients/4471")
		put := &objects.Put{Object: &api.Object{Key: []byte("patients/4471/mri")}, Body: strings.NewReader("scan"), Began: time.Now()}
		require.NoError(o, answer(o, "DSR"))
		_, err := b.Put(o.Ctx, put)
		require.ErrorContains(o, err, "was being closed")
	})
}

func TestJ5_AClosingWaitsForASlowSmallPut(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		b := newBucket(o)
		b.putTogether(map[string]string{"patients/4471/note": "a"})
		o.Opened("DSR", "patients/4471")
		slowPut := func(key string, meanwhile func()) error {
			body, sender := io.Pipe()
			ended := make(chan error, 1)
			go func() { ended <- b.put(key, body) }()
			_, err := sender.Write([]byte("scan"))
			require.NoError(o, err)
			time.Sleep(3 * time.Second)
			meanwhile()
			require.NoError(o, sender.Close())
			return <-ended
		}
		redactWhatIsDue(o, "DSR")
		closing := make(chan error, 1)
		require.NoError(o, slowPut("patients/4471/mri", func() {
			go func() { closing <- o.CloseCase(o.Ctx, &client.Case{Reference: "DSR"}) }()
			time.Sleep(30 * time.Second)
		}))
		require.ErrorIs(o, <-closing, client.Failed)
		require.NoError(o, answer(o, "DSR"))
		require.NoError(o, slowPut("patients/4472/mri", func() {}), "it began after the closing")
		require.Equal(o, []string{"patients/4472/mri"}, nodetest.Found(o, "mri", bucketSource))
	})
}

func TestJ1_ARulingWithoutAnIDCountsForNoBackup(t *testing.T) {
	require.Equal(t, []int{1, 1, 1}, lookalikesAfterOldRulings(t, false, false))
}

func TestF230_ARulingWithoutAnIDDoesNotPassToTheLastBackupOfItsDate(t *testing.T) {
	for _, ruledOut := range []bool{false, true} {
		require.Equal(t, []int{1, 1}, lookalikesAfterOldRulings(t, true, ruledOut), "an officer is asked about each")
	}
}

// lookalikesAfterOldRulings saves two backups of one date and a third, and rules on the second and third as 0.6.0 did.
func lookalikesAfterOldRulings(t *testing.T, eraseSecond, ruledOut bool) (lookalikes []int) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o)
		// Unlike a walk of a disk, this takes no simulated time.
		save := func() {
			saveAs(o, nil, []string{c.at("snap")}, tree.Entry{Path: "4471", Kind: tree.Dir}, nodetest.FileOf("4471/scan", 0))
		}
		save()
		save()
		time.Sleep(time.Second)
		save()
		all := nodetest.Collect(o.T, o.List(o.Ctx, "web"))
		require.Equal(o, all[0].Created, all[1].Created)
		request := &api.SearchRequest{Paths: [][]byte{[]byte(c.at("srv/patients/4471"))}, Sources: []string{"web"}}
		for _, b := range all[1:] {
			request.Links = append(request.Links, &api.Link{Path: []byte(c.at("snap/4471")), Source: "web", BackupCreated: b.Created.UnixMilli(), RuledOut: ruledOut})
		}
		if eraseSecond {
			_, err := o.Erase(o.Ctx, all[1].ID)
			require.NoError(o, err)
		}
		hand, done := o.ByHand(vault.Identity{Name: "olga", Roles: vault.RoleCompliance})
		defer done()
		reply, err := api.Search.Call(o.Ctx, hand.Route, request)
		require.NoError(o, err)
		for _, finding := range reply.Findings {
			lookalikes = append(lookalikes, len(finding.Lookalikes))
		}
	})
	return lookalikes
}

func TestACaseNamesAnObjectByThePathThatFindShows(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		newBucket(o).putTogether(map[string]string{"p/./scan": "1", "p/../scan": "2", "p/_/scan": "3", "p/scan": "4", "scan": "5"})
		require.ElementsMatch(o, []string{"p/_/scan", "p/_/scan", "p/_/scan", "p/scan", "scan"}, nodetest.Found(o, "scan", bucketSource))
		o.Opened("DSR", "p/_")
		require.Len(o, findings(o, "DSR"), 3)
		require.NoError(o, answer(o, "DSR"))
		require.ElementsMatch(o, []string{"p/scan", "scan"}, nodetest.Found(o, "scan", bucketSource))
	})
}

func TestF230_WhatAnOldRulingSparedStaysUntilItIsIncluded(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o)
		saveAs(o, nil, []string{c.at("snap")}, tree.Entry{Path: "4471", Kind: tree.Dir},
			nodetest.FileOf("4471/other", 0), nodetest.FileOf("4471/scan", 0), nodetest.FileOf("4471/third", 0))
		b := nodetest.Collect(o.T, o.List(o.Ctx, "web"))[0]
		ruling := func(path string, id []byte, ruledOut bool) *api.Link {
			return &api.Link{Path: []byte(c.at(path)), Source: "web", BackupCreated: b.Created.UnixMilli(), Origin: id, RuledOut: ruledOut}
		}
		request := &api.RedactRequest{Backup: b.ID[:], Paths: [][]byte{[]byte(c.at("srv/patients/4471"))}, Links: []*api.Link{
			ruling("snap/4471", b.ID[:], false),
			ruling("snap/4471/other", nil, true),
			ruling("snap/4471/third", nil, true), ruling("snap/4471/third", b.ID[:], false),
		}}
		hand, done := o.ByHand(vault.Identity{Name: "olga", Roles: vault.RoleCompliance})
		defer done()
		require.NoError(o, hand.Route.Change(o.Ctx, remote.Judge{Site: b.ID.Home()}, func(to wire.Caller, ticket *api.Ticket) error {
			request.Ticket = ticket
			_, err := api.Redact.Call(o.Ctx, to, request)
			return err
		}))
		for name, left := range map[string]int{"other": 1, "scan": 0, "third": 0} {
			require.Len(o, nodetest.Found(o, name, "web"), left, name)
		}
	})
}

func TestNC6_ARedactedKeyThatLooksLikeADriveIsForgotten(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		newBucket(o).putTogether(map[string]string{"1:7/jane-doe/scan": "a"})
		o.Opened("DSR", "1:7/jane-doe")
		require.NoError(o, answer(o, "DSR"))
		left := nodetest.Collect(o.T, o.Backups(o.Ctx, client.ListOptions{Source: bucketSource, Details: true}))
		require.Len(o, left, 1)
		require.Empty(o, left[0].Details.Paths)
	})
}

func TestNC6_AKeyThatLooksLikeADriveIsReadAndFound(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		texts := map[string]string{"C:/Users/ann/notes": "a", "1:7/scan": "b"}
		newBucket(o).putTogether(texts)
		for key, text := range texts {
			object, err := o.Newest(o.Ctx, client.NewestOptions{Source: bucketSource, Job: key})
			require.NoError(o, err)
			var read strings.Builder
			require.NoError(o, o.WriteFile(o.Ctx, &read, object.ID, key, client.ReadOptions{}))
			require.Equal(o, text, read.String())
			for _, pattern := range []string{key, path.Base(key)} {
				require.Equal(o, []string{key}, nodetest.Found(o, pattern, bucketSource), pattern)
			}
		}
	})
}

func TestNC7_ALiveObjectIsNotCalledAbsentWhenAskedForAsAStream(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		newBucket(o).putTogether(map[string]string{"db.dump": "rows"})
		_, err := o.Newest(o.Ctx, client.NewestOptions{Source: bucketSource, Stream: "db.dump"})
		require.ErrorIs(o, err, client.Invalid)
		require.ErrorContains(o, err, "--job")
	})
}
