package workingset

import (
	"io"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/lab"
)

// rewriter copies the segments of an image. It retains the first error.
type rewriter struct {
	input  *pagefile.Reader
	writer *image.Writer
	err    error
}

// rewriteImage copies source, and assigns each page its tier.
func rewriteImage(source *image.Image, state *image.State, usedByPID map[int][]image.Range, outputPath string) error {
	input, err := source.OpenReader()
	if err != nil {
		return err
	}
	defer input.Close()
	attachment, err := source.OpenAttachment()
	if err != nil {
		return err
	}
	defer attachment.Close()
	writer, err := image.Create(outputPath, source.Key)
	if err != nil {
		return err
	}
	defer writer.Close()

	input.AdviseSequential()
	r := &rewriter{input: input, writer: writer}
	r.err = writer.WriteAttachment(func(output io.Writer) error {
		_, err := io.CopyN(output, attachment, attachment.Size())
		return err
	})
	writer.AlignToPage()
	for _, inode := range state.Inodes {
		for index := range inode.Segments {
			r.copySegment(&inode.Segments[index], pagefile.Startup, nil, nil)
		}
	}
	writer.AlignToPage()
	for _, process := range state.Processes {
		workingSet := usedByPID[process.PID]
		for _, mapping := range process.Mappings {
			for index := range mapping.Segments {
				if segment := &mapping.Segments[index]; mapping.MustCopy {
					r.copySegment(segment, pagefile.Startup, nil, nil)
				} else {
					r.copySegment(segment, pagefile.Cold, workingSet, process.WriteSet)
				}
			}
		}
	}
	if r.err != nil {
		return r.err
	}
	return plan.FinishImage(writer, state)
}

// copySegment stores the pages of segment that are in neither of the sorted lists in defaultTier.
func (r *rewriter) copySegment(segment *image.Segment, defaultTier pagefile.Tier, hotRanges, writtenRanges []image.Range) {
	sourceOffset := segment.Offset
	segment.Offset = r.writer.Offset()
	for address := segment.Start; address < segment.End && r.err == nil; address += image.PageSize {
		switch {
		case !lab.Has("nooverlap") && image.ContainsAddress(writtenRanges, address):
			r.writer.SetTier(pagefile.Written)
		case image.ContainsAddress(hotRanges, address):
			r.writer.SetTier(pagefile.Hot)
		default:
			r.writer.SetTier(defaultTier)
		}
		r.err = r.writer.CopyFrom(r.input, sourceOffset+address-segment.Start, min(image.PageSize, segment.End-address))
	}
}
