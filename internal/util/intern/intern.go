// Package intern shares one copy among equal values that contain slices, which
// package unique does not accept.
package intern

import (
	"fmt"
	"runtime"
	"sync"
	"weak"
)

// pointers maps the Go syntax of a value of type T to a weak.Pointer[T].
var pointers sync.Map

// ShareValue returns a pointer to a value equal to value, which nobody may modify
// afterwards. T must contain no pointer. The copy is freed with its last reference.
func ShareValue[T any](value T) *T {
	key, created := fmt.Sprintf("%#v", value), weak.Make(&value)
	for {
		stored, isLoaded := pointers.LoadOrStore(key, created)
		if !isLoaded {
			runtime.AddCleanup(&value, func(key string) { pointers.CompareAndDelete(key, created) }, key)
			return &value
		}
		if shared := stored.(weak.Pointer[T]).Value(); shared != nil {
			return shared
		}
		pointers.CompareAndDelete(key, stored)
	}
}
