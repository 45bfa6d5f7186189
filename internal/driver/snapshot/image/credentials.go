package image

import "slices"

// Owner is the user and group of a file, as IDs of the sandbox.
type Owner struct{ UserID, GroupID uint32 }

// Identity has the IDs of a thread, as IDs of the sandbox.
type Identity struct {
	UserIDs, GroupIDs [4]uint32 // real, effective, saved and file system
	Groups            []uint32
}

// Equal reports whether i and other have the same IDs.
func (i Identity) Equal(other Identity) bool {
	return i.UserIDs == other.UserIDs && i.GroupIDs == other.GroupIDs && slices.Equal(i.Groups, other.Groups)
}

// Credentials determine the privileges of a thread.
type Credentials struct {
	Identity
	Capabilities struct{ Effective, Permitted, Inheritable, Ambient uint64 }
	// KeepsCapabilities is the result of PR_GET_KEEPCAPS.
	KeepsCapabilities bool
}
