package ingress

import "cirrus.example/cirrus/internal/router/uploads"

var ReadProxyHeader = readProxyHeader

func (i *Ingress) GetLargeUploads() *uploads.LargeBuffers { return &i.largeUploads }
