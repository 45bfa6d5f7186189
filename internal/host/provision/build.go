package provision

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/snapshots"
	"cirrus.example/cirrus/internal/model/naming"
)

func (p *Provisioner) buildSnapshot(request Request) (err error) {
	spec := request.Spec
	if spec == nil {
		if spec, err = p.config.Controllers.GetBootSpec(p.ctx, request.ServiceKey, uint64(request.Revision)); err != nil {
			return fmt.Errorf("no host supplied snapshot %s, and a rebuild needs its boot settings: %w", request.SnapshotKey, err)
		}
	}
	environment, secrets, err := p.decryptEnvironment(spec)
	if err != nil {
		return err
	}
	// The build has its own handle, because the callers that wait for it may leave.
	artifact, err := p.acquireVerifiedArtifact(p.ctx, request, request.Spec == nil) // A deploy has just read it.
	if err != nil {
		return err
	}
	defer artifact.Release()
	if err := p.buildSlots.Acquire(p.ctx, request.ServiceKey); err != nil {
		return err
	}
	defer p.buildSlots.Release()
	if p.config.BeginBoot != nil {
		endBoot, err := p.config.BeginBoot(request.ServiceKey)
		if err != nil {
			return err
		}
		defer endBoot()
	}

	if settings, exists := p.config.Catalog.FindRevision(request.ServiceKey, request.Revision); exists {
		request.ShutdownTimeout = settings.ShutdownTimeout
	}
	redactor := logs.NewRedactor(secrets)
	output := p.config.Logs.NewWriter(naming.FormatIdentity(request.ServiceKey, spec.ServiceId), request.Revision, logs.BootSource, redactor)
	defer output.Close()
	var offerInstance func(driver.Suspender, driver.RestoreSpec)
	if request.OfferInstance != nil {
		offerInstance = func(process driver.Suspender, spec driver.RestoreSpec) {
			if retained, err := p.acquireVerifiedArtifact(p.ctx, request, false); err == nil {
				request.OfferInstance(process, spec, redactor, retained.Release)
			}
		}
	}
	var onWarning func(string)
	if request.OnWarning != nil {
		onWarning = func(message string) { request.OnWarning(sanitizeText(redactor, message)) }
	}
	err = p.config.Snapshots.Create(request.SnapshotKey, func(outputPath string, encryptionKey driver.EncryptionKey) error {
		return p.config.Driver.BuildSnapshot(p.ctx, artifact.configureBuild(driver.BuildSpec{
			Project:           spec.Project,
			ArtifactDirectory: artifact.Path,
			OutputPath:        outputPath,
			EncryptionKey:     encryptionKey,
			Secrets:           secrets,
			Command:           spec.Command,
			Environment:       environment,
			Limits:            driver.Limits{MemoryBytes: int64(spec.MemoryBytes), CPUMillicores: int(spec.CpuMillicores)},
			Port:              int(spec.Port),
			ReadinessPath:     spec.ReadinessPath,
			WarmupPaths:       spec.WarmupPaths,
			AfterRestorePath:  spec.AfterRestorePath,
			UsesH2C:           spec.UsesH2C,
			BootTimeout:       spec.BootTimeout.AsDuration(),
			ShutdownTimeout:   request.ShutdownTimeout,
			IsAwaited:         request.Spec == nil,
			StartMode:         decodeStartMode(spec),
			Log:               output.WriteChunk,
			OfferInstance:     offerInstance,
			OnWakeMeasured:    request.OnWakeMeasured,
			OnWarning:         onWarning,
		}))
	})
	if buildError, ok := errors.AsType[*driver.BuildError](err); ok {
		if IsDiskFull(err) {
			return buildError.Cause // Another host can succeed.
		}
		return &driver.BuildError{Cause: errors.New(sanitizeText(redactor, buildError.Cause.Error())), Output: sanitizeText(redactor, buildError.Output)}
	}
	if err == nil {
		p.buildCounter.Inc()
	}
	return err
}

// decodeStartMode returns the revision's start_mode setting. See hostv1.BootSpec.BootReason.
func decodeStartMode(spec *hostv1.BootSpec) driver.StartMode {
	if spec.BootReason != "" {
		return driver.StartAuto
	}
	return driver.StartMode(spec.StartMode)
}

func sanitizeText(redactor logs.Redactor, text string) string {
	return strings.ToValidUTF8(redactor.Redact(text), "\uFFFD")
}

// DescribeStart returns the start decision of a snapshot, without secrets.
func DescribeStart(handle *snapshots.Handle) *hostv1.StartDecision {
	const maxReasonLength = 500 // in characters; controllers store the reason with each revision
	decision := handle.Snapshot.GetStartDecision()
	reason := sanitizeText(logs.NewRedactor(handle.Snapshot.ListSecrets()), decision.Reason)
	return &hostv1.StartDecision{Mode: string(decision.Mode), Reason: fmt.Sprintf("%.*s", maxReasonLength, reason)}
}

// DescribeBuildFailure returns nil unless err is a failure of the app.
func DescribeBuildFailure(err error) *hostv1.BuildFailure {
	if buildError, ok := errors.AsType[*driver.BuildError](err); ok {
		return &hostv1.BuildFailure{Message: buildError.Cause.Error(), Output: buildError.Output}
	}
	return nil
}

// decryptEnvironment returns all KEY=VALUE entries in sorted order, and the secrets' values.
func (p *Provisioner) decryptEnvironment(spec *hostv1.BootSpec) (environment, secrets []string, err error) {
	values := map[string]string{}
	maps.Copy(values, spec.Environment)
	for name, sealed := range spec.SealedSecrets {
		value, err := p.config.DataKey.Open(sealed, seal.FormatSecretContext(spec.Project, name))
		if err != nil {
			return nil, nil, err
		}
		values[name] = string(value)
		secrets = append(secrets, string(value))
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		environment = append(environment, name+"="+values[name])
	}
	return environment, secrets, nil
}

// OmitAppOutput returns err without a tenant's output, which belongs only in the service's own log.
func OmitAppOutput(err error) error {
	if buildError, ok := errors.AsType[*driver.BuildError](err); ok {
		return buildError.Cause
	}
	return err
}
