package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newNodesCommand)
	registerCommand(newNodeCommand)
}

func newNodesCommand() *cobra.Command {
	return newAPICommand("nodes", "List the cluster's nodes", cobra.NoArgs, func(ctx context.Context, call *invocation) error {
		result, err := call.ListNodes(ctx, &cirrusv1.ListNodesRequest{})
		if err != nil {
			return err
		}
		rows := []row{{"NAME", "ROLE", "STATE", "ZONE", "MACHINE", "ADDRESS", "HOMES", "REPLICAS", "VERSION"}}
		for _, node := range result.GetNodes() {
			if node.GetProblem() != "" {
				call.printWarning(node.GetName() + ": " + node.GetProblem())
			}
			state := node.GetState()
			if node.GetDraining() {
				state += ",draining"
			}
			if node.GetLeader() {
				state += ",leader"
			}
			rows = append(rows, row{node.GetName(), node.GetRole(), state, cmp.Or(node.GetZone(), "-"), cmp.Or(node.GetMachine(), "-"), node.GetAddress(), node.GetHomeShardCount(), node.GetReplicaShardCount(), node.GetVersion()})
		}
		return call.printTable(result, rows...)
	})
}

func newNodeCommand() *cobra.Command {
	var cancel, force bool
	drain := newAPICommand("drain NODE", "Stop new work on a node and move its shards; open streams continue", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := drainNode(ctx, call, &cirrusv1.DrainNodeRequest{Name: call.arguments[0], Cancel: cancel})
		if err != nil {
			return err
		}
		call.printWarning(result.GetWarning())
		if cancel {
			return call.printLine(result, "%s is in service", call.arguments[0])
		}
		return call.printLine(result, "%s is draining", call.arguments[0])
	})
	drain.Flags().BoolVar(&cancel, "cancel", false, "return the node to service")
	remove := newAPICommand("remove NODE", "Remove a node for good; a running host or router drains and exits first", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := removeNode(ctx, call, &cirrusv1.RemoveNodeRequest{Name: call.arguments[0], Force: force})
		if err != nil {
			return err
		}
		call.printWarning(result.GetWarning())
		return call.printLine(result, "removed %s", call.arguments[0])
	})
	remove.Flags().BoolVar(&force, "force", false, "remove a controller although that leaves too few copies of an artifact, or declare a silent node gone (caps can be exceeded if it still runs)")
	drain.ValidArgsFunction, remove.ValidArgsFunction = completeArguments(listNodeNames), completeArguments(listNodeNames)
	return newCommandGroup("node", "Drain or remove a node", drain, remove)
}

// readStartRevision returns the StartRevision with which a repeated request detects a cancellation that followed the first one.
func readStartRevision(ctx context.Context, call *invocation) (int64, error) {
	response, err := repeatIfInterrupted(ctx, call, call.ListNodes, &cirrusv1.ListNodesRequest{})
	return response.GetStoreRevision(), err
}

func drainNode(ctx context.Context, call *invocation, request *cirrusv1.DrainNodeRequest) (*cirrusv1.DrainNodeResponse, error) {
	if !request.Cancel {
		revision, err := readStartRevision(ctx, call)
		if err != nil {
			return nil, err
		}
		request.StartRevision = revision
	}
	return repeatIfInterrupted(ctx, call, call.DrainNode, request)
}

// removeNode does not repeat a request with Force, which declares the node gone: it may have returned since.
func removeNode(ctx context.Context, call *invocation, request *cirrusv1.RemoveNodeRequest) (*cirrusv1.RemoveNodeResponse, error) {
	if request.Force {
		return call.RemoveNode(ctx, request)
	}
	revision, err := readStartRevision(ctx, call)
	if err != nil {
		return nil, err
	}
	request.StartRevision = revision
	return repeatIfInterrupted(ctx, call, call.RemoveNode, request)
}
