# What a backup leaves out

**Problem.** Every verdict took the backups of one series as equals. Testers found that a missing share or an exclude in between hid an attack ([E13](bugs/E13-incomplete-backup-hides-an-attack.md), [E14](bugs/E14-exclude-hides-an-attack.md)), and that a policy could keep the lesser backup ([F100](bugs/F100-quick-backup-displaced-the-full-one.md)).

Only the chosen options were built. The others were weighed by reading.

| How to tell backups apart | Verdict |
| --- | --- |
| Make the patterns part of the series | Each edit of a job would begin a series: no alarm that night, and all the old one's periods kept for ever. It does nothing for a missing share. |
| One tag for the whole filter | It cannot tell that one backup holds all that another does, so dropping a pattern would pin a backup too. |
| Compare the trees | Exact, but a policy has no keys, and it cannot tell a deleted file from an excluded one. |
| **A set of tags, one for each pattern, switch and gap** | Chosen. A backup covers another if its set is a subset. Policies, comparisons and `last-normal` all use that one relation. |

Two spellings of one pattern count as two, which errs towards keeping. For the same reason two later backups cannot cover an earlier one between them: they may exclude the same folder in different words.

A tag for every unreadable file would keep every backup of a laptop on which other files are open each night. So a gap is only what an earlier backup has, and what is large enough to raise an alarm, or a folder.

| How to compare past a gap | Verdict |
| --- | --- |
| With the last full backup in place of the predecessor | A week of ordinary change adds up to a false alarm, as it did in E1. |
| Only with all of them together | An attack on the quick job's files is then a small share of the whole, and an alarm that 0.6.0 raises would be lost. |
| **With the predecessor, and also with all of them together** | Chosen. A chunk is new in the second count only if none of them has it. That count has its own habit, or hourly backups would wear down the weekly one's. |

The parent that a client builds on is still the source's last backup ([N60](jobs.md#what-a-tester-found)). No verdict rests on it, so that costs only time. Changing it would touch the log's choice of parents and the quotas' accounts.
