// Package process implements driver.Driver with Linux processes: package
// sandbox isolates an app, and the packages under snapshot save and restore it.
package process
