# Has an hourly timer, in a runtime that cannot be cloned. The argument is "rate" or "delay".
use strict;
use IO::Socket::INET;
use Time::HiRes qw(clock_gettime CLOCK_MONOTONIC);

my $listener = IO::Socket::INET->new(LocalPort => $ENV{PORT}, Listen => 16, ReuseAddr => 1, Timeout => 3600) or die $!;
my $deadline = clock_gettime(CLOCK_MONOTONIC);
while (1) {
    while ((my $now = clock_gettime(CLOCK_MONOTONIC)) >= $deadline) {
        $deadline = ($ARGV[0] eq "rate" ? $deadline : $now) + 3600;
        Time::HiRes::sleep(0.0001);
    }
    $listener->accept();
}
