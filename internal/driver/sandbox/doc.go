// Package sandbox keeps a pool of isolated environments, each ready to boot or
// restore one app. It runs on Linux only.
//
// Every process below the host is a stub (see package syscallvm):
//
//	host
//	└─ watchdog           holds the survival timer; exits when the host does
//	   └─ supervisor      init of the PID namespace of all sandboxes; dies with the watchdog
//	      └─ slot parent  one per slot: user, network and cgroup namespaces, cgroup, seccomp filter
//	         └─ init      one per sandbox: PID, mount and time namespaces
//	            └─ app
//
// What is slow to create or destroy belongs to a slot, which serves one sandbox
// after another. What an app can write to belongs to the sandbox, and is never reused.
package sandbox
