package workingset

import (
	"io"
	"sort"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
)

// rewriter copies the segments of an image. It retains the first error.
type rewriter struct {
	input  *pagefile.Reader
	writer *image.Writer
	err    error
}

// rewriteImage copies source, and assigns each page its tier.
func rewriteImage(source *image.Image, state *image.State, usedByPID map[int][]image.Range, outputPath string, editAttachment func(io.Writer, io.Reader) error) error {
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
		if editAttachment != nil {
			return editAttachment(output, attachment)
		}
		_, err := io.CopyN(output, attachment, attachment.Size())
		return err
	})
	writer.AlignToPage()
	for _, inode := range state.Inodes {
		for index := range inode.Segments {
			r.copySegment(&inode.Segments[index], pagefile.Startup, nil)
		}
	}
	writer.AlignToPage()
	for _, process := range state.Processes {
		workingSet := usedByPID[process.PID]
		for _, mapping := range process.Mappings {
			for index := range mapping.Segments {
				if segment := &mapping.Segments[index]; mapping.MustCopy {
					r.copySegment(segment, pagefile.Startup, nil)
				} else {
					r.copySegment(segment, pagefile.Cold, findOverlaps(workingSet, segment.Range))
				}
			}
		}
	}
	if r.err != nil {
		return r.err
	}
	return plan.FinishImage(writer, state)
}

// copySegment stores the parts of segment that are in hotRanges as pagefile.Hot, and the others in tier.
func (r *rewriter) copySegment(segment *image.Segment, tier pagefile.Tier, hotRanges []image.Range) {
	sourceOffset, position := segment.Offset, segment.Start
	segment.Offset = r.writer.Offset()
	copyUntil := func(end uint64, tier pagefile.Tier) {
		r.writer.SetTier(tier)
		if r.err == nil {
			r.err = r.writer.CopyFrom(r.input, sourceOffset+position-segment.Start, end-position)
		}
		position = end
	}
	for _, pages := range hotRanges {
		pages = pages.Intersect(segment.Range)
		copyUntil(pages.Start, tier)
		copyUntil(pages.End, pagefile.Hot)
	}
	copyUntil(segment.End, tier)
}

// findOverlaps returns those of the sorted, disjoint ranges that overlap bounds.
func findOverlaps(ranges []image.Range, bounds image.Range) []image.Range {
	first := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > bounds.Start })
	end := sort.Search(len(ranges), func(index int) bool { return ranges[index].Start >= bounds.End })
	return ranges[first:end]
}
