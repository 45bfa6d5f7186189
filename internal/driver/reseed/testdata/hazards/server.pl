# Answers with a value of a generator that it used during boot.
use strict;
use IO::Socket::INET;

my $boot_value = rand;
my $listener = IO::Socket::INET->new(LocalPort => $ENV{PORT}, Listen => 16);
while (my $client = $listener->accept) {
    my $request = do { local $/ = "\r\n\r\n"; <$client> };
    print $client "HTTP/1.0 200 OK\r\n\r\n" . rand if $request;
}
