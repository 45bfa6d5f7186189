// Package rpcerror formats errors that carry a Connect code.
package rpcerror

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

// New is fmt.Errorf with a code.
func New(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// NewInvalidArgument reports a request that is wrong in any state of the cluster.
func NewInvalidArgument(format string, arguments ...any) error {
	return New(connect.CodeInvalidArgument, format, arguments...)
}

// NewNotFound reports that the named object does not exist.
func NewNotFound(format string, arguments ...any) error {
	return New(connect.CodeNotFound, format, arguments...)
}

// NewFailedPrecondition reports a request that fails until something else changes.
func NewFailedPrecondition(format string, arguments ...any) error {
	return New(connect.CodeFailedPrecondition, format, arguments...)
}

// NewUnavailable reports a request that may succeed when it is repeated.
func NewUnavailable(format string, arguments ...any) error {
	return New(connect.CodeUnavailable, format, arguments...)
}

// CheckArguments joins the results of validation functions into one invalid_argument error, or nil.
func CheckArguments(results ...error) error {
	if err := errors.Join(results...); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}
