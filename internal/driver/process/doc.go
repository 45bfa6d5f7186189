// Package process implements driver.Driver with Linux processes: package
// sandbox isolates an app, and the packages under snapshot save and restore it.
//
// A build boots the app until it is ready and quiescent, sends the warm-up requests,
// saves it and tries the result in trial instances. Any hazard selects boot mode.
// An app that loads on a timer looks quiescent, so if a trial instance answers with
// status 503, the build boots the app again and polls it until the status changes.
package process
