package load

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/model/appconfig"
)

const (
	bootConcurrency   = 32
	deployConcurrency = 256
)

// Deployer deploys the services of a workload.
type Deployer struct {
	API *client.Client
	// ArtifactDigest names an uploaded directory that contains ./testapp. If it
	// is empty, DeployVersion keeps the artifact that the service has.
	ArtifactDigest string
	// DeployAll deploys slice PartIndex of PartCount of each group. Zero means one part.
	PartIndex, PartCount int
	// BrokerAddress, if set, is the server for groups with a Broker. Their VERSION is a secret, which each deploy rotates.
	BrokerAddress string
	// BaseImage, if set, is the reference of an image with /testapp, for groups with UsesOCIImage.
	BaseImage string
	// AppsDirectory has the built real apps. Every second service of each app uses DatabaseURL, if it is set.
	AppsDirectory, DatabaseURL string
	// RetryCount is how often DeployAll logs and repeats a service's failed deploy.
	RetryCount int

	// realDigests has the artifact of each real app by project.
	realDigests map[string]string
}

// DeployAll deploys every service of groups. Services with the same VERSION
// variable and heap size have the same image.
func (d *Deployer) DeployAll(ctx context.Context, groups []workload.Group) error {
	for _, group := range groups {
		if group.RunsRealApps() {
			if err := d.uploadRealApps(ctx, &group); err != nil {
				return err
			}
		}
		partCount := cmp.Or(d.PartCount, 1)
		firstIndex, endIndex := group.Count*d.PartIndex/partCount, group.Count*(d.PartIndex+1)/partCount
		firstSharingIndex := min(max(firstIndex, group.Images), endIndex)
		if err := d.deployRange(ctx, &group, firstIndex, firstSharingIndex, bootConcurrency); err != nil {
			return err
		}
		if err := d.deployRange(ctx, &group, firstSharingIndex, endIndex, deployConcurrency); err != nil {
			return err
		}
	}
	return nil
}

func (d *Deployer) deployRange(ctx context.Context, group *workload.Group, firstIndex, endIndex, concurrency int) error {
	deploys, deployContext := errgroup.WithContext(ctx)
	deploys.SetLimit(concurrency)
	for index := firstIndex; index < endIndex && deployContext.Err() == nil; index++ {
		deploys.Go(func() error {
			for retryCount := 0; ; retryCount++ {
				_, err := d.DeployVersion(deployContext, group, index, group.FormatService(index%group.Images))
				if err == nil || retryCount >= d.RetryCount || deployContext.Err() != nil {
					return err
				}
				slog.Warn("repeating a failed deploy", "error", err)
			}
		})
	}
	if err := deploys.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// DeployVersion deploys the service at index of group with the variable VERSION, and returns the revision.
func (d *Deployer) DeployVersion(ctx context.Context, group *workload.Group, index int, version string) (string, error) {
	request := &cirrusv1.DeployRequest{
		Service:        group.FormatService(index),
		ArtifactDigest: d.ArtifactDigest,
		Command:        []string{"./testapp"},
		Env:            map[string]string{"VERSION": version, "HEAP_MB": strconv.Itoa(group.HeapMegabytes)},
		Settings:       &cirrusv1.Settings{ShareSnapshot: new(true), StartMode: new(group.GetStartMode(index))},
	}
	if group.RunsRealApps() {
		request = d.newRealRequest(group, index)
	}
	if group.Broker != "" && d.BrokerAddress != "" {
		delete(request.Env, "VERSION")
		request.Secrets = map[string]string{"VERSION": version}
		request.Env["BROKER_ADDRESS"], request.Env["BROKER_LOGIN"] = d.BrokerAddress, request.Service+","+string(group.Broker)
	}
	for flag, value := range group.Settings {
		optionIndex := slices.IndexFunc(appconfig.Options, func(option appconfig.Option) bool { return option.Flag == flag })
		if optionIndex < 0 {
			return "", fmt.Errorf("group %q: setting %q is not a deploy flag", group.Name, flag)
		}
		if err := appconfig.Options[optionIndex].Apply(request, []string{value}); err != nil {
			return "", fmt.Errorf("group %q: setting %s: %w", group.Name, flag, err)
		}
	}
	result, err := d.sendDeploy(ctx, group, request, version)
	if err != nil {
		return "", fmt.Errorf("deploy %s: %w", request.GetService(), err)
	}
	return result.GetRevision(), nil
}

func (d *Deployer) sendDeploy(ctx context.Context, group *workload.Group, request *cirrusv1.DeployRequest, version string) (*cirrusv1.DeployResponse, error) {
	if !group.UsesOCIImage || d.BaseImage == "" {
		return d.API.DeployRevision(ctx, request, nil)
	}
	directory, err := os.MkdirTemp("", "cirrus-layer-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if err := os.WriteFile(filepath.Join(directory, "version"), []byte(version), 0o644); err != nil {
		return nil, err
	}
	request.Image, request.Command = d.BaseImage, []string{"/testapp"}
	return d.API.DeployImage(ctx, directory, request, nil)
}
