// Package exampleapp is the service that cirrus dev --example deploys. Its
// artifact is the cirrus executable, so it needs no compiler or interpreter.
package exampleapp

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
)

const (
	// ServiceName is the name under which Deploy deploys the app.
	ServiceName = "hello"
	// CommandName is the hidden cirrus command that calls Serve.
	CommandName = "example-app"

	idleTimeout = 5 * time.Second
)

// Serve runs the app on $PORT.
func Serve() error {
	signal.Reset()
	bootTime := time.Now()
	var requestCount atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		fmt.Printf("%s %q\n", r.Method, r.URL.Path)
		fmt.Fprintf(w, "Hello from a snapshot.\nThis process booted once, at %s.\nRequests counted in its memory: %d.\nIt sleeps after %s without a request; an open /events stream keeps it awake.\n",
			bootTime.Format(time.RFC3339Nano), requestCount.Add(1), idleTimeout)
	})
	mux.HandleFunc("/events", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		for index := 0; ; index++ {
			fmt.Fprintf(w, "data: %d\n\n", index)
			if http.NewResponseController(w).Flush() != nil {
				return
			}
			time.Sleep(time.Second)
		}
	})
	return http.ListenAndServe(":"+os.Getenv("PORT"), mux)
}

// Deploy deploys the running executable as ServiceName, unless the user's own app has that name.
func Deploy(ctx context.Context, cluster client.Config) error {
	apiClient, err := client.New(cluster)
	if err != nil {
		return err
	}
	defer apiClient.Close()
	command := []string{"./cirrus", CommandName}
	existing, err := apiClient.GetService(ctx, &cirrusv1.GetServiceRequest{Service: ServiceName})
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	if err == nil && !slices.Equal(existing.GetRevision().GetCommand(), command) {
		return fmt.Errorf("service %q runs another app; start without --example", ServiceName)
	}
	directory, err := os.MkdirTemp("", "cirrus-example-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := copyExecutable(filepath.Join(directory, command[0])); err != nil {
		return err
	}
	request := &cirrusv1.DeployRequest{Service: ServiceName, Command: command, Settings: &cirrusv1.Settings{IdleTimeout: durationpb.New(idleTimeout)}}
	// Serve derives no identifier during its boot, and a clone shows the same boot time on every host.
	request.Settings.StartMode = new("clone")
	_, err = apiClient.DeployDirectory(ctx, directory, request, nil)
	return err
}

// copyExecutable keeps the modification time, which is part of the artifact, so
// that a restart of the cluster reuses the snapshot.
func copyExecutable(outputPath string) error {
	const executablePath = "/proc/self/exe"
	info, err := os.Stat(executablePath)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(executablePath)
	if err != nil {
		return err
	}
	if err := os.WriteFile(outputPath, content, 0o755); err != nil {
		return err
	}
	return os.Chtimes(outputPath, time.Time{}, info.ModTime())
}
