package main

import (
	"encoding/binary"
	"io"
	"net/http"
	"strings"
)

// grpcPrefixSize covers a message's compression flag and length.
const grpcPrefixSize = 5

// adaptGRPC lets a gRPC call with one request message use any route as its method. Each write of
// the route becomes a message. grpc-go is not used, because it would enlarge the image of every benchmark.
func adaptGRPC(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc+raw") {
			next.ServeHTTP(w, r)
			return
		}
		if _, err := io.CopyN(io.Discard, r.Body, grpcPrefixSize); err != nil {
			panic(http.ErrAbortHandler)
		}
		writer := grpcWriter{w}
		next.ServeHTTP(writer, r)
		_, _ = writer.Write(nil) // An empty body needs the response head too.
		w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	})
}

type grpcWriter struct{ http.ResponseWriter }

func (w grpcWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w grpcWriter) Write(data []byte) (int, error) {
	w.Header().Set("Content-Type", "application/grpc+raw")
	w.Header().Del("Content-Length")
	if _, err := w.ResponseWriter.Write(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data)))); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}
