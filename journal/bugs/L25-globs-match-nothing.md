# L25: A glob for sources matched nothing, and exited 0

Fixed. `find --source` takes the globs that `list` does, and a policy or a quota refuses one.

**Who found it.** The review of 0.4.0.

**How it showed.** `policy set --sources 'web?'` or `'a,b'` covered no source, and `find --source 'web*'` found nothing. Each exited 0.

**Cause.** `list` takes globs. These took the same text as a name, and a policy may rightly name a source that has no backup yet.

**Fix.** `find` chooses its backups as `list` does. `policy set` and `quota set` refuse a pattern with `?`, `[`, `{` or `,` unless a backup's source matches it as it stands. Stored patterns are not judged again.

**Test.** `TestAGlobForSourcesIsFollowedOrRefused`.

**Cost.** A source with such a character in its name needs a backup before a policy or a quota can name it in full. The trail's entry for a search by glob names no source.

**Attacked.** `policy set`, `quota set`, `hold --source` and `find` were given globs and lists on real nodes, and refused or followed them. `audit list --source` left out holds on patterns: see T14. `policy preview` took a glob and showed nothing: it now refuses one too, which the same test checks.
