# No process follows a link out of the store

Date: 2027-01-05
Status: In use.
Problem: Whoever could write to a local store could read any file of the site's user, the signing key and the store's key included.
Options: Check the path again before hashing; fence only delivered folders; open every file of the store through `Fence`, in every process.
Result: Every process does the last. The store's own folders can no longer be links to another disk.

## How we knew

The listing refused links that leave the store, but the engine then opened each file by its path. The documents said that a link swapped in
between "reveals a digest", which sounded harmless. It is not, because the attacker chooses how many bytes are hashed.

A script that touched only the store delivered a sparse file of 2 GiB and then files of 1, 2, 3 ... bytes. When the large file was first read, it
replaced the small ones by links to `identity.toml`. The manifest, which is saved in the store, then held the digest of every prefix of that file,
and each byte took at most 256 guesses. One `dataset hash`, which a site runs every five minutes in the evening, gave all 614 bytes of one site's identity.
Another gave `engine.properties`, with the store's key. With the first, from enough sites, any receipt can be forged; with the second, any index.
The sandbox hides the identity from the engine, but not its properties.

Without the sandbox, a link in place of `drafts` also had the site delete old files in any folder.

## Options

None was timed.

| Option | Verdict |
|---|---|
| Check the path again just before opening it | The same race, with a smaller window |
| Fence delivered folders, and let an operator link the store's own | Whoever can write to the store can make the same link. Parts and blobs are served to clients and peers |
| **Always use `Fence`** | Chosen. It existed for sandboxed sites' coordinators, so the change only removes code |

## What remains

Writes and deletions were still checked and then made by path. [That race is closed too](bugs/link-swapped-into-a-deletion.md).
