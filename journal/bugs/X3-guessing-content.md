# X3: A machine can find another's short, predictable content by guessing

Partly fixed. A machine can no longer test guesses at an open case's paths; guessing content is a known limit.

**Who found it.** The review of 0.4.0.

**How it shows.** With 245 queries, a machine found six unknown digits in another source's short file. The same worked between an erasure and cleanup. There is no limit on the rate, and no entry in the trail.

## A case's paths

A machine could back up a guess, ask which open cases that backup touches, and let it expire before anyone looked.

The answer about a backup made since the case was opened now depends only on its source: every such case is named. For an earlier backup it stays exact, since the officer's search finds that, and its redaction would show the machine as much.
A credential that may read every backup is always told exactly. A case records when it was opened. For one from 0.4.0, its day of receipt stands in.

It costs false warnings, and a machine sees the references of the open cases that cover it. Naming no case would have hidden a true warning.
`TestAMachineCannotTestGuessesAtACasesPaths` fails without the fix.

## What stands in the way for content

A chunk is kept once, so a backup that holds one which was stored earlier must point to that copy. Its owner must be able to restore it, and so reads the pointer, whose pack is older than its own upload. That tells it whether its guess was right, whatever the upload's calls said.

| Tried on paper | Why it fails |
| --- | --- |
| Ask for every short chunk, stored or not | The reply to the Put names the earlier copy, and so does the tree. |
| Hide refs behind names of each source's own | It needs a table of every chunk for every source, through which all restores go. The size that is charged and the time of a Put would still tell. |
| Keep short chunks once for each source | It breaks "each chunk is kept once" for most files of a fleet, and a long form with a few unknown digits is as easy to guess. |
| Limit or record the queries | A first backup asks about millions of chunks that nobody has, and a guesser needs fewer. It can also commit its guesses as files. |
| Forget an erased backup's chunks at once | Only cleanup knows which of them no other backup shares. `gc --wait` does that now. |

**Test.** `TestKnownBug_X3_AMachineGuessesAnothersShortFile`, expected to fail.

## Why no fix exists

1. A client does not send a chunk that the cluster has from any source, and `new_bytes` says how much it had to send. Both are promised.
2. Take two clusters that differ only in whether another source holds some content, and back that content up to each.
3. By step 1 the two answers differ. So one backup tests one guess.

The proof rests on step 1 alone. A store that had every client send everything, and hid its refs, would leak less. It would also have each of 40,000 laptops send the same system files. Only a source with a dedup secret of its own could opt out, and that is not built.
