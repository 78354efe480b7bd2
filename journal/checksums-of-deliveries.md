# How is a bank's checksum checked?

## The problem

A file that is cut short before it is copied to the providers is the same at every site, so it is bound and certified. Banks can send what `sha256sum` prints.
But a manifest's digest is the SHA-256 of a file's chunks' SHA-256s, which lets many cores hash one file and a map check only what it reads. Neither follows from the other,
and the client of `adopt` has no copy of the files.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Have banks compute our digest | They would need our tool, where every machine has `sha256sum` |
| Compute the plain SHA-256 in every survey | It doubles the hashing's CPU, 1.05 core-seconds a GB at each site, for users who never ask. It also binds each file to one core |
| Let a site sign its holding only if the checksums match | The client could not tell a wrong file from a site's trouble, and a bound dataset could not be checked |
| Compare only lengths | It misses a changed byte, and `sha256sum` prints none |
| **A second call, for the listed files of an agreed manifest** | Chosen. Sites read them checked against the manifest, so an answer is a fact about the bound bytes. f+1 equal answers include a correct site's |

## What it costs

A second read of the listed files at every site, after the last delivery. By arithmetic that is four minutes for 60 TB on 250 disks of 1 GB/s; it was not measured.
A site could remember each checksum by the file's digest, and compute it as files arrive. That is not built.
