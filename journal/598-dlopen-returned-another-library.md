# 598: After a resume, `dlopen` returned another library

Found by the `snapshots` tester, in 10 to 16 of 30 loads of libraries that the app had extracted to `/tmp`.

## Cause

The loader recognizes a library by its device and inode number. A new sandbox's file system gave the same pair to a new file.

## Fix

The checkpoint overwrites that pair in the loader's record of each library that is not a system file.

Test: the case `library_identity` of `TestStateSurvivesRestore`.

## Cost

Loading such a library again under another path gives a second copy. Other code that remembers inode numbers still sees new ones.
