"""Applies a seeded sequence of memory operations to memory that was filled before
the checkpoint, and returns a log of each result and of the memory's checksum."""
import ctypes
import os
import random
import sys
import zlib

from checks import call_kernel, serve_checks, start_child, wait_for_exit

MMAP, MPROTECT, MUNMAP, MREMAP, MADVISE = 9, 10, 11, 25, 28
DONTNEED, FREE, WIPEONFORK, KEEPONFORK = 4, 8, 18, 19
MAYMOVE, FIXED, DONTUNMAP = 1, 2, 4
PAGE, READ_WRITE = 4096, 3
generator = random.Random(int(sys.argv[1]))
# Regions are far apart, so that growth in place is possible and none merge.
unused_addresses = iter(range(0x2000_0000_0000, 0x3000_0000_0000, 1 << 26))


class Region:
    def __init__(self, descriptor=-1):
        self.is_anonymous = descriptor < 0
        self.size = generator.randint(1, 400) * PAGE
        flags = 0x32 if self.is_anonymous else 0x12
        self.address = call_kernel(MMAP, next(unused_addresses), self.size, READ_WRITE, flags, descriptor, 0)
        for _ in range(generator.randint(0, 5)):
            self.write_bytes()

    def choose_pages(self):
        start = generator.randrange(0, self.size, PAGE)
        return self.address + start, min(generator.choice([1, 3, 40, 400]) * PAGE, self.size - start)

    def compute_checksum(self):
        return zlib.crc32(ctypes.string_at(self.address, self.size))

    def write_bytes(self):
        address, size = self.choose_pages()
        ctypes.memset(address, generator.randint(1, 255), size - 7)

    def discard_pages(self):
        address, size = self.choose_pages()
        return call_kernel(MADVISE, address, size - generator.choice([0, 9]), DONTNEED)

    def discard_past_the_end(self):
        return call_kernel(MADVISE, self.choose_pages()[0] + generator.choice([0, 0, 1]), self.size + PAGE, DONTNEED)

    def free_pages(self):
        address, size = self.choose_pages()
        result = call_kernel(MADVISE, address, size, FREE)
        ctypes.memset(address, 1, size)  # the content is undefined until it is written
        return result

    def discard_protected_pages(self):
        address, size = self.choose_pages()
        call_kernel(MPROTECT, address, size, generator.choice([0, 1]))
        result = self.discard_pages(), call_kernel(318, address, 1, 0)  # getrandom fails with EFAULT
        call_kernel(MPROTECT, address, size, READ_WRITE)
        return result

    def resize_region(self):
        size, flags = generator.randint(1, 400) * PAGE, generator.choice([0, MAYMOVE, MAYMOVE | FIXED])
        result = call_kernel(MREMAP, self.address, self.size, size, flags, next(unused_addresses))
        if result > 0:
            self.address, self.size = result, size
        return result

    def move_without_unmapping(self):
        result = call_kernel(MREMAP, self.address, self.size, self.size, MAYMOVE | FIXED | DONTUNMAP, next(unused_addresses))
        source_checksum = self.compute_checksum()
        if result > 0:
            call_kernel(MUNMAP, self.address, self.size)
            self.address = result
        return result, source_checksum

    def mutate_in_child(self):
        def mutate():
            return zlib.crc32(repr([self.discard_pages(), self.resize_region(), self.compute_checksum()]).encode()) % 256

        return wait_for_exit(start_child(mutate))

    def wipe_in_child(self):
        result = call_kernel(MADVISE, self.address, self.size, WIPEONFORK)
        return result, self.mutate_in_child(), call_kernel(MADVISE, self.address, self.size, KEEPONFORK)


OPERATIONS = [
    Region.write_bytes, Region.discard_pages, Region.discard_past_the_end, Region.free_pages, Region.discard_protected_pages,
    Region.resize_region, Region.move_without_unmapping, Region.mutate_in_child, Region.wipe_in_child,
]


def run_operations():
    log = []
    for _ in range(150):
        index, operation = generator.randrange(len(regions)), generator.choice(OPERATIONS)
        log.append(f"region {index} {operation.__name__}: {operation(regions[index])} {regions[index].compute_checksum()}")
    return "\n".join(log + ["complete"])


backing_file = os.open("/tmp/backing", os.O_RDWR | os.O_CREAT)
os.write(backing_file, generator.randbytes(400 * PAGE))
regions = [Region() for _ in range(36)] + [Region(backing_file) for _ in range(4)]
serve_checks(run_operations)
