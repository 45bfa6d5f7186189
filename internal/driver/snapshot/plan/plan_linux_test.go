package plan

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const sampleDataSize = 1 << 20

// newSampleState returns a valid state with every kind of file and inode.
func newSampleState() *image.State {
	pages := image.Range{Start: 0x1000, End: 0x9000}
	process := image.Process{
		PID: 2, ParentPID: 1, ReadSet: []image.Range{pages}, WriteSet: []image.Range{pages},
		Threads: []image.Thread{{ID: 2, ExtendedState: make([]byte, 576)}},
		Timers:  []image.Timer{{ID: 1}},
		Mappings: []image.Mapping{
			{Range: pages, Protection: 3, Segments: []image.Segment{{Range: pages, Offset: 0x1000}}},
			{Range: image.Range{Start: 0xa000, End: 0xb000}, Kind: image.MappingFile},
		},
	}
	state := &image.State{Listener: int(image.FileSocket), Patches: []image.Patch{{PID: 2, Address: 0x1000, RandomLength: 8}}}
	for kind := range image.FileConnection + 1 {
		state.Files = append(state.Files, image.File{Kind: kind, Peer: image.NoIndex})
		process.Descriptors = append(process.Descriptors, image.Descriptor{Number: int(kind), File: int(kind)})
	}
	state.Files[image.FilePipe].Peer = int(image.FilePipe)
	state.Files[image.FileEpoll].Watches = []image.Watch{{}}
	for kind := range image.InodeUnlinked + 1 {
		state.Inodes = append(state.Inodes, image.Inode{Kind: kind, Size: 9, Segments: []image.Segment{{Range: image.Range{End: 9}}}})
	}
	state.Processes = []image.Process{process, {PID: 3, ParentPID: 2, Zombie: true}}
	return state
}

// listIntegers returns the integer fields in value, except those in byte slices.
func listIntegers(value reflect.Value) (integers []reflect.Value) {
	switch {
	case value.CanInt() || value.CanUint():
		return []reflect.Value{value}
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			integers = append(integers, listIntegers(value.Field(index))...)
		}
	case value.Kind() == reflect.Slice && value.Type() != reflect.TypeFor[[]byte]():
		for index := range value.Len() {
			integers = append(integers, listIntegers(value.Index(index))...)
		}
	}
	return integers
}

type mutation struct {
	field uint16
	value int64
}

// checkMutations requires that a mutated state is rejected or compiles.
func checkMutations(t *testing.T, mutations ...mutation) {
	state := newSampleState()
	integers := listIntegers(reflect.ValueOf(state).Elem())
	for _, change := range mutations {
		field := integers[int(change.field)%len(integers)]
		field.Set(reflect.ValueOf(change.value).Convert(field.Type()))
	}
	if state.Validate(sampleDataSize) != nil {
		return
	}
	for _, mode := range []Mode{Mapped, Eager} {
		first, err := Compile(state, mode).Assemble(LoadAddress)
		require.NoError(t, err)
		second, _ := Compile(state, mode).Assemble(LoadAddress)
		require.Equal(t, first, second, "compilation is not deterministic")
	}
}

func TestEveryStateWithOneChangedFieldIsRejectedOrCompiles(t *testing.T) {
	state := newSampleState()
	require.NoError(t, state.Validate(sampleDataSize))
	for field := range listIntegers(reflect.ValueOf(state).Elem()) {
		for _, value := range []int64{-2, 3, 1 << 50} {
			checkMutations(t, mutation{uint16(field), value})
		}
	}
}

func FuzzValidStatesCompile(f *testing.F) {
	f.Add(uint16(1), int64(1), uint16(100), int64(2))
	f.Fuzz(func(t *testing.T, firstField uint16, firstValue int64, secondField uint16, secondValue int64) {
		checkMutations(t, mutation{firstField, firstValue}, mutation{secondField, secondValue})
	})
}
