package promise

import (
	"fmt"
	"reflect"
	"slices"
)

// separateOverloads moves the entries with IsOverload from c.Faults to c.overloads,
// so that no rule for faults, such as the one for failed deploys, applies to them.
func (c *checker) separateOverloads() error {
	var faults []Fault
	for index, fault := range c.Faults {
		switch {
		case !fault.IsOverload:
			faults = append(faults, fault)
		case !fault.End.After(fault.Start):
			return fmt.Errorf("fault %d: is_overload requires an end after the start %s, got %s", index+1, fault.Start, fault.End)
		case !reflect.DeepEqual(fault, Fault{Description: fault.Description, Start: fault.Start, End: fault.End, IsOverload: true}):
			return fmt.Errorf("fault %d: is_overload allows only description, start and end; list failed nodes in another entry", index+1)
		default:
			c.overloads = append(c.overloads, fault)
		}
	}
	c.Faults = faults
	return nil
}

// isExplainedByOverload allows no recovery time after the declared period.
func (c *checker) isExplainedByOverload(r *request) bool {
	return r.ErrorCode == "no_capacity" && slices.ContainsFunc(c.overloads, func(overload Fault) bool {
		return c.overlaps(&overload, r.StartTime, r.EndTime, 0)
	})
}
