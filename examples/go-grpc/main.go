// Command go-grpc is a gRPC server that echoes unary and streamed messages. It
// implements a service that comes with grpc-go, so it needs no generated code.
package main

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"os"

	"google.golang.org/grpc"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/reflection"
)

type echoServer struct {
	pb.UnimplementedBenchmarkServiceServer
}

func (echoServer) UnaryCall(_ context.Context, request *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	return &pb.SimpleResponse{Payload: request.GetPayload()}, nil
}

func (echoServer) StreamingCall(stream pb.BenchmarkService_StreamingCallServer) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.Send(&pb.SimpleResponse{Payload: request.GetPayload()}); err != nil {
			return err
		}
	}
}

func main() {
	server := grpc.NewServer()
	pb.RegisterBenchmarkServiceServer(server, echoServer{})
	reflection.Register(server)
	log.Println("booted")

	listener, err := net.Listen("tcp", ":"+os.Getenv("PORT"))
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(server.Serve(listener))
}
