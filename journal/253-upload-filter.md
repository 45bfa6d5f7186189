# What an upload contains

## Patterns

go-git's matcher applies a directory pattern to every file below it and uses `filepath.Match`, which has no `[!a]`.
A general glob library has other rules again (braces, code points in place of bytes), and running `git` would make it
a requirement of the CLI. Each pattern is now translated to a regular expression, which also bounds the time of a match.

`FuzzIgnoreFileAgreesWithGit` compares 500 random files of patterns, each on a random tree, with `git ls-files`. A run of 60 inputs
against git 2.39.5 found no difference. The generator omits `a**/b`, where I expect git's literal-prefix shortcut to
differ from its manual (from memory of its source; not run). There are three deliberate differences: a malformed pattern is an error
where git matches nothing, UTF-16 with a byte order mark is decoded, and a lone CR ends a line.

Of 12 re-encodings of an ignore file and 29 of a `cirrus.toml`, none was misread. The 11 rejections, all of `cirrus.toml`, name the line.

## Default exclusions

Putting the defaults first, as before, fails for the common allow-list `*`, `!*/`, `!*.js`: its second line includes `.git/`
and `.ssh/` again. Only a negation without a wildcard in its last element overrides a default. `*.pem` and `*.key` are
not defaults, because `certifi/cacert.pem` and public keys must be uploaded. The tar endpoint has the same defaults. It
cannot read `.cirrusignore`, which may follow the files in the stream, so it takes `include` parameters.

## Links that leave the directory

Copying the target was the alternative to refusing. It uploads files from outside the directory without being asked,
and does not even repair a pnpm workspace, whose packages find their dependencies beside their real path. A link to a
system directory stays (a virtual environment's interpreter), and so does one that dangles locally. An absolute link into
the directory becomes relative.

## The 137 s refusal

I first suspected the ignore matcher. The cause was a path of 4,079 bytes, valid by itself and too long below a host's
data directory. The host's error counted as `unavailable`, so the controller retried for 15 s and the client for 120 s.
Uploads now refuse paths above 3,071 bytes, and a host reports `ENAMETOOLONG` as a final build failure. Stored manifests keep the old limit.
The released build showed that retry loop for 2,040 levels; the new one refused them in 0.7 s.
