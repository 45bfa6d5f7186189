// Package listenerid names a TCP listener by its boot, its network namespace and its bound address, so that
// another process in that namespace can prove that it is closed. A refused connection proves nothing: NAT may
// forward the port to another namespace, and a firewall may reject the connection.
package listenerid
