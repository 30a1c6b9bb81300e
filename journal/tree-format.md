# The tree is one sorted stream

## The problem

A tree with a chunk for each folder is the usual design. It fits this store badly, because a pointer holds a ref,
and a ref is known only once its chunk is stored. A folder cannot be written before its subfolders are, so even a
small backup would take a round trip to both sites for each level. And a folder of a million files needs a
second structure inside it.

## The design

All entries form one list in path order, cut into leaves where their content says. Folders are only entries. A
tree that weighs under 64 KiB is one chunk and travels inside the commit, however deep it is. Comparing with the
last backup is a merge of two sorted lists, with bounded memory.

- **Boundaries come from paths and weights, not bytes.** Times and refs are written as differences, so a record's
  length depends on its neighbours. A weight that ignores both keeps a touched file from moving any boundary.
- **Safety is a check of neighbours.** An entry's parent must be the entry before it, if that is a folder, or one of
  that entry's ancestors. By induction no path leads through a symlink, and the gateway can check leaves in
  parallel and then only their seams.
- **Hard links repeat their content,** so one name restores alone and the writer needs no table of inodes. Names
  are joined only if size and change time agree too, because an inode can be reused during a backup.

In the tests, one more file among a million adds at most 6 chunks and finding one reads at most 3.

## Long files: a change of plan

The plan was to continue a long file's pointers in further records of the same list. Writing the reader showed what
that costs. A tar header needs the size before the data, but a stream's size comes last. Listing a folder would read
through every large file's pointers. A file found torn at its end would have to be taken back out of finished leaves.

So a file has exactly one record. Up to 1,024 extents are inline, and more go in nodes of their own that the record
points to. An unchanged file of any size is carried over by copying one record, and a renamed one shares its
nodes. The price is one more round trip for each long file, during which the data behind it keeps flowing. The first
plan was not built.

## Files that change under the reader

Stamps come from a coarse clock. A write in the same tick as the last one leaves them as they were, so comparing
them before and after a read proves nothing for a fresh file. The reader first waits until the tick of the file's
last change is over: 20 ms, or 2 s where stamps have no fraction. Reading everything fresh twice was the
alternative, and waiting is cheaper and rarely needed.

Files are opened by their path from the named folder, because holding each folder open until its last file has
been read could take tens of thousands of descriptors. Someone could put a symlink in that path meanwhile, so the
open file must match the listing. If not, it is opened again name by name, following nothing. A test found that
the first version still sent the wrong file's chunks, though no tree named them. It now drops them first.
