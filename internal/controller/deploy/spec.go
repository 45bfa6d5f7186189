package deploy

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/naming"
)

// maxSpecSize keeps each argument and variable below the kernel's limit of 128 KiB.
const maxSpecSize = 128 << 10

const maxVariableNameLength = 256

var variableNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.-]*$`)

// mergeSpec returns the spec of the given new revision: base with the changes in request.
func (d *Deployer) mergeSpec(project string, base *controllerv1.RevisionSpec, request *cirrusv1.DeployRequest, revision uint64) (*controllerv1.RevisionSpec, error) {
	if err := rpcerror.CheckArguments(validateVariables(request)); err != nil {
		return nil, err
	}
	spec := &controllerv1.RevisionSpec{
		ArtifactDigest: cmp.Or(request.ArtifactDigest, base.ArtifactDigest),
		Command:        base.Command,
		Settings:       proto.CloneOf(base.Settings),
		SecretVersions: maps.Clone(base.SecretVersions),
		ConfigFile:     base.ConfigFile,
		Env:            map[string]string{},
		SealedSecrets:  map[string][]byte{},
	}
	if err := mergeImage(spec, base, request); err != nil {
		return nil, err
	}
	if len(request.Command) > 0 {
		spec.Command = request.Command
	}
	overrideSettings(spec.Settings, request.Settings)
	spec.SnapshotScope = inheritSnapshotScope(base, spec)
	maps.Copy(spec.Env, base.Env)
	maps.Copy(spec.SealedSecrets, base.SealedSecrets)
	for _, name := range request.UnsetEnv {
		unsetVariable(spec, name, revision)
	}
	for name, value := range request.Env {
		// A forgotten --secret flag must not publish the value.
		if spec.SealedSecrets[name] != nil {
			return nil, rpcerror.NewInvalidArgument("env %s is a secret; set it as a secret, or unset it in the same deploy", name)
		}
		spec.Env[name] = value
	}
	for name, value := range request.Secrets {
		delete(spec.Env, name)
		spec.SecretVersions[name] = revision
		// An unchanged secret keeps its ciphertext, which the store then compresses across revisions.
		sealContext := seal.FormatSecretContext(project, name)
		if previous, err := d.config.DataKey.Open(spec.SealedSecrets[name], sealContext); err != nil || !hmac.Equal(previous, []byte(value)) {
			spec.SealedSecrets[name] = d.config.DataKey.Seal([]byte(value), sealContext)
		}
	}
	return spec, rpcerror.CheckArguments(validateSpec(spec), validateSettings(spec.Settings))
}

// validateVariables never quotes a value, which may be a secret.
func validateVariables(request *cirrusv1.DeployRequest) error {
	for parameter, variables := range map[string]map[string]string{"env": request.Env, "secret": request.Secrets} {
		for name, value := range variables {
			switch {
			case len(name) > maxVariableNameLength:
				return fmt.Errorf("%s name %.40q has %d bytes, above the maximum of %d", parameter, name, len(name), maxVariableNameLength)
			case !variableNamePattern.MatchString(name):
				return fmt.Errorf("%s name %.40q must match %s", parameter, name, variableNamePattern)
			case name == "PORT":
				return fmt.Errorf("%s PORT is set by the platform; make the app listen on $PORT", parameter)
			case strings.ContainsRune(value, 0):
				return fmt.Errorf("%s %s contains a NUL character", parameter, name)
			}
		}
	}
	return nil
}

func validateSpec(spec *controllerv1.RevisionSpec) error {
	withoutRemovals := proto.CloneOf(spec)
	pruneSecretVersions(withoutRemovals)
	switch size := proto.Size(withoutRemovals); {
	case spec.Image == "" && (len(spec.Command) == 0 || spec.Command[0] == ""): // See persistFiles for an image.
		return errors.New("command is empty; give the command that starts the app")
	case slices.ContainsFunc(spec.Command, func(argument string) bool { return strings.ContainsRune(argument, 0) }):
		return errors.New("command contains a NUL character")
	case size > maxSpecSize:
		return fmt.Errorf("env, secrets, command and settings have %d bytes in total, above the maximum of %d", size, maxSpecSize)
	}
	return nil
}

// buildBootSpec omits the settings that do not affect a snapshot, so changing them boots nothing.
func (d *Deployer) buildBootSpec(record *clusterv1.ServiceRecord, spec *controllerv1.RevisionSpec) (*hostv1.BootSpec, error) {
	project, _ := naming.SplitKey(record.Key)
	boot := &hostv1.BootSpec{
		Project:          project,
		ProjectId:        record.ProjectId,
		ArtifactDigest:   spec.ArtifactDigest,
		Command:          spec.Command,
		Environment:      spec.Env,
		SealedSecrets:    map[string][]byte{},
		MemoryBytes:      uint64(spec.Settings.GetMemoryBytes()),
		CpuMillicores:    uint32(spec.Settings.GetCpuMillicores()),
		Port:             uint32(spec.Settings.GetPort()),
		ReadinessPath:    spec.Settings.GetReadinessPath(),
		AfterRestorePath: spec.Settings.GetAfterRestorePath(),
		UsesH2C:          spec.Settings.GetProtocol() == "h2c",
		StartMode:        spec.Settings.GetStartMode(),
		SnapshotScope:    spec.SnapshotScope,
	}
	for _, request := range spec.Settings.Warmup.GetRequests() {
		boot.WarmupPaths = append(boot.WarmupPaths, slices.Repeat([]string{request.Path}, int(request.Count))...)
	}
	// Ciphertexts are randomized, so the key is computed over the plaintexts.
	for name, sealed := range spec.SealedSecrets {
		var err error
		if boot.SealedSecrets[name], err = d.config.DataKey.Open(sealed, seal.FormatSecretContext(project, name)); err != nil {
			return nil, err
		}
	}
	hash, err := d.hashMessage(boot)
	boot.SnapshotKey, boot.SealedSecrets, boot.BootTimeout = hex.EncodeToString(hash), spec.SealedSecrets, spec.Settings.BootTimeout
	boot.ServiceId = record.ServiceId
	if boot.StartMode == startModeAuto {
		boot.StartMode, boot.BootReason = startModeBoot, autoBootReason
	}
	return boot, err
}

// hashMessage is keyed, so that a stored hash cannot confirm a guess of a secret.
func (d *Deployer) hashMessage(message proto.Message) ([]byte, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(message)), message)
	hash := hmac.New(sha256.New, d.config.HashKey)
	hash.Write(encoded)
	return hash.Sum(nil), err
}
