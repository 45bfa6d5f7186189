//go:build linux

package sandbox

import (
	"context"
	"crypto/rand"
	"encoding/binary"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// MACAddress is the hardware address of a sandbox's loopback device, from which
// libraries derive identifiers. They treat the zero value as no address.
type MACAddress [6]byte

// NewMACAddress returns a random address.
func NewMACAddress() MACAddress {
	const locallyAdministeredUnicast = 0x02
	address := MACAddress{locallyAdministeredUnicast}
	rand.Read(address[1:])
	return address
}

// MACAddress returns the sandbox's address. See Identity.MACAddress.
func (s *Sandbox) MACAddress() MACAddress { return s.macAddress }

// setMACAddress precedes Boot or StartRestore, because the kernel drops packets that are sent during the change.
// It ignores the zero address, which the kernel refuses.
func (s *Sandbox) setMACAddress(ctx context.Context, address MACAddress) error {
	if address == (MACAddress{}) {
		return nil
	}
	s.macAddress = address
	return setLoopbackAddress(ctx, s.channel, address)
}

func setLoopbackAddress(ctx context.Context, stub *syscallvm.Channel, address MACAddress) error {
	var request [40]byte // struct ifreq: the device's name and a struct sockaddr
	copy(request[:], "lo")
	binary.NativeEndian.PutUint16(request[unix.IFNAMSIZ:], unix.ARPHRD_LOOPBACK)
	copy(request[unix.IFNAMSIZ+2:], address[:])
	program := syscallvm.NewProgram()
	socket := program.CallResult("create a socket", unix.SYS_SOCKET, unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	program.Call("set the MAC address", unix.SYS_IOCTL, socket, unix.SIOCSIFHWADDR, request[:])
	addClose(program, socket)
	_, err := stub.Run(ctx, program)
	return err
}
