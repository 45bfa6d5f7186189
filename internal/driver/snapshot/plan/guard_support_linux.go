package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// The addresses through which a restored process supports the memory guard.
const (
	// TemplateAddress has an inaccessible anonymous page, from which the guard derives
	// new areas. It uses the following page for that.
	TemplateAddress = LoadAddress - 2*image.PageSize
	// ForkExclusionsPointerAddress holds the address of a count and that many values of
	// image.Range. Of the memory that maps the image, exactly these have MADV_DONTFORK.
	ForkExclusionsPointerAddress = syscallvm.ProgramVariable + 8
)

func (c *compiler) prepareForGuard(process *image.Process) {
	c.Call("map the image marker", unix.SYS_MMAP, MarkerAddress, image.PageSize,
		unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_FIXED, c.descriptors.Image, 0)
	c.Call("map the guard's template", unix.SYS_MMAP, TemplateAddress, image.PageSize,
		unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE|unix.MAP_FIXED, -1, 0)
	exclusions := listAdvisedRanges(process.Mappings, unix.MADV_DONTFORK)
	fields := []any{len(exclusions)}
	for _, exclusion := range exclusions {
		fields = append(fields, exclusion.Start, exclusion.End)
	}
	c.Copy(ForkExclusionsPointerAddress, c.Words(c.Words(fields...)), 8)
}
