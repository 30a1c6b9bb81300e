package compare

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The agent and the packaged timer exclude the machine's secrets, after the job's own patterns. A run of that job by hand
// does not, and would be a line of its own, whose --allow-empty accepts nothing for the job. Stored records have the tags
// of those patterns, so the run by hand takes them too, and joins the job's line (R17).

// ownPatterns returns those of a backup's patterns that come before the agent's, and whether it has the agent's.
// Those are the last: the secret folders, and then any other ways to them.
func ownPatterns(all [][]byte) (own [][]byte, byAgent bool) {
	for i, pattern := range slices.Backward(all) {
		onUnix := string(pattern) == "/etc/lockvault" && i+1 < len(all) && string(all[i+1]) == "/run/credentials"
		if onUnix || endsIn(pattern, "/Lockvault/private") {
			return all[:i], true
		}
		if !endsIn(pattern, "/etc/lockvault") && !endsIn(pattern, "/run/credentials") {
			break
		}
	}
	return all, false
}

func endsIn(pattern []byte, folder string) bool {
	return strings.HasSuffix(strings.ReplaceAll(string(pattern), `\`, "/"), folder)
}

// JoinedFilters returns the filters that a new backup's record is to have. They are its own, unless it is a run by hand of
// the agent's job of the same name. One without a name counts as that if it accepts a loss, and has no line of its own to accept it for.
func (s *Service) JoinedFilters(ctx context.Context, source string, line policy.Line, manifest *api.Manifest, allowEmpty bool) policy.Omissions {
	job := manifest.Labels[api.JobLabel]
	if _, byAgent := ownPatterns(manifest.Coverage.GetExclude()); byAgent || manifest.Coverage == nil || job == "" && !allowEmpty {
		return line.Filters
	}
	state, release := s.Log.Snapshot()
	last := catalog.LastIn(state, catalog.OfLine(source, line))
	release()
	var others []*catalog.Backup
	switch {
	case last == nil || allowEmpty && job != "":
		others = s.otherLines(source, line, true, nil)
	case job != "":
		others = s.displaced(source, line, last, nil)
	}
	for _, other := range others {
		isNamesake := job == "" || other.Job == job
		if isNamesake && other.HasLine() && other.Line().SameSeries(line) && other.LeavesOutAll(line.Filters) && s.addsOnlySecrets(ctx, other, line) {
			return other.Filters
		}
	}
	return line.Filters
}

// addsOnlySecrets reports whether a backup is known to have a line's filters, but for the agent's patterns.
func (s *Service) addsOnlySecrets(ctx context.Context, b *catalog.Backup, line policy.Line) bool {
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	manifest, err := s.manifest(ctx, b)
	if err != nil || manifest.Coverage == nil {
		return false
	}
	manifest = manifest.CloneVT()
	manifest.Coverage.Exclude, _ = ownPatterns(manifest.Coverage.Exclude)
	return line.Same(policy.Line{Series: b.Series, SeriesRest: b.SeriesRest, Filters: s.Keys.Filters(b.Source, manifest, time.UnixMilli(b.Created))})
}
