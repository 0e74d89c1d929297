# A manual that is sorted by reader

## The problem

Two reviews of 92b0118b, both by AI models, found the manual no longer than TigerBeetle's, but of the wrong shape. It was 32 pages in one folder. Over half of the README was 32 rare faults.
It named commits 36 times, as if they were versions. Many sentences had been compressed until only their author could read them, and one review listed eight places that it could not follow.

We then tried two chores from the manual alone, and found that it had no section for either. To replace a disk, one had to put together a line of the guarantees, an alert and a row about Kubernetes.
To undo a release, one link said "going back is the same", and the flag that a rollback usually needs was on a page for game developers.

## What we chose

| question | choice | what lost, and why |
|---|---|---|
| Folders | One for each reader: start, concepts, game, operate, reference, internals | Keeping one folder with a better index. A listing of the folder would still be 36 names in no order |
| The move | One commit, by a script that rewrote 222 files' links and paths | Leaving stubs at the old paths. Programs of earlier releases name those paths, but come with their own manual |
| Recovery | Seven steps, of which the first three lose nothing, and then the special cases | A page for each case. Error messages name five of those sections, and an operator does not know the case before running `status` |
| Limits | Two lists, the design's and today's, each with what to do | One list by what you would have to do. It had 18 headings that began with "If", and mixed bugs with limits that no fix can remove |
| Keeping that list whole | `scripts/ci/links.py` fails if an open bug has no link from it | Care alone. Most lines did not name their bug, so nobody could check the list |
| Versions | 0.1 to 0.4, with one table that gives the commits | Numbering by format, as 0.6 to 0.9. A release need not change the format |
| The changelog | Breaks, upgrade steps, and a table of what to check | Moving the checks to the journal too. An operator must act on them, so they stay, as one row for each condition |

The changelog's other entries are in [571](571-release-notes-in-full.md), unchanged. Before moving them we took out each step that a user must take: several of 0.3's "other fixes" hid one, such as building the image again.

## Following it

A script followed the pages with the tutorial's game, on three real nodes. It replaced a disk, rolled out a release that added a field and made gold, undid that, found the gain with `diff` and `history`, restored to before it, and recovered from the loss of two nodes of three.
All of it worked. Two things would have misled a reader, and are now said:

- A rollback without `--drop-fields` succeeds, and then rejects tasks as `outdated`. The steps now begin with `check-release`.
- Flags after `--` in `cluster restart` replace the earlier ones, and an empty list does not clear them. So `--drop-fields` stays for the next release, which refuses it.

The tutorial's test, its commands and `dev` did as it says, and its page was built and served, but not opened in a browser. The game was linked against libraries that were already built, so the first build was not timed again.

The writer of the pages wrote those scripts, so they show that the steps work, and not that a stranger finds them. A second AI model, which knew the project but had not written the pages, then replaced a disk and undid a release from the index alone.
Every command worked. It stumbled five times, and the pages now answer each: chiefly, `status` said `STRAINED` and `no word from n2` in the middle of a procedure, and nothing said whether to go on.

| words, by `wc -w` | before | after |
|---|--:|--:|
| README | 1,602 | about 800 |
| changelog | 12,280 | about 6,000 |
