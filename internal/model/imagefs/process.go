package imagefs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/moby/sys/signal"
	"github.com/moby/sys/user"

	"cirrus.example/cirrus/internal/model/artifact"
)

const (
	maxSignal = 64
	// maxGroupCount is far below the kernel's limit, because a checkpoint saves the groups of each thread.
	maxGroupCount = 256
)

// resolveProcess follows Docker. readFile returns nothing for a file that the image lacks.
func resolveProcess(config artifact.ImageConfig, readFile func(name string) ([]byte, error)) (Process, error) {
	passwd, passwdError := readFile("/etc/passwd")
	group, groupError := readFile("/etc/group")
	if err := cmp.Or(passwdError, groupError); err != nil {
		return Process{}, err
	}
	account, err := user.GetExecUser(config.User, &user.ExecUser{}, bytes.NewReader(passwd), bytes.NewReader(group))
	if err == nil {
		err = checkAccount(account)
	}
	if err != nil {
		return Process{}, fmt.Errorf("%w: USER %.80q: %.200s", ErrInvalidImage, config.User, err.Error())
	}
	stopSignal, err := signal.ParseSignal(cmp.Or(config.StopSignal, "TERM"))
	if err != nil || stopSignal < 1 || stopSignal > maxSignal {
		return Process{}, fmt.Errorf("%w: STOPSIGNAL %.40q is not a signal", ErrInvalidImage, config.StopSignal)
	}
	process := Process{
		WorkingDirectory: path.Join("/", config.WorkingDirectory), UserID: uint32(account.Uid), GroupID: uint32(account.Gid),
		Groups: []uint32{uint32(account.Gid)}, Home: cmp.Or(account.Home, "/"), StopSignal: int(stopSignal),
	}
	for _, id := range account.Sgids {
		process.Groups = append(process.Groups, uint32(id))
	}
	slices.Sort(process.Groups)
	process.Groups = slices.Compact(process.Groups)
	return process, nil
}

func checkAccount(account *user.ExecUser) error {
	const maxHomeLength = 4095
	for _, id := range append([]int{account.Uid, account.Gid}, account.Sgids...) {
		if id < 0 || id > MaxID {
			return fmt.Errorf("the user or group ID %d is outside the range 0 to %d", id, MaxID)
		}
	}
	if len(account.Sgids) > maxGroupCount {
		return fmt.Errorf("the user has %d groups, above the maximum of %d", len(account.Sgids), maxGroupCount)
	}
	if len(account.Home) > maxHomeLength || slices.Contains([]byte(account.Home), 0) {
		return errors.New("the user's home in /etc/passwd is not a valid path")
	}
	return nil
}
