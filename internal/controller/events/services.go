package events

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

// DescribeServiceChange returns the event of request, which has produced record and whose response names revision.
// It has no value of the request, since those include secrets.
func DescribeServiceChange(request proto.Message, record *clusterv1.ServiceRecord, revision naming.Revision) *cirrusv1.Event {
	var targets []string
	for _, target := range record.Traffic {
		targets = append(targets, fmt.Sprintf("%s=%d%%", naming.Revision(target.Revision), target.Percent))
	}
	event := &cirrusv1.Event{Message: "traffic " + strings.Join(targets, " ")}
	event.Project, event.Service = naming.SplitKey(record.Key)
	switch request := request.(type) {
	case *cirrusv1.DeployRequest:
		event.Kind, event.Message = kindDeploy, fmt.Sprintf("created %s; %s", revision, event.Message)
	case *cirrusv1.RollbackRequest:
		event.Kind = kindRollback
	case *cirrusv1.SetTrafficRequest:
		event.Kind = kindTraffic
	case *cirrusv1.SetPreviewRequest:
		event.Kind, event.Message = kindPreview, "enabled the preview of "+revision.String()
		if request.Disable {
			event.Message = "disabled the preview of " + revision.String()
		}
	case *cirrusv1.DeleteServiceRequest:
		event.Kind, event.Message = kindDelete, "deleted the service"
	}
	return event
}
