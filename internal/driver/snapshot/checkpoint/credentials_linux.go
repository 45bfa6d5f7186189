package checkpoint

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// convertOwner takes IDs of the host. The result is zero if ids is.
func convertOwner(ids userns.Range, userID, groupID uint32) image.Owner {
	if ids == 0 {
		return image.Owner{}
	}
	return image.Owner{UserID: ids.ConvertToSandbox(userID), GroupID: ids.ConvertToSandbox(groupID)}
}

// readCredentials takes the status file of traced.
func (p *process) readCredentials(traced *tracee.Thread, status *procfs.Fields, ids userns.Range) (image.Credentials, error) {
	var credentials image.Credentials
	lists := map[string][]uint32{}
	for _, key := range []string{"Uid", "Gid", "Groups"} {
		for word := range strings.FieldsSeq(strings.Join(status.GetAll(key), " ")) {
			hostID, err := strconv.ParseUint(word, 10, 32)
			if err != nil {
				return credentials, fmt.Errorf("parse /proc field %s: %w", key, err)
			}
			lists[key] = append(lists[key], ids.ConvertToSandbox(uint32(hostID)))
		}
	}
	if copy(credentials.UserIDs[:], lists["Uid"])+copy(credentials.GroupIDs[:], lists["Gid"]) != 2*len(credentials.UserIDs) {
		return credentials, fmt.Errorf("the status of thread %d lacks a user or group ID", traced.ID)
	}
	credentials.Groups = lists["Groups"]
	credentials.Capabilities = userns.Capabilities{
		Effective: status.GetNumber("CapEff", 16), Permitted: status.GetNumber("CapPrm", 16),
		Inheritable: status.GetNumber("CapInh", 16), Ambient: status.GetNumber("CapAmb", 16),
	}
	if credentials.Capabilities.Permitted == 0 { // The flag has no effect.
		return credentials, nil
	}
	keepsCapabilities, err := traced.Syscall(p.syscallAddress, unix.SYS_PRCTL, unix.PR_GET_KEEPCAPS)
	credentials.KeepsCapabilities = keepsCapabilities == 1
	return credentials, err
}
