// Package snapshot holds the tests and benchmarks of the checkpoint and restore
// engine as a whole. The engine is in its sub-packages, in order of use:
//
//   - checkpoint stops a process tree and saves it.
//   - image defines the logical file, and pagefile stores it compressed and encrypted.
//   - plan compiles the saved state into a stub program.
//   - workingset marks the pages of an image that a first request uses.
//   - pager loads those at a restore, and the others on demand.
//   - restore runs the program in a parked sandbox.
//   - guard keeps mapped memory behaving like anonymous memory.
//
// procfs and tracee wrap /proc and ptrace for the others.
package snapshot
