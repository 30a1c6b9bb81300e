# What the rules for jobs cost

cd870ba1 (0.7.0) and dd17f57b ran in turn, three times each, on 16 nodes and 32 cores of an AMD EPYC. The second has [lines](lines.md) with counting by refs, the [one committer](one-committer.md), and Pebble's table statistics. No part was timed by itself.
Every listing and restore was right in all twelve runs. The host was busy: the runs waited 84, 1,866 and 677 s for its processors, and 864, 1,732 and 404 s. So only the nodes' CPU over the clients' can be compared.

## Small machines

`lockvault bench night --nights 2`, with 52,000 machines.

| | 0.7.0 | dd17f57b |
| --- | --- | --- |
| The night with cleanup: window, s | 10.1, 18.8, 13.7 | 11.1, 16.1, 9.2 |
| The nodes' CPU, s | 179, 219, 186 | 140, 167, 122 |
| That, over the clients' CPU | 2.94, 2.66, 2.74 | 2.14, 1.91, 2.08 |
| The first night: the nodes' CPU over the clients' | 1.42, 1.15, 1.32 | 1.46, 1.40, 1.39 |

The night with cleanup costs the nodes about a quarter less. The likely cause is that a small backup now reads no tree unless its refs leave room for an alarm. The first night has nothing to compare, and its ratio is about 6% worse, which was not traced.

## Real trees

128 machines with 1,000 to 30,000 files each, through the command line. The figures are ms of CPU a backup.

| | 0.7.0 | dd17f57b |
| --- | --- | --- |
| An ordinary night: the nodes | 66, 124, 75 | 85, 91, 71 |
| The client | 145, 180, 152 | 171, 172, 141 |
| The first over the second | 0.46, 0.69, 0.49 | 0.50, 0.53, 0.51 |
| The night with cleanup: the nodes | 160, 197, 152 | 172, 176, 146 |
| The first night: the nodes | 317, 444, 351 | 448, 437, 341 |

No change shows. Such a backup still commits alone, and its tree is still read for the comparison.
