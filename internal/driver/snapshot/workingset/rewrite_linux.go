package workingset

import (
	"cmp"
	"io"
	"slices"
	"sort"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
)

// maxUnusedGap is the longest run of unused pages that stays between two used
// ones. Dividing a segment there would cost two more mmap calls at each restore.
const maxUnusedGap = 16 * image.PageSize

// rewriteImage copies source with the used segments moved next to the program.
func rewriteImage(source *image.Image, state *image.State, outputPath string) error {
	input, err := source.OpenFile()
	if err != nil {
		return err
	}
	defer input.Close()
	attachment, err := source.OpenAttachment()
	if err != nil {
		return err
	}
	defer attachment.Close()
	writer, err := image.Create(outputPath)
	if err != nil {
		return err
	}
	defer writer.Close()
	copySegments := func(segments []*image.Segment, alignToPage bool) error {
		for _, segment := range segments {
			content := io.NewSectionReader(input, int64(segment.Offset), int64(segment.Size()))
			if alignToPage {
				writer.AlignToPage()
			}
			segment.Offset = writer.Offset()
			if _, err := io.CopyN(writer, content, content.Size()); err != nil {
				return err
			}
		}
		return nil
	}

	if err := writer.WriteAttachment(func(output io.Writer) error {
		_, err := io.CopyN(output, attachment, attachment.Size())
		return err
	}); err != nil {
		return err
	}
	used, unused := partitionMemory(state)
	if err := copySegments(unused, true); err != nil {
		return err
	}
	writer.StartWorkingSet()
	if err := copySegments(used, true); err != nil {
		return err
	}
	if err := copySegments(listFileSegments(state), false); err != nil {
		return err
	}
	return plan.FinishImage(writer, state)
}

func listFileSegments(state *image.State) (segments []*image.Segment) {
	for _, inode := range state.Inodes {
		for index := range inode.Segments {
			segments = append(segments, &inode.Segments[index])
		}
	}
	return segments
}

// partitionMemory divides the segments of all mappings at the boundaries of the
// working set, and returns those inside it and those outside.
func partitionMemory(state *image.State) (used, unused []*image.Segment) {
	for _, process := range state.Processes {
		workingSet := image.MergeRanges(0, process.ReadSet, process.WriteSet)
		for index := range process.Mappings {
			mapping := &process.Mappings[index]
			if !mapping.MustCopy {
				mapping.Segments = divideSegments(mapping.Segments, workingSet)
			}
			for index := range mapping.Segments {
				if segment := &mapping.Segments[index]; mapping.MustCopy || len(findOverlaps(workingSet, segment.Range)) > 0 {
					used = append(used, segment)
				} else {
					unused = append(unused, segment)
				}
			}
		}
	}
	return used, unused
}

// findOverlaps returns those of the sorted, disjoint ranges that overlap bounds.
func findOverlaps(ranges []image.Range, bounds image.Range) []image.Range {
	first := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > bounds.Start })
	end := sort.Search(len(ranges), func(index int) bool { return ranges[index].Start >= bounds.End })
	return ranges[first:end]
}

func divideSegments(segments []image.Segment, workingSet []image.Range) (divided []image.Segment) {
	for _, segment := range segments {
		var used []image.Range
		for _, pages := range findOverlaps(workingSet, segment.Range) {
			used = image.AppendRange(used, pages.Intersect(segment.Range), maxUnusedGap)
		}
		if len(used) > 0 && used[0].Start-segment.Start <= maxUnusedGap/2 {
			used[0].Start = segment.Start
		}
		if last := len(used) - 1; last >= 0 && segment.End-used[last].End <= maxUnusedGap/2 {
			used[last].End = segment.End
		}
		for _, part := range slices.Concat(used, segment.Subtract(used)) {
			divided = append(divided, image.Segment{Range: part, Offset: segment.Offset + part.Start - segment.Start})
		}
	}
	slices.SortFunc(divided, func(first, second image.Segment) int { return cmp.Compare(first.Start, second.Start) })
	return divided
}
