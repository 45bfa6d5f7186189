# Answers each request with a value of the default generator, which the boot has used.
require "socket"

rand
server = TCPServer.new(Integer(ENV["PORT"]))
loop do
  client = server.accept
  client.write("HTTP/1.0 200 OK\r\n\r\n#{rand}") if client.gets("\r\n\r\n")
rescue SystemCallError
  # The readiness probe resets its connection.
ensure
  client&.close
end
