package workingset

import "cirrus.example/cirrus/internal/driver/snapshot/pagefile"

type Accesses struct {
	Mapped  pagefile.PageSet
	IsExact bool
}
