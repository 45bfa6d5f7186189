package events

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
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

// RecordFailedDeploy logs a deploy of the service key whose app did not start. The event omits the text of cause,
// which has the app's output. A canceled deploy has none, nor has an attempt that its client repeats.
func RecordFailedDeploy(ctx context.Context, s *store.Store, key string, cause error) {
	code := connect.CodeOf(cause)
	if ctx.Err() != nil || code == connect.CodeUnavailable {
		return
	}
	event := &cirrusv1.Event{Kind: kindFailedDeploy, Message: fmt.Sprintf("the revision did not start (%s); traffic is unchanged", code)}
	event.Project, event.Service = naming.SplitKey(key)
	txn := s.Begin()
	s.ServiceEvents.Append(txn, event)
	if _, err := txn.Commit(ctx); err != nil {
		slog.Warn("cannot store the event of a failed deploy", "service", key, "error", err)
	}
}
