package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/internal/controller/backup"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

const earlierBackupSuffix = ".before-loss"

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
	registerCommand(newRecoverCommand)
}

func newBackupCommand() *cobra.Command {
	var keyFile string
	command := newAPICommand("backup FILE --key-file KEY_FILE", "Save the cluster's records, artifacts and keys to an encrypted file", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		if err := backup.CreateKeyFile(keyFile); err == nil {
			call.printWarning("created the key file " + keyFile + "; no backup can be restored without it, so keep a copy on another machine, apart from the backups")
		} else if !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("--key-file: %w", err)
		}
		return runBackup(ctx, call, keyFile)
	})
	command.Flags().StringVar(&keyFile, "key-file", "", "`file` with the key that encrypts the backup; created if it does not exist")
	_ = command.MarkFlagRequired("key-file")
	return command
}

// runBackup replaces an earlier backup only with a complete and verified one.
func runBackup(ctx context.Context, call *invocation, keyFile string) error {
	path := call.arguments[0]
	key, err := backup.LoadKey(keyFile)
	if err != nil {
		return err
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	} else if keyInfo, _ := os.Stat(keyFile); os.SameFile(info, keyInfo) {
		return fmt.Errorf("FILE and --key-file are both %s", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".tmp-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	var size int64
	lostArtifacts, err := downloadBackup(ctx, call, key, file)
	if err == nil {
		size, _, err = verifyBackup(key, file)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if len(lostArtifacts) > 0 {
		if err := keepEarlierBackup(call, key, path, lostArtifacts); err != nil {
			return err
		}
	}
	if err := errors.Join(os.Rename(file.Name(), path), atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	if call.useJSON {
		return json.NewEncoder(call.stdout).Encode(map[string]any{"file": path, "size_bytes": size})
	}
	_, err = fmt.Fprintf(call.stdout, "wrote %s (%s), encrypted with the key in %s\n", path, humanize.IBytes(uint64(size)), keyFile)
	return err
}

// keepEarlierBackup gives the file at path a second, unused name, unless it is known to have none of lostArtifacts.
func keepEarlierBackup(call *invocation, key *backup.Key, path string, lostArtifacts []string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var artifactKeys []string
	if err == nil {
		defer file.Close()
		_, artifactKeys, err = verifyBackup(key, file)
	}
	if err == nil && !slices.ContainsFunc(lostArtifacts, func(lost string) bool { return slices.Contains(artifactKeys, lost) }) {
		return nil
	}
	for number, keptPath := 2, path+earlierBackupSuffix; ; number++ {
		err := os.Link(path, keptPath)
		if err == nil {
			call.printWarning("kept the earlier backup as " + keptPath)
		}
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
		keptPath = fmt.Sprintf("%s%s-%d", path, earlierBackupSuffix, number)
	}
}

func downloadBackup(ctx context.Context, call *invocation, key *backup.Key, output io.Writer) (lostArtifacts []string, err error) {
	encryptor, err := key.Encrypt(output)
	if err != nil {
		return nil, err
	}
	chunks, err := call.CreateBackup(ctx, &cirrusv1.CreateBackupRequest{})
	if err != nil {
		return nil, err
	}
	defer chunks.Close()
	for chunks.Receive() {
		if lost := chunks.Msg().LostArtifact; lost != "" {
			lostArtifacts = append(lostArtifacts, lost)
		}
		call.printWarning(chunks.Msg().Warning)
		if _, err := encryptor.Write(chunks.Msg().Data); err != nil {
			return nil, err
		}
	}
	return lostArtifacts, errors.Join(chunks.Err(), encryptor.Close())
}

func verifyBackup(key *backup.Key, file *os.File) (size int64, artifactKeys []string, err error) {
	info, err := file.Stat()
	if err != nil {
		return 0, nil, err
	}
	archive, err := key.Decrypt(io.NewSectionReader(file, 0, info.Size()))
	if err != nil {
		return 0, nil, err
	}
	artifactKeys, err = backup.Verify(archive)
	return info.Size(), artifactKeys, err
}

func restoreBackup(ctx context.Context, target newNodeFlags, ciphertext io.Reader, keyFile string) error {
	key, err := backup.LoadKey(keyFile)
	if err != nil {
		return err
	}
	archive, err := key.Decrypt(ciphertext)
	if err != nil {
		return err
	}
	return controller.RestoreCluster(ctx, target.dataDir, target.name, archive)
}

func newRestoreCommand() *cobra.Command {
	var target newNodeFlags
	var keyFile string
	command := &cobra.Command{
		Use:   "restore FILE --key-file KEY_FILE",
		Short: "Create the first controller's data directory from a backup",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			target.applyDefaults(pki.RoleController)
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if err := restoreBackup(command.Context(), target, file, keyFile); err != nil {
				return fmt.Errorf("restore %s: %w", arguments[0], err)
			}
			return printFirstController(command, target)
		},
	}
	target.addFlags(command)
	command.Flags().StringVar(&keyFile, "key-file", "", "`file` with the key that encrypted the backup")
	_ = command.MarkFlagRequired("key-file")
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
	_ = command.MarkFlagRequired("data-dir")
	return command
}
