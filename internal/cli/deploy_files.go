package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/appconfig"
	"cirrus.example/cirrus/internal/model/imagesource"
)

// imageFlags select what a deploy uploads.
type imageFlags struct {
	command   *cobra.Command
	reference string
	noImage   bool
}

func (f *imageFlags) register(command *cobra.Command) {
	f.command = command
	command.Flags().StringVar(&f.reference, "image", "", "`image` to deploy: a reference in a registry, or the path of a docker save archive or an OCI layout")
	command.Flags().BoolVar(&f.noImage, "no-image", false, "run DIR on the host's system files, although the service has had an image")
	command.MarkFlagsMutuallyExclusive("image", "no-image")
}

// deployFiles uploads the image, directory or both. isExplicit means that the command line names directory.
func (f *imageFlags) deployFiles(ctx context.Context, call *invocation, file *appconfig.File, directory string, isExplicit bool) (*cirrusv1.DeployResponse, error) {
	request := file.Request
	switch {
	case f.command.Flags().Changed("image") && f.reference == "":
		return nil, errors.New("--image is empty")
	case f.reference != "":
		request.Image = f.reference
	case f.noImage:
		request.Image, request.ResetImage = "", true
	case request.Image != "":
		request.Image = imagesource.ResolvePath(request.Image, directory)
	}
	if request.Image == "" {
		if err := checkDockerfile(ctx, call, request, directory); err != nil {
			return nil, err
		}
		return call.DeployDirectory(ctx, directory, request, call.printProgress)
	}
	if file.IncludesDirectory != nil {
		isExplicit = *file.IncludesDirectory
	}
	if !isExplicit {
		directory = ""
	}
	return call.DeployImage(ctx, directory, request, call.printProgress)
}

// checkDockerfile refuses, before any upload, a directory that has a Dockerfile and neither gives nor inherits a command.
func checkDockerfile(ctx context.Context, call *invocation, request *cirrusv1.DeployRequest, directory string) error {
	for _, name := range []string{"Dockerfile", "Containerfile"} {
		if _, err := os.Stat(filepath.Join(directory, name)); err != nil || len(request.Command) > 0 {
			continue
		}
		current, err := call.GetService(ctx, &cirrusv1.GetServiceRequest{Project: request.Project, Service: request.Service})
		if connect.CodeOf(err) != connect.CodeNotFound && current.GetRevision().GetImage() == "" {
			return nil
		}
		return fmt.Errorf("the directory has a %[1]s and no command, and Cirrus does not build images. Run:\n"+
			"  docker build --platform linux/amd64 -f %[2]q -t %[4]s %[3]q\n"+
			"  docker save -o %[4]s.tar %[4]s\n"+
			"  cirrus deploy %[4]s --image %[4]s.tar\n"+
			"To deploy the directory itself, give its command after --", name, filepath.Join(directory, name), directory, request.Service)
	}
	return nil
}
