// Package realmix measures wakes of real apps, each with its own project, snapshot, files and secret.
package realmix

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/host/storage/images"
	"cirrus.example/cirrus/internal/model/artifact"
)

const (
	deployConcurrency  = 8
	warmupRequestCount = 50
)

// Service is a deployed service of the mix.
type Service struct {
	realapps.Service
	HostName, ArtifactDigest string
	// Class names the app, its start mode and whether it uses the database.
	Class string

	request *cirrusv1.DeployRequest
	// The caller that took the service from Mix.dormant owns these.
	lastHost           string // that served a wake
	hasUsedUnseenRoute bool
}

// BuildApps builds each app that has no subdirectory in AppsDirectory yet.
func (m *Mix) BuildApps(ctx context.Context) error {
	var builds errgroup.Group
	for _, app := range m.Apps {
		directory := filepath.Join(m.AppsDirectory, app.Name)
		if _, err := os.Stat(directory); err == nil {
			continue
		}
		builds.Go(func() error {
			if err := app.Build(ctx, ".", directory+".partial"); err != nil {
				return err
			}
			return os.Rename(directory+".partial", directory)
		})
	}
	return builds.Wait()
}

// Deploy deploys serviceCount services, which use the apps in turn. Every second service of an app uses the database.
func (m *Mix) Deploy(ctx context.Context, api *client.Client, namePrefix string, serviceCount int) ([]*Service, error) {
	if err := m.publishBase(ctx, api); err != nil {
		return nil, err
	}
	services := make([]*Service, serviceCount)
	deploys, ctx := errgroup.WithContext(ctx)
	deploys.SetLimit(deployConcurrency)
	for index := range serviceCount {
		app := m.Apps[index%len(m.Apps)]
		service := &Service{Service: realapps.Service{Name: fmt.Sprintf("%s%s-%d", namePrefix, app.Name, index), App: app}}
		services[index] = service
		deploys.Go(func() error {
			if err := m.deployService(ctx, api, service, m.DatabaseURL != "" && index/len(m.Apps)%2 == 1); err != nil {
				return fmt.Errorf("deploy %s: %w", service.Name, err)
			}
			return nil
		})
	}
	return services, deploys.Wait()
}

func (m *Mix) publishBase(ctx context.Context, api *client.Client) error {
	if m.BaseImage == "" {
		return nil
	}
	base, err := api.AddBase(ctx, "real-mix", m.BaseImage, nil)
	image := &artifact.Image{}
	for _, layer := range base.GetLayers() {
		image.Layers = append(image.Layers, artifact.LayerReference{Digest: layer.GetDigest(), IsPublished: true})
	}
	m.baseTree = images.FormatBaseTree(image)
	return err
}

// Redeploy deploys a new revision of each of services in turn, until ctx ends.
func (m *Mix) Redeploy(ctx context.Context, api *client.Client, services []*Service) {
	for index := 0; ctx.Err() == nil; index++ {
		service, startTime := services[index%len(services)], time.Now()
		request := proto.CloneOf(service.request)
		request.Env = map[string]string{"VERSION": strconv.Itoa(index)}
		if _, err := api.DeployRevision(ctx, request, nil); err == nil {
			m.addLatency("deploys", service, time.Since(startTime).Seconds()*1000)
		} else if ctx.Err() == nil {
			m.addFailure(fmt.Errorf("redeploy %s: %w", service.Name, err))
		}
	}
}

func (m *Mix) deployService(ctx context.Context, api *client.Client, service *Service, usesDatabase bool) (err error) {
	directory := filepath.Join(m.AppsDirectory, fmt.Sprintf("%s.%d", service.Name, os.Getpid()))
	defer os.RemoveAll(directory)
	if err := service.CreateDirectory(ctx, filepath.Join(m.AppsDirectory, service.App.Name), directory); err != nil {
		return err
	}
	if _, err := api.SetProject(ctx, &cirrusv1.SetProjectRequest{Name: service.Name}); err != nil {
		return err
	}
	request := &cirrusv1.DeployRequest{
		Project: service.Name, Service: "app", Command: service.App.Command,
		Secrets:  map[string]string{"SECRET": service.GetSecret()},
		Settings: &cirrusv1.Settings{IdleTimeout: durationpb.New(m.IdleTimeout), Warmup: &cirrusv1.Warmup{}},
	}
	if m.StartMode != "" {
		request.Settings.StartMode = &m.StartMode
	}
	if m.Suspend != "" {
		request.Settings.Suspend = &m.Suspend
	}
	service.Class = service.App.Name
	if usesDatabase {
		request.Secrets["DATABASE_URL"] = m.DatabaseURL
		service.Class += " with database"
	}
	if m.UsesWarmup {
		for _, route := range m.listUsualRoutes(service) {
			request.Settings.Warmup.Requests = append(request.Settings.Warmup.Requests, &cirrusv1.WarmupRequest{Path: route + "?seed=0", Count: warmupRequestCount})
		}
	}
	var result *cirrusv1.DeployResponse
	if request.Image = m.BaseImage; request.Image != "" {
		result, err = api.DeployImage(ctx, directory, request, nil)
	} else {
		result, err = api.DeployDirectory(ctx, directory, request, nil)
	}
	if err != nil {
		return err
	}
	status, err := api.GetService(ctx, &cirrusv1.GetServiceRequest{Project: request.Project, Service: request.Service})
	if err != nil {
		return err
	}
	service.ArtifactDigest = status.GetRevision().GetArtifactDigest()
	service.request, request.ArtifactDigest = request, service.ArtifactDigest
	address, err := url.Parse(result.GetUrl())
	if err != nil {
		return err
	}
	service.HostName = address.Hostname()
	service.Class += ", " + result.GetStartMode()
	return nil
}
