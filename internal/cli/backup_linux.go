package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/atomicfile"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/internal/controller/backup"
	"cirrus.example/cirrus/internal/pki"
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
	registerCommand(newRecoverCommand)
}

func newBackupCommand() *cobra.Command {
	return newAPICommand("backup FILE", "Save the cluster's records, artifacts and keys to a file", cobra.ExactArgs(1), runBackup)
}

// runBackup replaces an earlier backup only with a complete and verified one.
func runBackup(ctx context.Context, call *invocation) error {
	path := call.arguments[0]
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".tmp-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	size, err := downloadBackup(ctx, call, file)
	if err == nil {
		err = backup.Verify(io.NewSectionReader(file, 0, size))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(file.Name(), path), atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	if call.useJSON {
		return json.NewEncoder(call.stdout).Encode(map[string]any{"file": path, "size_bytes": size})
	}
	_, err = fmt.Fprintf(call.stdout, "Wrote %s (%s). It contains the cluster's keys; keep it secret.\n", path, humanize.IBytes(uint64(size)))
	return err
}

func downloadBackup(ctx context.Context, call *invocation, output io.Writer) (size int64, err error) {
	chunks, err := call.CreateBackup(ctx, &cirrusv1.CreateBackupRequest{})
	if err != nil {
		return 0, err
	}
	defer chunks.Close()
	for chunks.Receive() {
		count, err := output.Write(chunks.Msg().Data)
		if size += int64(count); err != nil {
			return size, err
		}
	}
	return size, chunks.Err()
}

func newRestoreCommand() *cobra.Command {
	var target newNodeFlags
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create the first controller's data directory from a backup",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			target.applyDefaults(pki.RoleController)
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if err := controller.RestoreCluster(command.Context(), target.dataDir, target.name, file); err != nil {
				return fmt.Errorf("restore %s: %w", arguments[0], err)
			}
			return printFirstController(command, target)
		},
	}
	target.addFlags(command)
	return command
}

func newRecoverCommand() *cobra.Command {
	var dataDir string
	command := &cobra.Command{
		Use:   "recover --data-dir DIR",
		Short: "Make a stopped controller the only one, after a majority of the controllers is lost for good",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := controller.RecoverCluster(command.Context(), dataDir); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "This controller is now the only one. Start it and join new controllers. Never start the lost ones again.")
			return err
		},
	}
	command.Flags().StringVar(&dataDir, "data-dir", "", "data directory of the surviving controller")
	command.MarkFlagsOneRequired("data-dir")
	return command
}
