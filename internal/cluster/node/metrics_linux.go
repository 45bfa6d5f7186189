package node

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

var (
	diskSizeMetric   = prometheus.NewDesc("cirrus_node_disk_size_bytes", "Size of the file system of the data directory.", nil, nil)
	diskFreeMetric   = prometheus.NewDesc("cirrus_node_disk_free_bytes", "Its space that is available without root.", nil, nil)
	inodesMetric     = prometheus.NewDesc("cirrus_node_disk_inodes", "Its number of inodes, or zero if it has no limit.", nil, nil)
	freeInodesMetric = prometheus.NewDesc("cirrus_node_disk_free_inodes", "Its free inodes.", nil, nil)
)

// diskCollector exports the file system of a directory, or nothing while that cannot be read.
type diskCollector string

func (c diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c diskCollector) Collect(metrics chan<- prometheus.Metric) {
	var usage unix.Statfs_t
	if unix.Statfs(string(c), &usage) != nil {
		return
	}
	for description, value := range map[*prometheus.Desc]uint64{
		diskSizeMetric: usage.Blocks * uint64(usage.Bsize), diskFreeMetric: usage.Bavail * uint64(usage.Bsize),
		inodesMetric: usage.Files, freeInodesMetric: usage.Ffree,
	} {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
	}
}

const (
	expiryName = "cirrus_node_certificate_expiry_timestamp_seconds"
	expiryHelp = "When a certificate that this node presents, trusts or stores expires."
)

var expiryMetric = prometheus.NewDesc(expiryName, expiryHelp, []string{"certificate"}, nil)

// DomainExpiryCollector exports the certificates of custom domains. It returns their expiry by domain name.
type DomainExpiryCollector func() map[string]time.Time

// Describe sends nothing, since a registry allows a name either constant or variable labels.
func (DomainExpiryCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c DomainExpiryCollector) Collect(metrics chan<- prometheus.Metric) {
	for name, expiry := range c() {
		metrics <- prometheus.MustNewConstMetric(expiryMetric, prometheus.GaugeValue, float64(expiry.Unix()), "domain:"+name)
	}
}

// NewFileExpiryMetric returns the gauge of a certificate file. getExpiry returns the zero time if it cannot be loaded.
func NewFileExpiryMetric(path string, getExpiry func() time.Time) prometheus.Collector {
	return newExpiryMetric("file:"+strings.ToValidUTF8(path, "?"), getExpiry)
}

func newExpiryMetric(certificate string, getExpiry func() time.Time) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        expiryName,
		Help:        expiryHelp,
		ConstLabels: prometheus.Labels{"certificate": certificate},
	}, func() float64 { return float64(max(getExpiry().Unix(), 0)) })
}

// NewRegistry returns a registry with the metrics that every role has: its disk and its certificates.
func (c *Config) NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		diskCollector(c.DataDir),
		newExpiryMetric("node", func() time.Time { return c.Identity.Certificate().NotAfter }),
		newExpiryMetric("authority", c.Identity.GetAuthorityExpiry),
	)
	return registry
}
