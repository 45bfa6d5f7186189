package load

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/bench/workload"
)

// AwakeSampleCount requests to an awake real app give the median that is subtracted from its wake.
const AwakeSampleCount = 3

// newRealService returns the service at index of group. The services use the apps in turn. Those
// of one app share a project and an artifact, and each has its own secret and snapshot.
func newRealService(group *workload.Group, index int) realapps.Service {
	app := realapps.MixApps[index%len(realapps.MixApps)]
	return realapps.Service{Name: group.FormatService(index), App: app, Project: app.Name}
}

func (d *Deployer) uploadRealApps(ctx context.Context, group *workload.Group) error {
	// Hard links need the filesystem of AppsDirectory.
	temporaryDirectory, err := os.MkdirTemp(d.AppsDirectory, "upload-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	d.realDigests = map[string]string{}
	for index := range realapps.MixApps {
		service := newRealService(group, index)
		directory := filepath.Join(temporaryDirectory, service.Project)
		if err := service.CreateDirectory(ctx, filepath.Join(d.AppsDirectory, service.App.Name), directory); err != nil {
			return err
		}
		if _, err := d.API.SetProject(ctx, &cirrusv1.SetProjectRequest{Name: service.Project}); err != nil {
			return err
		}
		if d.realDigests[service.Project], err = d.API.UploadDirectory(ctx, service.Project, directory, nil); err != nil {
			return err
		}
	}
	return nil
}

func (d *Deployer) newRealRequest(group *workload.Group, index int) *cirrusv1.DeployRequest {
	service := newRealService(group, index)
	secrets := map[string]string{"SECRET": service.GetSecret()}
	if d.DatabaseURL != "" && index/len(realapps.MixApps)%2 == 1 {
		secrets["DATABASE_URL"] = d.DatabaseURL
	}
	return &cirrusv1.DeployRequest{
		Project: service.Project, Service: service.Name, ArtifactDigest: d.realDigests[service.Project],
		Command: service.App.Command, Secrets: secrets, Settings: &cirrusv1.Settings{},
	}
}

// runRealWake sends the request of operation, and repeats it to the awake app. The median
// of the repetitions becomes the first record's AppDelay. Each record starts as a copy of template.
func (g *Generator) runRealWake(ctx context.Context, operation workload.Operation, template history.Record) []*history.Record {
	wake := template
	g.runOperation(ctx, operation, &wake)
	records := []*history.Record{&wake}
	var awakeLatencies []time.Duration
	for index := 0; index < AwakeSampleCount && !wake.HasFailed(); index++ {
		record := template
		record.ID += "-" + strconv.Itoa(index)
		record.Traffic += " (repeated)"
		record.ScheduledTime = time.Now().UnixNano()
		g.runOperation(ctx, operation, &record)
		records = append(records, &record)
		if record.Outcome == history.Complete {
			awakeLatencies = append(awakeLatencies, time.Duration(record.FirstByteTime-record.ScheduledTime))
		}
	}
	if len(awakeLatencies) == AwakeSampleCount {
		slices.Sort(awakeLatencies)
		wake.AppDelay = awakeLatencies[AwakeSampleCount/2]
	}
	return records
}

// runRealRequest uses the same route for every exchange of an operation, and the record's ID as the seed.
func (e *exchange) runRealRequest(ctx context.Context) error {
	service := newRealService(e.Group, e.ServiceIndex)
	route := service.ChooseRoute(rand.New(rand.NewPCG(e.generator.Workload.Seed, uint64(e.Index))))
	response, err := e.sendRequest(ctx, route+"?seed="+e.record.ID, 0)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if err := service.Verify(route, e.record.ID, string(body)); err != nil {
		return fmt.Errorf("%w: %w", payload.ErrMismatch, err)
	}
	e.isReusable = !response.Close
	return nil
}
