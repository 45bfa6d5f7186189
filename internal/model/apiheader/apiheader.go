// Package apiheader names the response headers by which controllers guide the failover of API clients.
package apiheader

const (
	// ControllerURLs lists the API URLs of the controllers, with commas between them.
	ControllerURLs = "Cirrus-Controller-Urls"
	// Delivery is DeliveryNone on a refusal that had no effect and that another controller might not repeat.
	Delivery = "Cirrus-Delivery"
	// DeliveryNone is the only value of Delivery.
	DeliveryNone = "none"
)
